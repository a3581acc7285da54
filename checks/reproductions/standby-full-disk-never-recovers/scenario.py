"""A standby with the primary's disk size must be promotable again after the primary has recovered from full disks."""

import base64
import os
import time

from backup_cluster import Cluster, create_key, print_step, run_main

CAPACITY_MIB = int(os.environ.get("CAPACITY_MIB", 300))
WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 90))
SEAT = create_key("seat", "event-1")


def create_cluster(name, base_port, capacity_mib):
    cluster = Cluster(name, base_port)
    cluster.config_file.write_text(
        f"log_capacity_mib = {capacity_mib}\n" + cluster.config_file.read_text()
    )
    cluster.start_nodes()
    return cluster


def has_copied(west, position):
    options = {"stale": True, "timeoutMillis": 3000, "minimumPosition": str(position)}
    return west.post_request("read", {"keys": [SEAT], "options": options})[0] == 200


def run_scenario(is_control):
    east, west = (
        create_cluster("east", 7400, CAPACITY_MIB),
        create_cluster("west", 7500, CAPACITY_MIB * (3 if is_control else 1)),
    )
    east.bootstrap_cluster()
    west.bootstrap_cluster("--for-standby")
    west.run_command("standby", "start", "--primary", east.config_file, "--timeout", 120)
    record_count, refusal_count = 0, 0
    while refusal_count < 40:
        value = {"base64": base64.b64encode(os.urandom(250_000)).decode()}
        status, _ = east.post_request(
            "commit", {"puts": [{"key": create_key("blob", str(record_count)), "value": value}]}
        )
        record_count += status == 200
        refusal_count += status == 507
        time.sleep(0 if status == 200 else 0.2)
    print_step(f"the primary refuses puts with DISK_FULL at record_count={record_count}")
    for index in range(record_count * 2 // 5):
        east.commit_writes({"deletes": [create_key("blob", str(index))]})
    position = east.put_record(SEAT, "sold")
    print_step(f"after the deletes, the primary commits again at position={position}")

    end_seconds = time.monotonic() + WAIT_SECONDS
    while not has_copied(west, position) and time.monotonic() < end_seconds:
        position = east.put_record(SEAT, "sold")
    print_step(f"has_copied={has_copied(west, position)}")
    for cluster in (east, west):
        causes = [
            problem["cause"]
            for problem in cluster.run_command("status", is_checked=False)["problems"]
        ]
        print_step(
            f"cluster={cluster.name} has capacity_bytes={cluster.fetch_metric('storage_capacity_bytes'):.0f} problems={causes}"
        )
    if has_copied(west, position):
        return None
    east.stop_processes()
    result = west.run_command(
        "standby",
        "promote",
        "--force",
        "--confirm-primary-stopped",
        "--timeout",
        15,
        is_checked=False,
    )
    return f"the standby has not recovered within wait_seconds={WAIT_SECONDS}; promote --force gives {result}"


run_main(run_scenario)

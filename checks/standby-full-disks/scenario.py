"""Fills a pair's disks, lets the standby skip while it is full, promotes it while it is full, and compares all records."""

import base64
import hashlib
import os
import random
import time

from backup_cluster import Cluster, create_key, print_step, run_main, wait_until

CAPACITY_MIB = int(os.environ.get("CAPACITY_MIB", 300))
SEAT = create_key("seat", "event-1")
hashes_by_index = {}


def create_cluster(name, base_port):
    cluster = Cluster(name, base_port)
    cluster.config_file.write_text(
        f"log_capacity_mib = {CAPACITY_MIB}\n" + cluster.config_file.read_text()
    )
    cluster.start_nodes()
    return cluster


def has_copied(cluster, position):
    options = {"stale": True, "timeoutMillis": 3000, "minimumPosition": str(position)}
    return cluster.post_request("read", {"keys": [SEAT], "options": options})[0] == 200


def put_blob(cluster, index):
    text = base64.b64encode(os.urandom(250_000)).decode()
    status, reply = cluster.post_request(
        "commit", {"puts": [{"key": create_key("blob", str(index)), "value": {"base64": text}}]}
    )
    if status == 200:
        hashes_by_index[index] = hashlib.md5(text.encode()).hexdigest()
    elif status in (0, 504):
        hashes_by_index.pop(index, None)
    time.sleep(0 if status == 200 else 0.2)
    return status


def fill_disks(cluster):
    refusal_count = 0
    while refusal_count < 30:
        refusal_count += put_blob(cluster, random.getrandbits(40)) == 507
    print_step(f"{cluster.name} is full at record_count={len(hashes_by_index)}")


def delete_blobs(cluster, share):
    for index in random.sample(list(hashes_by_index), int(len(hashes_by_index) * share)):
        position = cluster.commit_writes({"deletes": [create_key("blob", str(index))]})
        del hashes_by_index[index]
    print_step(f"{cluster.name} has deleted share={share}")
    return position


def print_status(*clusters):
    for cluster in clusters:
        causes = [
            problem["cause"]
            for problem in cluster.run_command("status", is_checked=False)["problems"]
        ]
        print_step(
            f"{cluster.name} capacity_bytes={cluster.fetch_metric('storage_capacity_bytes'):.0f} problems={causes}"
        )


def count_mismatches(cluster):
    count = 0
    for index, expected in hashes_by_index.items():
        status, reply = cluster.post_request("read", {"keys": [create_key("blob", str(index))]})
        count += (
            status != 200
            or hashlib.md5(
                reply["records"][0].get("value", {}).get("base64", "").encode()
            ).hexdigest()
            != expected
        )
    print_step(f"{cluster.name} mismatch_count={count} of {len(hashes_by_index)}")
    return count


def wait_until_copied(primary, standby, position):
    end_seconds = time.monotonic() + 70
    while not has_copied(standby, position):
        time.sleep(0.3)
        if time.monotonic() > end_seconds:
            print_status(primary, standby)
            return False
    print_step(f"{standby.name} has copied position={position}")
    return True


def run_scenario(is_control):
    east, west = create_cluster("east", 7400), create_cluster("west", 7500)
    east.bootstrap_cluster()
    west.bootstrap_cluster("--for-standby")
    west.run_command("standby", "start", "--primary", east.config_file, "--timeout", 120)
    fill_disks(east)
    delete_blobs(east, 0.25)
    if not wait_until_copied(east, west, east.put_record(SEAT, "1")):
        return "no copy after the first deletes"
    west.stop_processes()
    end_seconds = time.monotonic() + 35
    while time.monotonic() < end_seconds:
        put_blob(east, random.choice(list(hashes_by_index)))
    position = east.put_record(SEAT, "2")
    west.start_nodes()
    print_step("west has restarted")
    if not wait_until_copied(east, west, position):
        return "no copy after the skip"
    print_step(
        [
            line[:200]
            for path in west.config_file.parent.glob("**/*.log")
            if path.stat().st_size < 2e6
            for line in path.read_text(errors="ignore").splitlines()
            if "skip" in line.lower() or "ERROR" in line
        ][:4]
    )
    fill_disks(east)
    if not wait_until_copied(east, west, delete_blobs(east, 0.02)):
        return "no copy at full disks"
    print_status(east, west)
    east.stop_processes()
    print_step(
        west.run_command(
            "standby",
            "promote",
            "--force",
            "--confirm-primary-stopped",
            "--timeout",
            60,
            is_checked=False,
        )
    )
    west.stop_processes()
    west.start_nodes()
    wait_until("west serves", lambda: west.post_request("read", {"keys": [SEAT]})[0] == 200)
    if count_mismatches(west):
        return "records differ"
    delete_blobs(west, 0.5)
    west.put_record(SEAT, "3")
    print_status(west)
    return None


run_main(run_scenario)

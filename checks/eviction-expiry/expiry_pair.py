"""Holds expire and are renewed in evicted partitions of a primary and its standby, across restarts, switchovers and a reset of log time."""

import http.client
import os
import random
import struct
import subprocess
import threading
import time
from pathlib import Path

from standby_cluster import ENVIRONMENT, Cluster, print_line, run_scenario


def get_setting(name, default):
    return int(os.environ.get(name, default))


SECTION_COUNT, SEAT_COUNT, VALUE_BYTES = (
    get_setting("SECTION_COUNT", 600),
    get_setting("SEAT_COUNT", 50),
    get_setting("VALUE_BYTES", 3000),
)
STEPS = os.environ.get("STEPS", "wait,promote,restart,promote,jump,wait").split(",")
HOLD_COUNT, WORKER_COUNT = 4, 4
ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += " -Dsealstore.readerMemoryLimitMiB=%d" % get_setting(
    "MEMORY_LIMIT_MIB", 16
)


def create_key(section, sort_key):
    return {"table": "seat", "partitionKey": f"section-{section}", "sortKey": sort_key}


def fetch_metrics(cluster):
    connection = http.client.HTTPConnection(
        "127.0.0.1", cluster.nodes["node-1"]["port"] + 1, timeout=15
    )
    connection.request("GET", "/metrics")
    names = (
        "evicted_partitions",
        "reader_used_bytes",
        "reader_evictions",
        "file_lookups",
        "file_scans",
        "expired_records",
        "gateway_ticks",
        "checkpoint_starts",
        "digest_mismatches",
    )
    return {
        line.split()[0][10:].split("{")[0]: float(line.split()[-1])
        for line in connection.getresponse().read().decode().splitlines()
        if line[0] != "#" and any(name in line for name in names)
    }


def run_test(distribution, directory, is_control):
    offset_file = directory / "offset"
    offset_file.write_bytes(bytes(8))
    subprocess.check_call(
        [
            "gcc",
            "-shared",
            "-fPIC",
            "-o",
            directory / "clock.so",
            Path(__file__).resolve().parents[1] / "lib/clock_offset.c",
            "-ldl",
        ]
    )
    ENVIRONMENT.update(LD_PRELOAD=str(directory / "clock.so"), CLOCK_OFFSET_FILE=str(offset_file))
    clusters = [Cluster(distribution, directory / "east", 7400, is_single_node=True).start_nodes()]
    if "promote" in STEPS:
        clusters.append(Cluster(distribution, directory / "west", 7500, is_single_node=True))
        clusters[1].start_node("node-1")
        clusters[1].run_tool("bootstrap", "--for-standby")
        clusters[1].run_tool("standby", "start", "--primary", clusters[0].config_file)
    violations, counts, expiries_by_key, feed_holds, delays = [], {}, {}, {}, []
    state = {"is_running": True, "feed_position": 0, "jump_end_millis": 0, "jump_count": 0}

    def add_count(name):
        counts[name] = counts.get(name, 0) + 1

    def call_api(path, body, connections=None):
        while (reply := clusters[0].post_json(path, body, connections))[0] != 200:
            add_count(f"{path} {reply[0]} {reply[1].get('error')}")
            time.sleep(0.2)
        return reply[1]

    def put_hold(section, sort_key, lifetime_seconds, connections=None):
        expiry_millis = int(1000 * (time.time() + lifetime_seconds))
        jump_count = state["jump_count"]
        call_api(
            "commit",
            {
                "puts": [
                    {
                        "key": create_key(section, sort_key),
                        "value": "held",
                        "expiryTimeMillis": str(expiry_millis),
                    }
                ]
            },
            connections,
        )
        expiries_by_key[section, sort_key] = expiry_millis, jump_count

    clusters[0].run_tool("feed", "create", "audit", "--table", "seat")

    def consume_feed():
        while True:
            page = call_api(
                "read-feed",
                {"feed": "audit"}
                | ({"after": str(state["feed_position"])} if state["feed_position"] else {}),
            )
            for transaction in page["transactions"]:
                for key in transaction["expired"]:
                    expiry_millis = feed_holds.pop((key["partitionKey"], key["sortKey"]), None)
                    if expiry_millis is None:
                        violations.append(("repeated expiry", key))
                    elif expiry_millis > time.time() * 1000 and not state["jump_count"]:
                        violations.append(("early expiry", key, expiry_millis))
                    else:
                        delays.append(time.time() - expiry_millis / 1000)
                for put in transaction["puts"]:
                    if "expiryTimeMillis" in put:
                        feed_holds[put["key"]["partitionKey"], put["key"]["sortKey"]] = int(
                            put["expiryTimeMillis"]
                        )
            state["feed_position"] = page["position"]
            if random.random() < 0.2:
                call_api("acknowledge-feed", {"feed": "audit", "position": page["position"]})

    def run_worker(index):
        connections = {}
        while state["is_running"]:
            section, sort_key = (
                random.randrange(index, SECTION_COUNT, WORKER_COUNT),
                f"hold-{random.randrange(HOLD_COUNT)}",
            )
            if random.random() < 0.5:
                put_hold(section, sort_key, random.uniform(1, 25), connections)
                add_count("puts")
            else:
                start_millis = time.time() * 1000
                hold, seat = call_api(
                    "read",
                    {"keys": [create_key(section, sort_key), create_key(section, "seat-0")]},
                    connections,
                )["records"]
                expiry_millis, jump_count = expiries_by_key.get((section, sort_key), (0, 0))
                is_before_jump = jump_count % 2 == 0 and jump_count + 2 <= state["jump_count"]
                is_exact = jump_count % 2 == 0 and jump_count == state["jump_count"]
                add_count("reads")
                if (
                    "value" not in seat
                    or "value" in hold
                    and (
                        is_before_jump
                        or int(hold["expiryTimeMillis"]) != expiry_millis
                        or is_exact
                        and expiry_millis + 1000 < start_millis
                    )
                    or "value" not in hold
                    and is_exact
                    and expiry_millis > time.time() * 1000
                ):
                    violations.append(
                        (
                            "wrong read",
                            section,
                            sort_key,
                            expiry_millis,
                            start_millis,
                            hold,
                            "value" in seat,
                        )
                    )
            time.sleep(get_setting("DELAY_MILLIS", 30) / 1000)

    def report_progress(description):
        overdue_count = sum(
            expiry_millis < time.time() * 1000 - 3000 for expiry_millis in list(feed_holds.values())
        )
        print_line(
            description,
            f"overdue_count={overdue_count} expiry_count={len(delays)} max_delay={max(delays, default=0):.1f}",
            counts,
            *map(fetch_metrics, clusters),
        )

    def set_clock_offset(offset_seconds):
        with open(offset_file, "r+b") as output:
            output.write(struct.pack("<q", offset_seconds))

    threading.Thread(target=consume_feed, daemon=True).start()
    for section in range(SECTION_COUNT):
        for start in range(0, SEAT_COUNT, 100):
            call_api(
                "commit",
                {
                    "puts": [
                        {"key": create_key(section, f"seat-{seat}"), "value": "x" * VALUE_BYTES}
                        for seat in range(start, min(SEAT_COUNT, start + 100))
                    ]
                },
            )
        for index in range(HOLD_COUNT):
            put_hold(section, f"hold-{index}", random.uniform(15, 70))
    report_progress("loaded")
    workers = [
        threading.Thread(target=run_worker, args=(index,), daemon=True)
        for index in range(WORKER_COUNT)
    ]
    for worker in workers:
        worker.start()
    for step in STEPS:
        if step == "promote":
            print_line(clusters[1].run_tool("standby", "promote", "--timeout", 60))
            clusters.reverse()
        elif step == "restart":
            for cluster in clusters:
                cluster.stop_nodes()
            time.sleep(8)
            for cluster in clusters:
                cluster.start_node("node-1")
            clusters[0].run_tool("status", "--wait", "--timeout", 90, check=False)
        elif step == "jump":
            state["jump_count"] += 1
            set_clock_offset(3600)
            time.sleep(1)
            set_clock_offset(0)
            print_line(clusters[0].run_tool("reset-time", "--expire-within", 0))
            state["jump_count"] += 1
        time.sleep(10)
        report_progress(step)
    state["is_running"] = False
    for worker in workers:
        worker.join(30)
    deadline = time.monotonic() + 70
    while feed_holds and time.monotonic() < deadline:
        time.sleep(10)
        report_progress(f"idle, hold_count={len(feed_holds)}")
    position, records = clusters[0].export_table("seat")
    if feed_holds or len(records) != SECTION_COUNT * SEAT_COUNT:
        violations.append(("final state", len(feed_holds), len(records)))
    violations += [error for cluster in clusters for error in cluster.list_logged_errors()]
    return (
        (1, f"violation_count={len(violations)} {violations[:8]}")
        if violations
        else (0, f"counts={counts}")
    )


run_scenario(run_test)

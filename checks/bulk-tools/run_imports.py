#!/usr/bin/env python3
"""Usage: run_imports.py DISTRIBUTION_DIRECTORY [--control]

Imports unsorted files into a table that exceeds the readers' memory, and compares exports, a
restore and a drop with an exact model. With --control, no node fails.
"""

import json
import random
import threading
import time

from standby_cluster import (
    ENVIRONMENT,
    Cluster,
    compute_digest,
    inject_faults,
    print_line,
    run_scenario,
    wait_until,
)

ROUND_COUNT, LINE_COUNT, PARTITION_COUNT, SORT_KEY_COUNT = 4, 80_000, 4000, 25
COUNTER_VALUES = (0, 1, -1, 17, -(1 << 63), (1 << 63) - 1)


def write_input(input_file, state, has_invalid_line):
    """Applies the valid lines to state."""
    now_millis = int(time.time() * 1000)
    invalid_index = random.randrange(LINE_COUNT // 2, LINE_COUNT) if has_invalid_line else None
    partition_key, effects = "0", {}
    with open(input_file, "w") as output:
        for index in range(LINE_COUNT):
            if random.random() < 0.6:
                partition_key = str(random.randrange(PARTITION_COUNT))
            sort_key = str(random.randrange(SORT_KEY_COUNT))
            row = {"table": "data", "partitionKey": partition_key, "sortKey": sort_key}
            if random.random() < 0.05:
                row["counter"] = random.choice(COUNTER_VALUES)
                kind, effect = "counter", row["counter"] or None
            else:
                row["value"] = random.randbytes(random.choice([1, 300, 900])).hex()
                delay_millis = random.choice([None] * 5 + [-5000, 10_000, 86_400_000])
                if delay_millis:
                    row["expiryTimeMillis"] = now_millis + delay_millis
                digest = compute_digest(row["value"].encode())
                is_permanent = delay_millis in (None, 86_400_000)
                kind = "record"
                effect = (digest, row.get("expiryTimeMillis", 0)) if is_permanent else None
            if index == invalid_index:
                row["unknown"] = 1
                state.update(effects)
            effects[kind, partition_key.encode(), sort_key.encode()] = effect
            output.write(json.dumps(row) + "\n")
    if not has_invalid_line:
        state.update(effects)


def count_differences(description, state, actual):
    keys = [key for key in state.keys() | actual.keys() if state.get(key) != actual.get(key)]
    examples = [(key, state.get(key), actual.get(key)) for key in keys[:3]]
    print_line(f"{description}: key_count={len(actual)} differing_count={len(keys)} {examples}")
    return len(keys)


def run_until_known(cluster, *arguments):
    """Repeats the command after exit code 3."""

    def run_command():
        result = cluster.run_tool(*arguments, check=False, timeout_seconds=500)
        print_line(arguments[0], str(result)[:300])
        return result["exitCode"] != 3 and result

    return wait_until(run_command, "an exit code other than 3", timeout_seconds=500)


def run_test(distribution, directory, is_control):
    ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += " -Dsealstore.readerMemoryLimitMiB=32"
    cluster = Cluster(distribution, directory / "cluster").start_nodes()
    backup = cluster.start_process("backup", "backup", "--to", directory / "live", "--continuous")
    stop_event = threading.Event()
    faults = threading.Thread(target=inject_faults, args=(cluster, stop_event, 12), daemon=True)
    if not is_control:
        faults.start()
    state, difference_count = {}, 0
    for index in range(ROUND_COUNT):
        expiry_seconds = time.time() + 12
        has_invalid_line = index % 2 == 1
        write_input(directory / "input.jsonl", state, has_invalid_line)
        result = run_until_known(cluster, "import", "--from", directory / "input.jsonl")
        if result["exitCode"] != has_invalid_line:
            return 1, f"import has result={result}"
        time.sleep(max(0, expiry_seconds - time.time()))
        position, actual = cluster.export_table("data", *["--from-log"] * (index // 2 % 2))
        difference_count += count_differences(f"round={index}", state, actual)
    run_until_known(cluster, "table", "drop", "data")
    difference_count += count_differences("drop", {}, cluster.export_table("data")[1])
    stop_event.set()
    if not is_control:
        faults.join()
    print_line(f"backup has exit_code={backup.poll()}", cluster.read_log("backup")[-1000:])
    print_line(cluster.list_logged_errors()[:5])
    backup.kill()
    cluster.delete_cluster()
    restored = Cluster(distribution, directory / "restored", base_port=7500, is_single_node=True)
    restored.start_node("node-1")
    restored.run_tool("bootstrap", "--for-restore")
    restored.run_tool("restore", "--from", directory / "live", "--position", position)
    difference_count += count_differences("restore", state, restored.export_table("data")[1])
    return int(difference_count > 0), f"difference_count={difference_count}"


run_scenario(run_test)

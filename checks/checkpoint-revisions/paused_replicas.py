"""Usage: paused_replicas.py DISTRIBUTION [seconds=120]

Readers that lack memory upload many small files, while one storage node after another is paused and
`checkpoint` repeats. After each round all readers restart. The records must equal an exact model.
"""

import random
import signal
import sys
import threading
import time
from collections import Counter

from standby_cluster import ENVIRONMENT, Cluster, compute_digest, print_line, run_scenario

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
PARTITION_COUNT, WRITER_COUNT = 40_000, 3
COUNTS, EXPECTED_STATE, COMMIT_TIMES = Counter(), {}, []


def put_records(cluster, indexes, sort_key, size_bytes):
    values = {str(index): random.randbytes(size_bytes // 2).hex() for index in indexes}
    puts = [
        {"key": {"table": "data", "partitionKey": name, "sortKey": sort_key}, "value": value}
        for name, value in values.items()
    ]
    body = {"puts": puts, "idempotencyKey": random.randbytes(16).hex()}
    while (status := cluster.post_json("commit", body)[0]) != 200:
        COUNTS[f"status_{status}"] += 1
        time.sleep(0.05)
    for name, value in values.items():
        key = ("record", name.encode(), sort_key.encode())
        EXPECTED_STATE[key] = (compute_digest(value.encode()), 0)
    COMMIT_TIMES.append(time.monotonic())


def repeat_puts(cluster, writer_index, stop_event):
    while not stop_event.wait(0.02):
        indexes = random.sample(range(PARTITION_COUNT), 50)
        put_records(cluster, indexes, f"order-{writer_index}", 20)


def repeat_checkpoints(cluster, stop_event):
    while not stop_event.is_set():
        result = cluster.run_tool("checkpoint", "--timeout", 60, check=False)
        COUNTS[f"checkpoint_exit_{result['exitCode']}"] += 1


def run_round(cluster, node_id):
    """Returns the longest time without a commit, in seconds."""
    cluster.processes[node_id].send_signal(signal.SIGSTOP)
    COMMIT_TIMES[:] = [time.monotonic()]
    time.sleep(20)
    times = sorted([*COMMIT_TIMES, time.monotonic()])
    file_count = max(
        len(list(path.glob("stored-*"))) for path in cluster.directory.glob("data/log-*")
    )
    gap_seconds = max(end - start for start, end in zip(times, times[1:]))
    print_line(f"{node_id=} {file_count=} {gap_seconds=:.1f} commit_count={len(times) - 2}")
    for reader_id in ["reader-0-0", "reader-0-1"]:
        cluster.stop_node(reader_id)
        cluster.start_node(reader_id)
    cluster.processes[node_id].send_signal(signal.SIGCONT)
    cluster.run_tool("status", "--wait", "--timeout", 120)
    COUNTS["rounds"] += 1
    return gap_seconds


def run_test(distribution, directory, _):
    ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += " -Dsealstore.readerMemoryLimitMiB=12"
    cluster = Cluster(distribution, directory / "cluster", gateway_count=1).start_nodes()
    for index in range(0, PARTITION_COUNT, 400):
        put_records(cluster, range(index, index + 400), "profile", 1000)
    stop_event, gaps = threading.Event(), []
    threads = [threading.Thread(target=repeat_checkpoints, args=(cluster, stop_event))] + [
        threading.Thread(target=repeat_puts, args=(cluster, index, stop_event))
        for index in range(WRITER_COUNT)
    ]
    for thread in threads:
        thread.start()
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 120))
    while time.monotonic() < deadline_seconds:
        gaps.append(run_round(cluster, f"log-{len(gaps) % 3}"))
    stop_event.set()
    for thread in threads:
        thread.join()
    cluster.stop_nodes()
    cluster.start_nodes(should_bootstrap=False)
    is_equal = cluster.export_table("data")[1] == EXPECTED_STATE
    errors = cluster.list_logged_errors()
    return int(not is_equal or bool(errors) or max(gaps) > 10), (
        f"{is_equal=} record_count={len(EXPECTED_STATE)} max_gap_seconds={max(gaps):.1f}"
        f" {dict(COUNTS)} errors={errors[:3]}"
    )


run_scenario(run_test)

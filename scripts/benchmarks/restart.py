"""Measures checkpoint bytes per commit, a restart of all nodes under load, and an empty reader.

onsale runs at 70 percent of the cluster's capacity. The times of the restart count from SIGKILL.
`--bench-options "--scale 3"` has three times the records. Each storage node needs about 15 GB of disk
per unit of scale, so on a smaller disk add `--local-options "--tolerance 0 --reader-replicas 2"`.
"""

import os
import re
import shutil
import signal
import statistics
import time

from .cluster import fetch_metric
from .workload import find_longest_gap, format_outcomes, start_below_capacity, wait_for_report

POLL_INTERVAL_SECONDS = 0.1
FULL_RATE_FRACTION = 0.9
FULL_RATE_SECONDS = 3
LOAD_TIMEOUT_SECONDS = 300


def add_arguments(parser):
    parser.add_argument("--seconds-before", type=int, default=60, help="of load before SIGKILL (%(default)s)")
    parser.add_argument("--seconds-after", type=int, default=45, help="of load after it (%(default)s)")
    parser.set_defaults(
        local_options="--shards 2 --gateways 3",
        bench_options="--scale 1 --clients 4096 --connections 3 --threads 3",
    )


def kill_nodes(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    while any(os.path.exists(f"/proc/{node['pid']}/exe") for node in nodes):
        time.sleep(POLL_INTERVAL_SECONDS)


def fetch_checkpoint_bytes(readers):
    return sum(fetch_metric(reader, "checkpoint_written_bytes_total") for reader in readers)


def find_full_rate_second(commit_counts, from_second, full_rate):
    """Returns the first of FULL_RATE_SECONDS consecutive seconds at the full rate, or None."""
    for second in range(from_second, len(commit_counts) - FULL_RATE_SECONDS + 1):
        if min(commit_counts[second : second + FULL_RATE_SECONDS]) >= FULL_RATE_FRACTION * full_rate:
            return second
    return None


def print_phases(cluster, node):
    """Prints when the last start of `node` finished each phase."""
    log = (cluster.directory / "logs" / f"{node['id']}.log").read_text()
    last_start = log[log.rindex("Started member=") :]
    phases = re.findall(r"Finished phase=(\w+) after elapsedMillis=(\d+)", last_start)
    uptime_millis = re.search(r"uptimeMillis=(\d+)", last_start)
    log_bytes = [int(text) for text in re.findall(r"phase=(?:tables|replay) .* logBytes=(\d+)", last_start)]
    if uptime_millis:
        print(
            f"  {node['id']}: JVM {int(uptime_millis[1]) / 1000:.1f} s, then",
            ", ".join(f"{phase} at {int(millis) / 1000:.1f} s" for phase, millis in phases),
            f"with {(log_bytes[-1] - log_bytes[0]) / 1e9:.1f} GB of log" if log_bytes else "",
        )


def wait_for_metric(node, name, expected_value):
    deadline = time.monotonic() + LOAD_TIMEOUT_SECONDS
    while fetch_metric(node, name) != expected_value:
        if time.monotonic() > deadline:
            raise SystemExit(f"{name} of node={node['id']} is not {expected_value} after {LOAD_TIMEOUT_SECONDS} s")
        time.sleep(POLL_INTERVAL_SECONDS)


def measure_restart(cluster, arguments):
    kill_second = arguments.seconds_before
    nodes = cluster.fetch_status()["nodes"]
    readers = cluster.find_nodes("reader")
    process = start_below_capacity(cluster, arguments.bench_options, kill_second + arguments.seconds_after)
    kill_time = time.monotonic() + kill_second
    start_bytes = fetch_checkpoint_bytes(readers)
    time.sleep(kill_time - time.monotonic())
    checkpoint_bytes = fetch_checkpoint_bytes(readers) - start_bytes
    kill_nodes(nodes)
    cluster.start_nodes()
    report = wait_for_report(process)

    commit_counts = [second["commitCount"] for second in report["timeline"]]
    full_rate = statistics.median(commit_counts[:kill_second])
    print(f"{checkpoint_bytes / sum(commit_counts[:kill_second]):.0f} checkpoint bytes per commit at {full_rate:.0f} commits/s")
    print("1,000 commits/s after SIGKILL:", *(round(count / 1000) for count in commit_counts[kill_second:]))
    gap = find_longest_gap(report, kill_second - 2, len(commit_counts))
    second = find_full_rate_second(commit_counts, kill_second + 1, full_rate)
    print(
        f"all nodes killed: first commit after {gap['durationMillis'] / 1000:.1f} s, full rate",
        "not reached" if second is None else f"after {second - kill_second} s",
    )
    for reader in readers:
        print_phases(cluster, reader)
    print(format_outcomes(report))


def measure_empty_reader(cluster):
    reader = cluster.find_nodes("reader")[0]
    kill_nodes([reader])
    shutil.rmtree(cluster.directory / "data" / reader["id"], ignore_errors=True)
    start_time = time.monotonic()
    cluster.start_nodes()
    wait_for_metric(reader, "reader_serving", 1)
    serving_seconds = time.monotonic() - start_time
    wait_for_metric(reader, "reader_loading", 0)
    print(
        f"reader with an empty disk: serves after {serving_seconds:.1f} s,"
        f" loaded after {time.monotonic() - start_time:.1f} s,"
        f" {fetch_metric(reader, 'replay_records_total'):.0f} transactions replayed"
    )
    print_phases(cluster, reader)


def run_benchmark(cluster, arguments):
    measure_restart(cluster, arguments)
    measure_empty_reader(cluster)

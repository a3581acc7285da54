"""Measures the readers at a tenth of the data and at all of it, and a restart of all nodes.

At the default scale of 40M records, the cluster takes up to 40 GB of disk.
"""

import os
import signal
import time

from .cluster import fetch_metric, read_memory_bytes
from .workload import format_outcomes, run_workload

POLL_INTERVAL_SECONDS = 0.2


def add_arguments(parser):
    parser.set_defaults(
        local_options="--shards 2 --gateways 3",
        bench_options="--scale 1 --clients 4096 --connections 3 --threads 3 --warm-up 20 --duration 10",
    )


def print_memory(cluster):
    reader = cluster.find_nodes("reader")[0]
    print(
        f"{reader['id']}: resident {read_memory_bytes(reader['pid']) / 1e6:.0f} MB,"
        f" store {fetch_metric(reader, 'reader_memory_bytes') / 1e6:.0f} MB,"
        f" data {fetch_metric(reader, 'reader_data_bytes') / 1e6:.0f} MB"
    )


def measure_restart(cluster):
    readers = cluster.find_nodes("reader")
    pids = [node["pid"] for node in cluster.fetch_status()["nodes"]]
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    while any(os.path.exists(f"/proc/{pid}/exe") for pid in pids):
        time.sleep(POLL_INTERVAL_SECONDS)
    start_time = time.monotonic()
    cluster.start_nodes()
    while not all(fetch_metric(reader, "reader_serving") for reader in readers):
        time.sleep(POLL_INTERVAL_SECONDS)
    print(
        f"all readers serve {time.monotonic() - start_time:.1f} s after the start of the killed"
        f" nodes, {fetch_metric(readers[0], 'replay_records_total'):.0f} transactions replayed"
    )
    while any(fetch_metric(reader, "reader_loading") for reader in readers):
        time.sleep(POLL_INTERVAL_SECONDS)
    print(f"all records are in memory after {time.monotonic() - start_time:.1f} s")


def run_benchmark(cluster, arguments):
    options = arguments.bench_options
    for scale in (float(options["--scale"]) / 10, options["--scale"]):
        report = run_workload(cluster, "onsale", options | {"--scale": scale})
        print(f"scale {scale}: {format_outcomes(report)}")
        print_memory(cluster)
    cluster.run_command("checkpoint")
    print(f"after a checkpoint: {format_outcomes(run_workload(cluster, 'onsale', options))}")
    measure_restart(cluster)
    print_memory(cluster)

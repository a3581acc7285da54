"""Measures the readers at a tenth of the data and at all of it.

At the default scale of 40M records, the cluster takes up to 40 GB of disk.
"""

from .cluster import fetch_metric, read_memory_bytes
from .workload import format_outcomes, run_workload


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


def run_benchmark(cluster, arguments):
    options = arguments.bench_options
    for scale in (float(options["--scale"]) / 10, options["--scale"]):
        report = run_workload(cluster, "onsale", options | {"--scale": scale})
        print(f"scale {scale}: {format_outcomes(report)}")
        print_memory(cluster)

"""Measures the longest commit gap of each online operation under onsale, with TLS."""

import os
import signal
import time

from .table import Table
from .workload import (
    find_longest_gap,
    format_outcomes,
    format_worst_latency,
    start_measurement,
    wait_for_report,
)

IDLE_SECONDS = 3


def add_arguments(parser):
    parser.add_argument("--operations", nargs="+", choices=OPERATIONS, default=list(OPERATIONS))
    parser.set_defaults(
        local_options="--tls",
        bench_options="--rate 20000 --scale 0.05 --clients 2048 --connections 8 --threads 3"
        " --warm-up 15 --duration 360",
    )


def terminate_node(cluster, node_id):
    pid = next(node["pid"] for node in cluster.fetch_status()["nodes"] if node["id"] == node_id)
    os.kill(pid, signal.SIGTERM)
    while os.path.exists(f"/proc/{pid}/exe"):
        time.sleep(0.1)


def restart_sequencer(cluster):
    terminate_node(cluster, cluster.fetch_status()["sequencer"])
    cluster.start_nodes()


def replace_storage_node(cluster):
    """The drained node returns as the spare."""
    cluster.run_command("drain", "storage-1")
    terminate_node(cluster, "storage-1")
    cluster.start_nodes()


def replace_sequencer_node(cluster):
    status = cluster.fetch_status()
    port = 2 + max(int(node["address"].split(":")[1]) for node in status["nodes"])
    with open(cluster.config_file, "a") as file:
        file.write(
            f'\n[[nodes]]\nid = "layout-4"\naddress = "127.0.0.1:{port}"\n'
            'roles = ["layout", "sequencer"]\ndata_directory = "data/layout-4"\n'
        )
    cluster.run_command("credentials", "issue", "layout-4")
    cluster.run_command("reload")
    cluster.start_nodes()
    cluster.run_command("drain", status["sequencer"])
    terminate_node(cluster, status["sequencer"])
    tables = cluster.config_file.read_text().split("[[nodes]]")
    cluster.config_file.write_text(
        "[[nodes]]".join(table for table in tables if status["sequencer"] not in table)
    )
    cluster.run_command("reload")


def replace_authority(cluster):
    for step in ("add-authority", "renew", "retire-authorities"):
        cluster.run_command("credentials", step)
        time.sleep(IDLE_SECONDS)


# In this order, because each starts from the topology that the previous ones leave.
OPERATIONS = {
    "none": lambda _: time.sleep(2 * IDLE_SECONDS),
    "add-nodes": lambda cluster: cluster.start_nodes("--gateways", 4, "--spares", 1),
    "replace-storage": replace_storage_node,
    "remove-nodes": lambda cluster: cluster.start_nodes("--gateways", 3, "--spares", 0),
    "stop-sequencer": restart_sequencer,
    "rolling-restart": lambda cluster: cluster.run_command("restart"),
    "replace-authority": replace_authority,
    "add-shard": lambda cluster: cluster.start_nodes("--shards", 2),
    "remove-shard": lambda cluster: cluster.start_nodes("--shards", 1),
    "add-stripe": lambda cluster: cluster.start_nodes("--stripes", 2),
    "replace-sequencer": replace_sequencer_node,
}


def print_operation(table, report, name, start_second, end_second):
    if end_second > len(report["timeline"]):
        raise SystemExit(f"operation={name} ended after the load, at second={end_second:.0f}")
    gap = find_longest_gap(report, start_second, end_second)
    seconds = report["timeline"][int(start_second) : int(end_second)]
    table.print_row(
        name,
        round(start_second, 1),
        round(end_second - start_second, 1),
        gap["durationMillis"],
        round(gap["startMillis"] / 1000, 1),
        format_worst_latency(seconds),
        sum(second["rejectionCount"] for second in seconds),
    )


def run_benchmark(cluster, arguments):
    bench = start_measurement(cluster, arguments.bench_options)
    start_time = time.monotonic()
    duration_seconds = arguments.bench_options["--duration"]
    check = cluster.start_command("check", "--duration", duration_seconds, "--clients", 8, "--rate", 200)
    boundaries = [0]
    for name in arguments.operations:
        OPERATIONS[name](cluster)
        cluster.run_command("status", "--wait")
        time.sleep(IDLE_SECONDS)
        boundaries.append(time.monotonic() - start_time)
    report = wait_for_report(bench)
    check_output = "".join(check.communicate())

    table = Table(17, "Operation", "Start s", "Seconds", "Gap ms", "Gap at s", "p99.9 ms", "Rejected")
    for name, start_second, end_second in zip(arguments.operations, boundaries, boundaries[1:]):
        print_operation(table, report, name, start_second, end_second)
    if check.returncode != 0:
        raise SystemExit(f"check failed: {check_output}")
    print(f"{format_outcomes(report)}, history check passed")

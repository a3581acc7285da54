"""Measures what each fault costs a cluster that runs onsale at 70 percent of its capacity.

Columns: the longest time without a commit during the fault; the p99.9 latency of its worst second;
the seconds until one meets the latency objective; the rejected transactions; the longest time
without a commit when the node returns; the first column for each thread, which has one gateway if
--connections equals --threads.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from .cluster import ROOT_DIRECTORY, create_java_command
from .table import Table
from .workload import (
    count_seconds_until_objective,
    find_longest_gap,
    format_outcomes,
    format_worst_latency,
    start_below_capacity,
    wait_for_report,
)

FAULT_SECONDS = 7
PERIOD_SECONDS = 13
SLOW_PAUSE_SECONDS = 0.02
HOLE_COUNT = 5000
# Gateway faults lie far apart, because connections return to a gateway only after 5 s or more.
FAULTS = ["none:gateway", "kill:sequencer", "pause:sequencer", "holes:sequencer"] + [
    f"{action}:{role}"
    for action in ("kill", "pause", "slow")
    for role in ("gateway", "storage", "reader")
]
# Not a default, because its proxies add latency to the whole run.
ISOLATION_FAULT = "isolate:sequencer"


def add_arguments(parser):
    parser.add_argument(
        "--faults", nargs="+", choices=[*FAULTS, ISOLATION_FAULT], default=FAULTS, metavar="ACTION:ROLE"
    )
    parser.add_argument("--report", type=Path, help="a file for the JSON report of the bench")
    parser.set_defaults(bench_options="--clients 2048 --connections 4 --threads 4")


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def inject_fault(action, pid, deadline):
    """Keeps the fault in force until deadline. A slow node runs for a fifth of the time."""
    if action == "kill":
        os.kill(pid, signal.SIGKILL)
    while action in ("pause", "slow") and time.monotonic() < deadline:
        os.kill(pid, signal.SIGSTOP)
        sleep_until(deadline if action == "pause" else time.monotonic() + SLOW_PAUSE_SECONDS)
        os.kill(pid, signal.SIGCONT)
        time.sleep(SLOW_PAUSE_SECONDS / 4)
    sleep_until(deadline)


def start_injector(cluster, class_name, *arguments):
    """Returns a process of the package io.sealstore.tools.chaos when it waits for its input."""
    command = create_java_command(
        ROOT_DIRECTORY / "sealstore-cli/target/lib/*",
        *(f"io.sealstore.tools.chaos.{class_name}", cluster.directory, *arguments),
    )
    injector = cluster.start_process(command, stdin=subprocess.PIPE, stderr=None)
    if injector.stdout.readline() != "ready\n":
        raise SystemExit(f"{class_name} did not start")
    return injector


def restart_with_proxies(cluster):
    cluster.stop_nodes()
    proxies = start_injector(cluster, "IsolationInjector")
    cluster.start_nodes()
    return proxies


def isolate_node(proxies, node_id, deadline):
    print(node_id, file=proxies.stdin, flush=True)
    sleep_until(deadline)
    print(file=proxies.stdin, flush=True)


def inject_holes(injector):
    print(injector.communicate("\n")[0], end="")
    if injector.returncode != 0:
        raise SystemExit(f"the failover did not close {HOLE_COUNT} holes")


def print_fault(table, report, fault, start_second):
    seconds = report["timeline"][start_second : start_second + FAULT_SECONDS]
    return_second = start_second + FAULT_SECONDS
    fault_gap = find_longest_gap(report, start_second - 1, return_second - 1)
    return_gap = find_longest_gap(report, return_second - 1, start_second + PERIOD_SECONDS - 1)
    thread_gaps_millis = [
        find_longest_gap(report, start_second - 1, return_second - 1, index)["durationMillis"]
        for index in range(len(report["commitGapsByThread"]))
    ]
    table.print_row(
        fault,
        fault_gap["durationMillis"],
        format_worst_latency(seconds),
        count_seconds_until_objective(seconds),
        sum(second["rejectionCount"] for second in seconds),
        return_gap["durationMillis"],
        " ".join(map(str, thread_gaps_millis)),
    )


def run_benchmark(cluster, arguments):
    faults = arguments.faults
    proxies = restart_with_proxies(cluster) if ISOLATION_FAULT in faults else None
    injectors = [
        start_injector(cluster, "HoleInjector", HOLE_COUNT)
        for _ in range(faults.count("holes:sequencer"))
    ]
    # The first `status` after a build writes its class archive, which would delay the first fault.
    cluster.fetch_status()
    start_seconds = [3 + index * PERIOD_SECONDS for index in range(len(faults))]
    process = start_below_capacity(cluster, arguments.bench_options, start_seconds[-1] + PERIOD_SECONDS)
    start_time = time.monotonic()
    for fault, start_second in zip(faults, start_seconds):
        action, role = fault.split(":")
        node = cluster.find_nodes(role)[0]
        deadline = start_time + start_second + FAULT_SECONDS
        sleep_until(start_time + start_second)
        if action == "holes":
            inject_holes(injectors.pop())
        if action == "isolate":
            isolate_node(proxies, node["id"], deadline)
        inject_fault(action, node["pid"], deadline)
        if action in ("kill", "holes"):
            cluster.start_nodes()
    report = wait_for_report(process, arguments.report)

    table = Table(
        17, "Fault", "Gap ms", "p99.9 ms", "Objective s", "Rejected", "Return gap ms", "Gap by thread ms"
    )
    for fault, start_second in zip(faults, start_seconds):
        print_fault(table, report, fault, start_second)
    print(format_outcomes(report))

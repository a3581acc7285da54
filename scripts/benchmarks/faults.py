"""Measures what each fault costs a cluster that runs onsale at a share of its capacity.

Columns: the longest time without a commit during the fault; the rejected transactions; the cold
p99 before the fault and in its worst second; the seconds until that p99 is within 1.25 times of
before; the gap and the rejected transactions from the nodes' return until the next fault.
"""

import os
import re
import signal
import statistics
import subprocess
import time
from pathlib import Path

from .cluster import ROOT_DIRECTORY, create_java_command
from .table import Table
from .workload import (
    LOAD_FRACTION,
    find_longest_gap,
    format_latency,
    format_outcomes,
    start_below_capacity,
    wait_for_report,
)

BASELINE_SECONDS = 3
FAULT_SECONDS = 7
# A restarted process compiles its code and catches up, and only then do its clients return.
RESTART_SECONDS = 25
RESUME_SECONDS = 8
SLOW_RUN_SECONDS = 0.005
P99_TOLERANCE_FACTOR = 1.25
HOLE_COUNT = 5000
SITE_COUNT = 3
FAULTS = ["none:gateway", "pause:sequencer", "kill:sequencer", "holes:sequencer"] + [
    f"{action}:{role}"
    for action in ("slow", "pause", "kill")
    for role in ("gateway", "storage", "reader")
]
# Not a default, because its proxies add latency to the whole run.
ISOLATION_FAULT = "isolate:sequencer"
# Not defaults, because they need a --load that two sites can carry.
SITE_FAULTS = ["pause:site", "kill:site"]


def add_arguments(parser):
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=[*FAULTS, ISOLATION_FAULT, *SITE_FAULTS],
        default=FAULTS,
        metavar="ACTION:ROLE",
    )
    parser.add_argument(
        "--load", type=float, default=LOAD_FRACTION, help="the share of the capacity (%(default)s)"
    )
    parser.add_argument("--report", type=Path, help="a file for the JSON report of the bench")
    # The remaining gateways and readers must be able to carry the load of a lost one.
    parser.set_defaults(
        local_options="--gateways 6 --reader-replicas 3",
        bench_options="--clients 4096 --connections 48 --threads 6",
    )


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.monotonic()))


def send_signal(nodes, signal_number):
    for node in nodes:
        os.kill(node["pid"], signal_number)


def inject_fault(action, nodes, deadline):
    """Keeps the fault in force until deadline. A slow node runs for a third of the time."""
    if action == "kill":
        send_signal(nodes, signal.SIGKILL)
    while action in ("pause", "slow") and time.monotonic() < deadline:
        send_signal(nodes, signal.SIGSTOP)
        sleep_until(deadline if action == "pause" else time.monotonic() + 2 * SLOW_RUN_SECONDS)
        send_signal(nodes, signal.SIGCONT)
        time.sleep(SLOW_RUN_SECONDS)
    sleep_until(deadline)


def get_site_index(node_id):
    return int(node_id.rpartition("-")[2]) % SITE_COUNT


def restart_with_sites(cluster):
    cluster.stop_nodes()
    cluster.config_file.write_text(
        re.sub(
            r"^id = .([\w-]+).$",
            lambda match: f'{match[0]}\nsite = "site-{get_site_index(match[1])}"',
            cluster.config_file.read_text(),
            flags=re.MULTILINE,
        )
    )
    cluster.start_nodes()


def find_targets(cluster, role):
    """For the role `site`, returns all nodes of the sequencer's site."""
    if role != "site":
        return cluster.find_nodes(role)[:1]
    status = cluster.fetch_status()
    site_index = get_site_index(status["sequencer"])
    return [node for node in status["nodes"] if get_site_index(node["id"]) == site_index]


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


def requires_restart(fault):
    return fault.startswith(("kill:", "holes:"))


def print_fault(table, report, fault, start_second, end_second):
    timeline = report["timeline"]
    return_second = start_second + FAULT_SECONDS
    p99s = [second["coldP99Millis"] if second["commitCount"] else float("inf") for second in timeline]
    baseline_p99 = statistics.median(p99s[start_second - BASELINE_SECONDS : start_second])
    fault_p99s = p99s[start_second:return_second]
    table.print_row(
        fault,
        find_longest_gap(report, start_second - 1, return_second - 1)["durationMillis"],
        sum(second["rejectionCount"] for second in timeline[start_second:return_second]),
        format_latency(baseline_p99),
        format_latency(max(fault_p99s)),
        next((i for i, p99 in enumerate(fault_p99s) if p99 <= P99_TOLERANCE_FACTOR * baseline_p99), "-"),
        find_longest_gap(report, return_second - 1, end_second - 1)["durationMillis"],
        sum(second["rejectionCount"] for second in timeline[return_second:end_second]),
    )


def run_benchmark(cluster, arguments):
    faults = arguments.faults
    if set(faults) & set(SITE_FAULTS):
        restart_with_sites(cluster)
    proxies = restart_with_proxies(cluster) if ISOLATION_FAULT in faults else None
    injectors = [
        start_injector(cluster, "HoleInjector", HOLE_COUNT)
        for _ in range(faults.count("holes:sequencer"))
    ]
    # The first `status` after a build writes its class archive, which would delay the first fault.
    cluster.fetch_status()
    start_seconds = [BASELINE_SECONDS]
    for fault in faults:
        return_seconds = RESTART_SECONDS if requires_restart(fault) else RESUME_SECONDS
        start_seconds.append(start_seconds[-1] + FAULT_SECONDS + return_seconds)
    process = start_below_capacity(cluster, arguments.bench_options, start_seconds[-1], arguments.load)
    start_time = time.monotonic()
    for fault, start_second in zip(faults, start_seconds):
        action, role = fault.split(":")
        sleep_until(start_time + start_second - BASELINE_SECONDS)
        nodes = find_targets(cluster, role)
        deadline = start_time + start_second + FAULT_SECONDS
        sleep_until(start_time + start_second)
        if action == "holes":
            inject_holes(injectors.pop())
        if action == "isolate":
            isolate_node(proxies, nodes[0]["id"], deadline)
        inject_fault(action, nodes, deadline)
        if requires_restart(fault):
            cluster.start_nodes()
    report = wait_for_report(process, arguments.report)

    titles = ("Gap ms", "Rejected", "p99 before", "Worst p99", "Back s", "Return gap", "Rejected")
    table = Table(17, "Fault", *titles)
    for fault, start_second, end_second in zip(faults, start_seconds, start_seconds[1:]):
        print_fault(table, report, fault, start_second, end_second)
    print(f"{cluster.fetch_status()['epoch'] - 1} epoch changes, {format_outcomes(report)}")

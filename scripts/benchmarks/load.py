"""Measures hot records, one hot counter, read-only load and overload."""

import math
import os

from .cluster import read_memory_bytes
from .workload import count_seconds_until_objective, format_outcomes, run_workload

OVERLOAD_FACTOR = 4
BURST_START_SECOND = 3
BURST_SECONDS = 10
HOT_KEY_COUNT = 200
HOT_SHARE = 0.3


def add_arguments(parser):
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument(
        "--server-cpus",
        type=int,
        help="gives the nodes this many CPUs and the load generator the rest; overload needs it",
    )
    parser.set_defaults(bench_options="--clients 2048 --threads 4 --warm-up 3 --duration 6")


def print_report(label, report, details):
    records = f"{report['logRecordsPerCommit'] or math.nan:.3f} records/commit"
    print(f"{label}: {details}, {records}, {format_outcomes(report)}")


def format_latencies(report):
    return f"p99 cold {report['coldP99Millis']:.1f} hot {report['hotP99Millis']:.1f} ms"


def measure_cold_latency(cluster, run_load, capacity):
    """Offers the same cold transactions per second with and without the hot ones."""
    rate = round(0.5 * capacity["finishedVisitsPerSecond"])
    mixed = run_load("onsale", "--rate", rate)
    print_report("onsale", mixed, format_latencies(mixed))
    cold_commit_rate = mixed["commitsPerSecond"] - mixed["hotCommitsPerSecond"]
    trial = run_load("onsale", "--rate", rate // 2, "--hot-share", 0, "--duration", 1)
    cold_rate = round(rate // 2 * cold_commit_rate / trial["commitsPerSecond"])
    cold = run_load("onsale", "--rate", cold_rate, "--hot-share", 0)
    print_report("cold only", cold, format_latencies(cold))
    # A hot visit of contended is one transaction, and a cold visit is about as many as commits.
    hot_rate = cold["commitsPerSecond"] * HOT_SHARE / (1 - HOT_SHARE)
    contended = run_load("contended", "--rate", round(cold_rate + hot_rate))
    print_report("contended", contended, format_latencies(contended))


def measure_contenders(cluster, run_load, capacity):
    for client_count in (800, 8000):
        report = run_load("contended", "--hot-share", 1, "--clients", client_count)
        limit = HOT_KEY_COUNT * 1000 / report["readToCommitMillis"]
        details = (
            f"{report['hotCommitsPerSecond'] / limit:.0%} of the limit at"
            f" {report['readToCommitMillis']:.1f} ms, {report['conflictsPerSecond']} conflicts/s,"
            f" p99 {report['hotP99Millis']:.0f} ms, fewest {report['minCommitsPerClient']}"
        )
        print_report(f"{client_count} contenders", report, details)


def measure_inventory(cluster, run_load, capacity):
    report = run_load("inventory", "--scale", 1, "--warm-up", 5)
    print_report("inventory", report, f"p99.9 {report['p999Millis']:.1f} ms")


def measure_browse(cluster, run_load, capacity):
    for rate, warm_up_seconds in ((2000, 8), (4000, 4), (8000, 4)):
        report = run_load("browse", "--rate", rate, "--warm-up", warm_up_seconds)
        details = f"{report['readOnlyPerSecond']} read-only/s, p99 {report['readOnlyP99Millis']} ms"
        print_report("browse", report, details)


def read_gateway_peak_mib(cluster):
    return max(read_memory_bytes(node["pid"], "VmHWM") for node in cluster.find_nodes("gateway")) >> 20


def measure_overload(cluster, run_load, capacity):
    initial_mib = read_gateway_peak_mib(cluster)
    rate = round(0.5 * capacity["finishedVisitsPerSecond"])
    report = run_load(
        "onsale",
        *("--rate", rate, "--burst", 2 * OVERLOAD_FACTOR, "--warm-up", 6),
        *("--duration", BURST_START_SECOND + BURST_SECONDS + 5, "--threads", 8),
    )
    burst = report["timeline"][BURST_START_SECOND:][:BURST_SECONDS]
    recovery = report["timeline"][BURST_START_SECOND + BURST_SECONDS :]
    commit_counts = [second["commitCount"] for second in burst]
    print(
        f"burst: {sum(commit_counts) / BURST_SECONDS / capacity['commitsPerSecond']:.0%} of"
        f" capacity, objective after {count_seconds_until_objective(recovery)} s,"
        f" gateway memory {initial_mib} -> {read_gateway_peak_mib(cluster)} MiB,"
        f" {format_outcomes(report)}"
    )
    for field in ("commitCount", "rejectionCount", "commitP99Millis", "rejectionP99Millis"):
        print(f"  {field}:", *(round(second[field]) for second in burst + recovery[:3]))


SCENARIOS = {
    "cold-latency": measure_cold_latency,
    "contenders": measure_contenders,
    "inventory": measure_inventory,
    "browse": measure_browse,
    "overload": measure_overload,
}


def run_benchmark(cluster, arguments):
    def run_load(workload, *words):
        options = arguments.bench_options | dict(zip(words[::2], words[1::2]))
        return run_workload(cluster, workload, {"--connections": options["--threads"]} | options)

    if arguments.server_cpus:
        cpus = sorted(os.sched_getaffinity(0))
        # A JVM sizes its thread pools at its start.
        cluster.stop_nodes()
        os.sched_setaffinity(0, cpus[: arguments.server_cpus])
        cluster.start_nodes()
        os.sched_setaffinity(0, cpus[arguments.server_cpus :])
    capacity = run_load("onsale", "--warm-up", 20)
    print_report("capacity", capacity, format_latencies(capacity))
    for scenario in arguments.scenarios:
        SCENARIOS[scenario](cluster, run_load, capacity)

"""Measures how a paused reader catches up while onsale runs at 70 percent of the capacity."""

import os
import signal
import sys
import time

from .cluster import fetch_metric
from .workload import find_longest_gap, format_outcomes, start_below_capacity, wait_for_report

LAG_TRANSACTION_COUNT = 5_000_000
POLL_INTERVAL_SECONDS = 0.1


def add_arguments(parser):
    parser.add_argument("--duration", type=int, default=150, help="seconds of load (%(default)s)")
    parser.add_argument(
        "--trim", action="store_true", help="trim past the reader, and checkpoint again while it restores"
    )
    parser.set_defaults(bench_options="--clients 2048 --connections 4 --threads 4")


def wait_for_metric(node, name, get_minimum):
    while get_minimum() > fetch_metric(node, name):
        time.sleep(POLL_INTERVAL_SECONDS)


def measure_catch_up(cluster, should_trim):
    live, paused = cluster.find_nodes("reader")[:2]
    # A recent checkpoint delays the next trim, which would replace the replay by a restore.
    cluster.run_command("checkpoint")
    os.kill(paused["pid"], signal.SIGSTOP)
    pause_count = fetch_metric(live, "replay_records_total")
    wait_for_metric(live, "replay_records_total", lambda: pause_count + LAG_TRANSACTION_COUNT)
    if should_trim:
        cluster.run_command("checkpoint")
        next_checkpoint = cluster.start_command("checkpoint")
    resume_count = fetch_metric(live, "replay_records_total")
    os.kill(paused["pid"], signal.SIGCONT)
    resume_time = time.monotonic()
    wait_for_metric(paused, "reader_applied_offset", lambda: fetch_metric(live, "reader_applied_offset"))
    seconds = time.monotonic() - resume_time
    end_count = fetch_metric(live, "replay_records_total")
    print(
        f"{resume_count - pause_count:.0f} transactions behind, caught up in {seconds:.1f} s at"
        f" {(end_count - pause_count) / seconds:.0f}/s while {(end_count - resume_count) / seconds:.0f}/s"
        f" were appended, {fetch_metric(paused, 'restore_starts_total'):.0f} restores,"
        f" {fetch_metric(paused, 'restore_restarts_total'):.0f} restarted,"
        f" {fetch_metric(paused, 'reader_refusals_unavailable_total'):.0f} reads refused"
    )
    if should_trim and next_checkpoint.wait() != 0:
        raise SystemExit(next_checkpoint.stderr.read())


def run_benchmark(cluster, arguments):
    process = start_below_capacity(cluster, arguments.bench_options, arguments.duration)
    # The load must outlast the catch-up, and the waits for it would otherwise never end.
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(f"duration={arguments.duration} is too short"))
    signal.alarm(arguments.duration)
    measure_catch_up(cluster, arguments.trim)
    signal.alarm(0)
    report = wait_for_report(process)
    print(cluster.run_command("log", "verify"), end="")
    gap = find_longest_gap(report, 0, arguments.duration)
    print(f"longest gap {gap['durationMillis']} ms, {format_outcomes(report)}")

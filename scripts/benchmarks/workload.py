"""Runs `sealstore bench`, and evaluates its JSON report."""

import json
import threading

from .options import list_arguments

LOAD_FRACTION = 0.75
# The latency that the report gives to a refused or unanswered transaction.
UNBOUNDED_MILLIS = 3_600_000


def run_workload(cluster, name, options):
    return json.loads(cluster.run_command("bench", name, *list_arguments(options), "--json"))


def start_measurement(cluster, options):
    """Starts onsale, and returns its process when the warm-up is over."""
    process = cluster.start_command("bench", "onsale", *list_arguments(options), "--json")
    if "measurement started\n" not in process.stderr:
        raise SystemExit("bench ended before its measurement: " + process.stdout.read())
    # A full pipe would block the benchmark's progress output.
    threading.Thread(target=process.stderr.read, daemon=True).start()
    return process


def start_below_capacity(cluster, options, duration_seconds, load_fraction=LOAD_FRACTION):
    """Measures onsale's capacity in a closed loop, and starts it at `load_fraction` of that."""
    capacity = run_workload(cluster, "onsale", options | {"--warm-up": 25, "--duration": 10})
    print(f"capacity {capacity['commitsPerSecond']} commits/s")
    rate = round(load_fraction * capacity["finishedVisitsPerSecond"])
    return start_measurement(
        cluster, options | {"--rate": rate, "--warm-up": 10, "--duration": duration_seconds}
    )


def wait_for_report(process, report_file=None):
    """Ends the benchmark if the audit failed, but saves the report in `report_file` before."""
    output = process.stdout.read()
    if report_file:
        report_file.write_text(output)
    report = json.loads(output or "{}")
    if process.wait() != 0:
        raise SystemExit(f"bench failed: {report.get('violations', report)}")
    return report


def format_outcomes(report):
    return (
        f"{report['commitsPerSecond']} commits/s, {report['rejectionsPerSecond']} rejections/s,"
        f" {report['timeoutCount']} timeouts, {report['unknownOutcomeCount']} unknown outcomes,"
        f" audit {'passed' if report['auditPassed'] else 'FAILED'}"
    )


def format_latency(millis):
    return "refused" if millis >= UNBOUNDED_MILLIS else round(millis)


def format_worst_latency(seconds):
    """Returns the highest p99.9 of the given seconds."""
    return format_latency(max(second["p999Millis"] for second in seconds))


def meets_objective(second):
    return (
        second["commitCount"] > 0
        and second["coldP99Millis"] <= 25
        and second["hotP99Millis"] <= 50
        and second["p999Millis"] <= 250
    )


def count_seconds_until_objective(seconds):
    """Returns the index of the first second that meets the latency objective, or a dash."""
    return next((index for index, second in enumerate(seconds) if meets_objective(second)), "-")


def find_longest_gap(report, from_second, to_second):
    """Returns the longest commit gap that starts in the given seconds of the measurement."""
    return max(
        (gap for gap in report["commitGaps"] if from_second <= gap["startMillis"] / 1000 < to_second),
        key=lambda gap: gap["durationMillis"],
    )

"""Runs sealstore commands on a temporary local cluster, for the benchmark scripts."""

import contextlib
import json
import subprocess
import tempfile
import threading
from pathlib import Path

SEALSTORE = Path(__file__).resolve().parent.parent / "bin" / "sealstore"
LOAD_FRACTION = 0.7


def run_sealstore(*arguments):
    result = subprocess.run([SEALSTORE, *map(str, arguments)], capture_output=True, text=True)
    if result.returncode != 0:
        raise SystemExit(result.stderr + result.stdout[:1000])
    return result.stdout


def start_sealstore(*arguments):
    return subprocess.Popen(
        [SEALSTORE, *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )


def start_measurement(*arguments):
    """Runs `sealstore bench` with arguments, and returns its process when the warm-up is over."""
    process = start_sealstore("bench", *arguments, "--json")
    if "measurement started\n" not in process.stderr:
        raise SystemExit("bench ended before its measurement: " + process.stdout.read())
    # A full pipe would block the benchmark's progress output.
    threading.Thread(target=process.stderr.read, daemon=True).start()
    return process


def measure_capacity(*arguments):
    """Returns the commits/s of `sealstore bench` in a closed loop, and the visits/s to offer."""
    report = json.loads(run_sealstore("bench", *arguments, "--json", "--warm-up", 15, "--duration", 10))
    return report["commitsPerSecond"], round(LOAD_FRACTION * report["finishedVisitsPerSecond"])


def wait_for_report(process):
    report = json.load(process.stdout)
    process.wait()
    return report


def list_arguments(options):
    return [word for option in options.items() for word in option]


@contextlib.contextmanager
def start_cluster(*options):
    """Yields the cluster file of a new cluster, and then stops and deletes the cluster."""
    with tempfile.TemporaryDirectory(prefix="sealstore-benchmark-", dir="/var/tmp") as directory:
        try:
            run_sealstore("local", "start", "--dir", directory, *options)
            yield Path(directory) / "cluster.toml"
        finally:
            run_sealstore("local", "stop", "--dir", directory)


def get_status(config_file):
    return json.loads(run_sealstore("status", "--config", config_file, "--json"))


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


def find_longest_gap(report, from_second, to_second, thread_index=None):
    """Returns the longest commit gap that starts in the given seconds of the measurement."""
    gaps = report["commitGaps"] if thread_index is None else report["commitGapsByThread"][thread_index]
    return max(
        (gap for gap in gaps if from_second <= gap["startMillis"] / 1000 < to_second),
        key=lambda gap: gap["durationMillis"],
    )

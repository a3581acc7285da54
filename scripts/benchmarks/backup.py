"""Measures what a continuous backup costs onsale, and restores the backup to a time."""

import json
import shutil
import tempfile
import time
from datetime import datetime, timezone
from pathlib import Path

from .cluster import run_process
from .options import list_arguments
from .workload import format_outcomes, run_workload

POLL_INTERVAL_SECONDS = 0.2
MARKER = ("benchmark", "marker")


def add_arguments(parser):
    parser.set_defaults(local_options="--shards 2", bench_options="--scale 1 --warm-up 10 --duration 20")


def measure_onsale(cluster, options, label):
    report = run_workload(cluster, "onsale", options)
    print(f"{label}: cold p99 {report['coldP99Millis']:.1f} ms, {format_outcomes(report)}")


def wait_until_covered(process, directory):
    """Returns the seconds until the backup has made everything before this call durable."""
    start_time = time.time()
    # The second manifest is the first whose end of the log was read after the call.
    for _ in range(2):
        previous_time = time.time()
        while not any(file.stat().st_mtime > previous_time for file in directory.glob("*/manifest")):
            if process.poll() is not None:
                raise SystemExit("the backup has ended: " + process.stderr.read())
            time.sleep(POLL_INTERVAL_SECONDS)
    return time.time() - start_time


def run_benchmark(cluster, arguments):
    parent = cluster.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory))
    directory = Path(parent) / "backup"
    measure_onsale(cluster, arguments.bench_options, "without a backup")
    process = cluster.start_command("backup", "--to", directory, "--continuous")
    print(f"first generation after {wait_until_covered(process, directory):.1f} s")
    measure_onsale(cluster, arguments.bench_options, "with the backup")
    cluster.run_command("put", *MARKER, "--value", "before")
    restore_time = datetime.now(timezone.utc).isoformat()
    cluster.run_command("put", *MARKER, "--value", "after")
    print(f"last commit in the backup after at most {wait_until_covered(process, directory):.1f} s")
    process.kill()
    print(run_process(["du", "-sh", directory]).split()[0], "of backup")

    cluster.stop_nodes()
    shutil.rmtree(cluster.directory)
    cluster.start_nodes(*list_arguments(arguments.local_options))
    start_time = time.monotonic()
    report = json.loads(cluster.run_command("restore", "--from", directory, "--time", restore_time, "--json"))
    print(f"restored {report['recordCount']} records in {time.monotonic() - start_time:.1f} s")
    marker = cluster.run_command("get", *MARKER).strip()
    if marker != "before":
        raise SystemExit(f"marker={marker} is not the value at time={restore_time}")

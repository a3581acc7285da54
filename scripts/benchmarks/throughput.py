"""Runs onsale, and prints its latency and the CPU per commit of each role."""

import argparse
import collections
import contextlib
import json
import math
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from .cluster import fetch_metric, read_memory_bytes
from .options import list_arguments
from .workload import format_outcomes, meets_objective

# By name: the CPU count, the options of `local start` and those of `bench`.
SETUPS = {
    "shared": (
        32,
        "--shards 4 --gateways 8",
        "--scale 1 --clients 60000 --connections 256 --threads 8 --rate 430000"
        " --warm-up 40 --duration 300",
    ),
    "separate": (
        32,
        "--shards 2 --gateways 12",
        "--scale 1 --clients 60000 --generators 4 --threads 3 --rate 120000"
        " --warm-up 40 --duration 300",
    ),
    "small": (
        14,
        "--shards 2 --gateways 3",
        "--scale 0.1 --clients 4096 --connections 3 --threads 3 --rate 280000"
        " --warm-up 30 --duration 20",
    ),
    "lean": (
        14,
        "--shards 1 --gateways 2",
        "--scale 0.1 --clients 4096 --connections 2 --threads 2 --warm-up 60 --duration 20",
    ),
    "baseline": (14, "", "--clients 2048 --connections 8 --threads 4 --warm-up 20 --duration 15"),
}
TIMELINE_COLUMN_COUNT = 20

Usage = collections.namedtuple("Usage", "resident_bytes disk_bytes free_bytes written_bytes upload_bytes")

# A generator's pause counts as latency, and its length does not depend on this size.
GENERATOR_JAVA_OPTIONS = "-Xmn3g"


class SelectSetup(argparse.Action):
    def __call__(self, parser, arguments, name, option_string=None):
        cpu_count, arguments.local_options, arguments.bench_options = SETUPS[name]
        arguments.cpu_count = arguments.cpu_count or cpu_count


def add_arguments(parser):
    parser.add_argument("setup", choices=SETUPS, action=SelectSetup)


def read_cpu_micros(pids_by_role):
    """Returns the CPU time of each role, and the time that the host has stolen."""
    ticks = collections.Counter(steal=int(Path("/proc/stat").read_text().split()[8]))
    for role, pids in pids_by_role.items():
        for pid in pids:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            ticks[role] += int(fields[11]) + int(fields[12])
    return {role: count * 1e6 / os.sysconf("SC_CLK_TCK") for role, count in ticks.items()}


def read_thread_micros(pids_by_role):
    """Returns the CPU time by (role, thread name without its number, thread id, mode)."""
    micros = collections.Counter()
    for role, pids in pids_by_role.items():
        for path in (path for pid in pids for path in Path(f"/proc/{pid}/task").glob("*/stat")):
            # A thread can end at any time.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                name, _, fields = path.read_text().partition("(")[2].rpartition(")")
                for mode, ticks in zip(("user", "system"), fields.split()[11:13]):
                    key = (role, re.sub(r"[-# ]*\d+", "", name), path.parent.name, mode)
                    micros[key] = int(ticks) * 1e6 / os.sysconf("SC_CLK_TCK")
    return micros


def read_written_bytes(pid):
    return int(re.search(r"^write_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[1])


def read_usage(directory, pids, storage_nodes):
    """Returns the memory and the writes of `pids`, and the used and free disk space of `directory`."""
    du_output = subprocess.run(["du", "-sB1", directory], capture_output=True, text=True).stdout
    return Usage(
        resident_bytes=sum(map(read_memory_bytes, pids)),
        disk_bytes=int(du_output.split()[0]),
        free_bytes=shutil.disk_usage(directory).free,
        written_bytes=sum(map(read_written_bytes, pids)),
        upload_bytes=sum(fetch_metric(node, "storage_uploaded_file_bytes_total") for node in storage_nodes),
    )


def start_generators(cluster, options, report_file):
    command = ["bench", "onsale", "--json", *list_arguments(options)]
    java_options = f"{GENERATOR_JAVA_OPTIONS} {os.environ.get('SEALSTORE_JAVA_OPTIONS', '')}"
    environment = {**os.environ, "SEALSTORE_JAVA_OPTIONS": java_options}

    def start_process(arguments, stdout, stderr):
        return cluster.start_command(*command, *arguments, env=environment, stdout=stdout, stderr=stderr)

    return [start_process([], report_file, subprocess.PIPE)] + [
        start_process(["--generator", str(index)], subprocess.DEVNULL, subprocess.DEVNULL)
        for index in range(1, int(options.get("--generators", 1)))
    ]


def run_onsale(cluster, options):
    """Returns the report, the CPU microseconds by role and by thread, and each second's usage."""
    pids_by_role = collections.defaultdict(list)
    for pid_file in sorted((cluster.directory / "pids").glob("*.pid")):
        pids_by_role[pid_file.name.split("-")[0]].append(pid_file.read_text().split()[0])
    server_pids = [pid for pids in pids_by_role.values() for pid in pids]
    storage_nodes = [node for node in cluster.find_nodes("storage") if node["httpUrl"]]
    cpu_samples, thread_samples, usages = [], [], []
    # A long run's report exceeds a pipe's capacity, and would block while stderr is being read.
    with tempfile.TemporaryFile() as report_file:
        generators = start_generators(cluster, options, report_file)
        pids_by_role["generator"] = [process.pid for process in generators]
        for line in generators[0].stderr:
            sys.stderr.write(line)
            if len(cpu_samples) == 1:
                usages.append(read_usage(cluster.directory, server_pids, storage_nodes))
            if line.strip() in ("measurement started", "auditing"):
                cpu_samples.append(read_cpu_micros(pids_by_role))
                thread_samples.append(read_thread_micros(pids_by_role))
        report_file.seek(0)
        output = report_file.read()
    if not output:
        raise SystemExit("the benchmark ended without a report")
    cpu_micros = {role: cpu_samples[1][role] - micros for role, micros in cpu_samples[0].items()}
    return json.loads(output), cpu_micros, thread_samples[1] - thread_samples[0], usages


def print_series(title, values, aggregate):
    """Prints one value per second of `values` in at most TIMELINE_COLUMN_COUNT columns."""
    width = -(-len(values) // TIMELINE_COLUMN_COUNT)
    columns = (aggregate(values[index : index + width]) for index in range(0, len(values), width))
    print(f"{title} by {width} s:", *(f"{column:.0f}" for column in columns))


def print_timeline(seconds):
    rates = [second["commitCount"] / 1000 for second in seconds]
    print_series("1,000 commits/s", rates, statistics.mean)
    print_series("worst cold p99", [second["coldP99Millis"] for second in seconds], max)
    met_count = sum(map(meets_objective, seconds))
    print(f"{met_count} of {len(seconds)} seconds met the objective")


def print_usage(usages):
    print_series("peak resident MiB", [usage.resident_bytes / 2**20 for usage in usages], max)
    print_series("peak disk MiB", [usage.disk_bytes / 2**20 for usage in usages], max)
    for title, field in (("disk writes", "written_bytes"), ("of them checkpoints", "upload_bytes")):
        totals = [getattr(usage, field) / 1e6 for usage in usages]
        print_series(f"{title}, MB/s", [end - start for start, end in zip(totals, totals[1:])], statistics.mean)
    print(f"{min(usage.free_bytes for usage in usages) / 1e9:.0f} GB of disk left")


def print_threads(thread_micros, commits_per_second, duration_seconds):
    """Prints each kind of thread that takes 0.2 us per commit or more."""
    commit_count = max(1, commits_per_second * duration_seconds)
    by_mode = collections.defaultdict(collections.Counter)
    by_thread = collections.defaultdict(collections.Counter)
    for (role, name, thread_id, mode), micros in thread_micros.items():
        by_mode[role, name][mode] += micros / commit_count
        by_thread[role, name][thread_id] += micros / 1e6 / duration_seconds
    print("Threads: user+system us per commit (utilization of the busiest)")
    for (role, name), modes in sorted(by_mode.items()):
        if modes.total() >= 0.2:
            utilization = max(by_thread[role, name].values())
            print(f"  {role} {name}: {modes['user']:.1f}+{modes['system']:.1f} ({utilization:.0%})")


def print_result(report, cpu_micros, duration_seconds):
    commit_count = max(1, report["commitsPerSecond"] * duration_seconds)
    if "timeline" in report:
        print_timeline(report["timeline"])
    print(
        "CPU per commit, us:",
        ", ".join(f"{role} {micros / commit_count:.1f}" for role, micros in cpu_micros.items()),
        f"; servers {report['serverCpuMicrosPerCommit'] or math.nan:.1f}",
    )
    is_met = meets_objective({**report, "commitCount": report["commitsPerSecond"]})
    print(
        f"cold p50 {report['coldP50Millis']:.1f}, cold p99 {report['coldP99Millis']:.1f},"
        f" hot p99 {report['hotP99Millis']:.1f}, p99.9 {report['p999Millis']:.1f} ms,"
        f" objective {'met' if is_met else 'MISSED'}, {format_outcomes(report)}"
    )


def run_benchmark(cluster, arguments):
    report, cpu_micros, thread_micros, usages = run_onsale(cluster, arguments.bench_options)
    options = list_arguments(arguments.local_options | arguments.bench_options)
    print(f"{len(os.sched_getaffinity(0))} CPUs:", *options)
    print(f"{cluster.fetch_status()['epoch'] - 1} epoch changes")
    print_usage(usages)
    duration_seconds = int(arguments.bench_options["--duration"])
    print_threads(thread_micros, report["commitsPerSecond"], duration_seconds)
    print_result(report, cpu_micros, duration_seconds)
    sys.exit(0 if report["auditPassed"] else 1)

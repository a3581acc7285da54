"""Times the sealstore commands: the median of several runs, after an untimed one.

It writes to the table time-commands.
"""

import os
import tempfile
import time

from .options import add_config_argument
from .table import Table


def add_arguments(parser):
    add_config_argument(parser)
    parser.add_argument("--runs", type=int, default=5, help="per command (%(default)s)")


def time_command(cluster, command):
    """Returns the elapsed and the CPU seconds."""
    start_time, start_times = time.monotonic(), os.times()
    cluster.run_command(*command)
    times = os.times()
    cpu_seconds = times.children_user - start_times.children_user
    cpu_seconds += times.children_system - start_times.children_system
    return time.monotonic() - start_time, cpu_seconds


def run_benchmark(cluster, arguments):
    value_file = cluster.enter_context(tempfile.NamedTemporaryFile(buffering=0))
    value_file.write(b"x" * 100_000)
    commands = {
        "put, 16 bytes": ["put", "time-commands", "small", "--value", "0123456789abcdef"],
        "put, 100 KB": ["put", "time-commands", "large", "--value-file", value_file.name],
        "get, 16 bytes": ["get", "time-commands", "small"],
        "get, 100 KB": ["get", "time-commands", "large"],
        "scan": ["scan", "time-commands", "small"],
        "delete": ["delete", "time-commands", "large"],
        **{name: name.split() for name in ("status", "hot-keys", "checkpoint", "log verify")},
    }
    table = Table(14, "Command", "Elapsed s", "CPU s")
    for name, command in commands.items():
        cluster.run_command(*command)
        runs = sorted(time_command(cluster, command) for _ in range(arguments.runs))
        table.print_row(name, *(f"{seconds:.2f}" for seconds in runs[len(runs) // 2]))

"""Times the HTTP API of one gateway with wrk, on the onsale data and without TLS."""

from pathlib import Path

from .cluster import run_process
from .options import add_config_argument, add_selection_argument
from .table import Table
from .workload import run_workload

EVENT_COUNT_AT_FULL_SCALE = 600
REQUESTS = ("read", "scan", "commit", "booking", "hold", "limit")


def add_arguments(parser):
    add_selection_argument(parser, "requests", REQUESTS)
    add_config_argument(parser)
    parser.add_argument("--connections", type=int, default=256, help="of wrk (%(default)s)")
    parser.add_argument("--duration", type=int, default=5, help="seconds per request (%(default)s)")
    parser.set_defaults(bench_options="--scale 0.1 --warm-up 5 --duration 1")


def run_benchmark(cluster, arguments):
    run_workload(cluster, "onsale", arguments.bench_options)
    event_count = round(EVENT_COUNT_AT_FULL_SCALE * float(arguments.bench_options["--scale"]))
    command = [
        *("wrk", "--threads", min(4, arguments.connections), "--connections", arguments.connections),
        *("--duration", arguments.duration, "--script", Path(__file__).with_name("http_requests.lua")),
        cluster.find_nodes("gateway")[0]["httpUrl"],
    ]
    table = Table(8, "Request", "Requests/s", "p50 ms", "p99 ms", "Errors")
    for request in arguments.requests:
        output = run_process([*command, "--", request, event_count])
        table.print_row(request, *output.splitlines()[-1].split())

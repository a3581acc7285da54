"""Runs onsale in a closed loop on Sealstore and on other stores, and prints one table.

Each store is loaded once. Every run is saved in target/compare.jsonl.
"""

import contextlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from .cluster import ROOT_DIRECTORY, create_java_command, evaluate_shell, run_process, start_cluster
from .options import add_selection_argument, list_arguments
from .peers import Etcd, Postgres, Valkey

# By name: the class and the tuned number of clients.
PEERS = {
    "valkey": (Valkey, 384),
    "postgres-function": (Postgres, 192),
    "postgres-serializable": (Postgres, 128),
    "etcd": (Etcd, 768),
}
SHARED_OPTION_NAMES = ("--scale", "--duration", "--warm-up")
RESULTS_FILE = ROOT_DIRECTORY / "target" / "compare.jsonl"


def add_arguments(parser):
    add_selection_argument(parser, "stores", ["sealstore", *PEERS])
    parser.add_argument("--runs", type=int, default=3, help="per store (%(default)s)")
    parser.add_argument("--peer-clients", type=int, help="of the other stores (tuned for each)")
    parser.set_defaults(
        needs_cluster=False,
        local_options="--shards 2 --gateways 3",
        bench_options="--scale 0.1 --duration 15 --warm-up 20 --clients 4096 --connections 3 --threads 3",
    )


def read_cpu_ticks():
    """Returns the stolen and the total clock ticks of the CPUs in use."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = [list(map(int, row[1:9])) for row in rows if row[0] in names]
    return sum(row[-1] for row in ticks), sum(map(sum, ticks))


@contextlib.contextmanager
def start_store(store, arguments, java_command):
    """Yields the command of one run."""
    options = arguments.bench_options
    if store == "sealstore":
        with start_cluster(arguments.launcher, arguments.data_directory, arguments.local_options) as cluster:
            command = [cluster.launcher, "bench", "onsale", "--config", cluster.config_file, "--json"]
            yield [*command, *list_arguments(options)]
    else:
        peer_class, client_count = PEERS[store]
        with peer_class(arguments.data_directory, arguments.base_port) as peer:
            peer.start_replicas()
            yield [
                *(*java_command, "io.sealstore.peers.PeerBenchmark", store, "--port", peer.primary_port),
                *("--server-pids", ",".join(map(str, peer.pids))),
                *("--clients", arguments.peer_clients or client_count),
                *list_arguments({name: options[name] for name in SHARED_OPTION_NAMES}),
            ]
    # The next store must not pay for this one's dirty pages.
    run_process(["sync", "--file-system", arguments.data_directory])


def record_run(store, command, results):
    """Returns whether the run and its audit succeeded."""
    samples = []
    with tempfile.TemporaryFile() as report_file:
        process = subprocess.Popen(list(map(str, command)), stdout=report_file, stderr=subprocess.PIPE, text=True)
        try:
            for line in process.stderr:
                print(f"{store}: {line}", end="", file=sys.stderr)
                if line.strip() in ("measurement started", "auditing"):
                    samples.append(read_cpu_ticks())
            process.wait()
        finally:
            process.kill()
        report_file.seek(0)
        output = report_file.read()
    if output and len(samples) == 2:
        stolen_ticks, total_ticks = (end - start for start, end in zip(*samples))
        result = {"store": store, "stealPercent": 100 * stolen_ticks / total_ticks, "report": json.loads(output)}
        print(json.dumps(result), file=results, flush=True)
    else:
        print(f"a run of store={store} failed and is missing from the table", file=sys.stderr)
    return process.returncode == 0


def run_benchmark(_, arguments):
    java_command = create_java_command(
        evaluate_shell("build_tool_classpath sealstore-peers"),
        *"-XX:+UseParallelGC -Xmn512m -XX:+UseTransparentHugePages -Dslf4j.internal.verbosity=ERROR".split(),
    )
    for store in arguments.stores:
        is_peer = store in PEERS
        print(PEERS[store][0].install_server() if is_peer else run_process([arguments.launcher, "--version"]).strip())
    successes = []
    RESULTS_FILE.parent.mkdir(exist_ok=True)
    with open(RESULTS_FILE, "w") as results:
        for store in arguments.stores:
            with start_store(store, arguments, java_command) as command:
                for seed in range(1, arguments.runs + 1):
                    successes.append(record_run(store, [*command, "--seed", seed], results))
    print(f"{len(os.sched_getaffinity(0))} CPUs, {arguments.runs} runs:", *list_arguments(arguments.bench_options))
    print(run_process([*java_command, "io.sealstore.peers.ComparisonTable", RESULTS_FILE]), end="")
    sys.exit(0 if all(successes) else 1)

"""Resizes a local cluster under load. Most runs of `local start` are killed.

Usage: resize_local.py DISTRIBUTION [tolerance=0] [seconds=240] [seed=1]
"""

import random
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from standby_cluster import ENVIRONMENT, Cluster, Workload, print_line, run_scenario, run_tool

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
COUNTS = {
    "--stripes": [1, 2],
    "--spares": [0, 1],
    "--shards": [1, 2, 3],
    "--reader-replicas": [1, 1, 2],
    "--gateways": [1, 2],
}


class LocalCluster(Cluster):
    def __init__(self, distribution, directory):
        self.distribution, self.directory = distribution, directory
        self.config_file = directory / "cluster.toml"

    def run_local(self, *arguments):
        result = run_tool(
            self.distribution, "local", *arguments, "--dir", self.directory, timeout_seconds=100
        )
        self.nodes = {
            node["id"]: {"roles": node["roles"], "port": int(node["address"].split(":")[1])}
            for node in tomllib.loads(self.config_file.read_text())["nodes"]
        }
        print_line("local", *arguments, "has succeeded with nodes:", *self.nodes)
        return result

    def interrupt_start(self, options, delay_seconds):
        command = [self.distribution / "bin/sealstore", "local", "start", "--dir", self.directory]
        process = subprocess.Popen(
            [*command, *map(str, options)],
            env=ENVIRONMENT,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        try:
            process.wait(delay_seconds)
        except subprocess.TimeoutExpired:
            process.kill()
        lines = process.communicate()[0].splitlines()
        print_line("local start", *options, f"exit_code={process.returncode}", lines[-2:])
        return process.returncode


def count_servers():
    return sum(b"\0server\0" in read_bytes(path) for path in Path("/proc").glob("[0-9]*/cmdline"))


def read_bytes(path):
    try:
        return path.read_bytes()
    except OSError:
        return b""


def run_check(distribution, work_directory, _is_control):
    generator = random.Random(int(OPTIONS.get("seed", 1)))
    cluster = LocalCluster(distribution, work_directory / "local")
    first_options = ["--tolerance", OPTIONS.get("tolerance", 0)]
    cluster.interrupt_start(first_options, generator.uniform(0.5, 4))
    cluster.run_local("start", *first_options)
    workload = Workload(cluster, thread_count=2, large_share=0.005, delay_seconds=0.03)
    workload.start_threads()
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 240))
    while time.monotonic() < deadline_seconds:
        for _ in range(generator.randint(1, 3)):
            options = []
            for name in generator.sample(sorted(COUNTS), 2):
                options += [name, generator.choice(COUNTS[name])]
            if cluster.interrupt_start(options, generator.uniform(1, 9)) > 0:
                workload.violations.append(f"options={options} have failed")
        if generator.random() < 0.4:
            cluster.run_local("stop")
            if count_servers():
                workload.violations.append("a node runs after local stop")
        cluster.run_local("start", *options)
        if count_servers() != len(cluster.nodes):
            workload.violations.append(f"process_count={count_servers()} nodes={cluster.nodes}")
        cluster.run_tool("status", "--wait", "--timeout", 60)
        cluster.run_tool("checkpoint")
    workload.stop_threads()
    position, state = cluster.export_table("data")
    workload.check_state("the final state", position, state)
    return int(bool(workload.violations)), (
        f"commit_count={len(workload.commits)} violations={workload.violations[:3]}"
    )


run_scenario(run_check)

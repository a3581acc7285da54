"""Starts and stops a local cluster, and runs commands and Java tools against it."""

import contextlib
import json
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from .options import list_arguments

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]


def run_process(command, **options):
    """Returns the standard output of `command`, and ends the benchmark if it fails."""
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if result.returncode != 0:
        raise SystemExit(result.stderr[-4000:] + result.stdout[:1000])
    return result.stdout


def evaluate_shell(script):
    """Returns the output of `script`, which can call the functions of bin/common.sh."""
    prefix = "root_directory=$PWD && source bin/common.sh && select_java_home"
    return run_process(["bash", "-c", f"{prefix} && {script}"], cwd=ROOT_DIRECTORY).strip()


def create_java_command(class_path, *arguments):
    return [
        evaluate_shell('echo "$JAVA_HOME/bin/java"'),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        *("--class-path", class_path),
        *arguments,
    ]


def fetch_metric(node, name):
    """`node` is an element of the `nodes` of `status`. `name` lacks the prefix sealstore_."""
    with urllib.request.urlopen(node["httpUrl"] + "/metrics") as response:
        prefix = f"sealstore_{name} ".encode()
        return next(float(line.split()[1]) for line in response if line.startswith(prefix))


def read_memory_bytes(pid, field="VmRSS"):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith(field + ":"))


class Cluster(contextlib.ExitStack):
    """A running cluster. Leaving its context kills the processes of start_process."""

    def __init__(self, launcher, config_file):
        super().__init__()
        self.launcher = launcher
        self.config_file = config_file
        self.directory = config_file.parent

    def start_process(self, command, **options):
        defaults = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        process = subprocess.Popen(list(map(str, command)), **(defaults | options))
        self.callback(process.kill)
        return process

    def start_command(self, *arguments, **options):
        command = [self.launcher, *arguments, "--config", self.config_file]
        return self.start_process(command, **options)

    def run_command(self, *arguments):
        return run_process([self.launcher, *arguments, "--config", self.config_file])

    def start_nodes(self, *options):
        """Starts the nodes that do not run, after resizing the cluster by `options`."""
        run_process([self.launcher, "local", "start", "--dir", self.directory, *options])

    def stop_nodes(self):
        run_process([self.launcher, "local", "stop", "--dir", self.directory])

    def fetch_status(self):
        return json.loads(self.run_command("status", "--json"))

    def find_nodes(self, role):
        """For the role `sequencer`, returns only the active one."""
        status = self.fetch_status()
        return [
            node
            for node in status["nodes"]
            if (node["id"] == status["sequencer"] if role == "sequencer" else role in node["roles"])
        ]


@contextlib.contextmanager
def start_cluster(launcher, parent_directory, options):
    with tempfile.TemporaryDirectory(prefix="sealstore-benchmark-", dir=parent_directory) as path:
        cluster = Cluster(launcher, Path(path) / "cluster.toml")
        try:
            with cluster:
                cluster.start_nodes(*list_arguments(options))
                yield cluster
        finally:
            if cluster.config_file.exists():
                cluster.stop_nodes()

"""Runs clusters and tools as separate processes, in the namespaces that `reproduce` has created."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

ALL_ROLES = ["layout", "sequencer", "storage", "reader", "gateway"]
JAVA_OPTIONS = "-XX:ActiveProcessorCount=2 -Xmn96m -Xmx2g -XX:-UseTransparentHugePages"
MAX_CONNECT_COUNT = 3
START_SECONDS = time.monotonic()
DISTRIBUTION_DIRECTORY, WORK_DIRECTORY = Path(sys.argv[1]), Path(sys.argv[2])


class SetupError(Exception):
    """The script could not set up the cluster or reach its trigger."""


def print_step(text):
    print(f"[{time.monotonic() - START_SECONDS:6.1f}] {text}", flush=True)


def wait_until(description, get_result, timeout_seconds=90):
    deadline_seconds = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        if time.monotonic() > deadline_seconds:
            raise SetupError(f"timeout_seconds={timeout_seconds} elapsed before: {description}")
        time.sleep(0.1)
    return result


def create_key(table, partition_key, sort_key=""):
    return {"table": table, "partitionKey": partition_key, "sortKey": sort_key}


def create_environment(java_options=""):
    return os.environ | {
        "SEALSTORE_WARM_UP": "false",
        "SEALSTORE_JAVA_OPTIONS": f"{JAVA_OPTIONS} {java_options}",
    }


def run_command(*arguments, is_checked=True, distribution_directory=DISTRIBUTION_DIRECTORY):
    """Returns the command's JSON result, with the additional field exitCode."""
    command = [distribution_directory / "bin/sealstore", *map(str, arguments), "--json"]
    for _ in range(MAX_CONNECT_COUNT):
        process = subprocess.run(
            command,
            env=create_environment(),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        # On a busy machine, a command's first request can exceed its timeout of 2 s.
        if "no layout server answers" not in process.stdout:
            break
    if not process.stdout or (is_checked and process.returncode != 0):
        raise SetupError(
            f"arguments={arguments} gave exit_code={process.returncode}: {process.stdout} {process.stderr[-800:]}"
        )
    return json.loads(process.stdout) | {"exitCode": process.returncode}


class Cluster:
    """node_roles lists the roles of each node. The first node must be a gateway."""

    def __init__(self, name, base_port, node_roles=(ALL_ROLES,), tolerance=0, java_options=""):
        self.name, self.base_port, self.node_count, self.java_options = (
            name,
            base_port,
            len(node_roles),
            java_options,
        )
        self.distribution_directory, self.node_environment, self.processes = (
            DISTRIBUTION_DIRECTORY,
            {},
            {},
        )
        self.directory = WORK_DIRECTORY / name
        self.directory.mkdir()
        self.config_file = self.directory / "cluster.toml"
        text = f'cluster_id = "{name}"\ntolerance = {tolerance}\nstripes = 1\nshards = 1\n'
        for index, roles in enumerate(node_roles):
            text += (
                f'[[nodes]]\nid = "node-{index}"\naddress = "127.0.0.1:{base_port + 2 * index}"\n'
                f'http_address = "127.0.0.1:{base_port + 2 * index + 1}"\nroles = {json.dumps(roles)}\n'
                f'data_directory = "data/node-{index}"\n'
            )
        self.config_file.write_text(text)

    def start_process(self, name, *arguments, environment=None):
        command = [
            self.distribution_directory / "bin/sealstore",
            *map(str, arguments),
            "--config",
            self.config_file,
        ]
        with open(self.directory / f"{name}.log", "a") as log_file:
            self.processes[name] = subprocess.Popen(
                command,
                env=environment or create_environment(),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )
        return self.processes[name]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def start_nodes(self, *names):
        for name in names or [f"node-{index}" for index in range(self.node_count)]:
            if name not in self.processes:
                environment = create_environment(self.java_options) | self.node_environment
                self.start_process(name, "server", "--node", name, environment=environment)

    def bootstrap_cluster(self, *options):
        self.start_nodes()
        self.run_command("bootstrap", *options)
        if not options:
            self.run_command("status", "--wait", "--timeout", 120)
        return self

    def stop_processes(self, *names, signal_number=signal.SIGKILL):
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def delete_cluster(self):
        self.stop_processes()
        shutil.rmtree(self.directory)

    def run_command(self, *arguments, **options):
        return run_command(
            *arguments,
            "--config",
            self.config_file,
            distribution_directory=self.distribution_directory,
            **options,
        )

    def send_request(self, method, path, body=None, node_index=0):
        """Returns the HTTP status and the body. The status is 0 if the connection has failed."""
        connection = http.client.HTTPConnection(
            "127.0.0.1", self.base_port + 2 * node_index + 1, timeout=70
        )
        try:
            connection.request(method, path, body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, "{}"
        finally:
            connection.close()

    def post_request(self, operation, body):
        status, text = self.send_request("POST", f"/v1/{operation}", json.dumps(body))
        return status, json.loads(text)

    def fetch_metric(self, name, node_index=0):
        lines = self.send_request("GET", "/metrics", node_index=node_index)[1].splitlines()
        return sum(
            float(line.split()[-1])
            for line in lines
            if line.split("{")[0].split(" ")[0] == f"sealstore_{name}"
        )

    def commit_writes(self, body):
        """Repeats the commit until it is acknowledged, and returns its position."""
        return int(
            wait_until(
                f"cluster={self.name} commits",
                lambda: self.post_request("commit", body)[1].get("position"),
            )
        )

    def put_record(self, key, value, **fields):
        return self.commit_writes({"puts": [{"key": key, "value": value} | fields]})


def run_main(run_scenario):
    """run_scenario(is_control) returns a description of the bug, or None."""
    try:
        bug = run_scenario("--control" in sys.argv[3:])
        exit_code, verdict = (11, f"BUG: {bug}") if bug else (10, "OK: the promise holds")
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 12, f"COULD NOT RUN: {error!r}"
    print(verdict, flush=True)
    os._exit(exit_code)

"""Runs unchanged `sealstore server` processes in a private namespace, and injects faults."""

import http.client
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
import traceback
import uuid

SOURCE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
START_TIME = time.monotonic()


def log_message(*parts):
    print("%6.1f" % (time.monotonic() - START_TIME), *parts, flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval_seconds)
    return False


def require_condition(condition, description):
    if not condition:
        raise RuntimeError("precondition failed: " + description)


def create_key(partition_key, sort_key=""):
    return {"table": "test", "partitionKey": partition_key, "sortKey": sort_key}


class Cluster:
    """`nodes` lists (node_id, roles, host_number). Host N has the address 127.0.0.N and is a failure domain."""

    def __init__(
        self, distribution, directory, tolerance, stripe_count, nodes, settings="", cpu_count=2
    ):
        self.launcher = os.path.join(distribution, "bin/sealstore")
        self.directory, self.cpu_count = directory, cpu_count
        self.config_path = directory + "/cluster.toml"
        self.header = 'cluster_id = "%s"\ntolerance = %d\nstripes = %d\nshards = 1\n%s\n' % (
            uuid.uuid4(),
            tolerance,
            stripe_count,
            settings,
        )
        self.nodes = {
            node_id: dict(
                roles=roles,
                host="127.0.0.%d" % host_number,
                port=7400 + 2 * index,
                group_id=20000 + index,
            )
            for index, (node_id, roles, host_number) in enumerate(nodes)
        }
        self.processes, self.library_path = {}, None
        self.write_config()
        for node_id in self.nodes:
            os.makedirs(self.get_data_directory(node_id))

    def write_config(self, path=None, omitted_ids=(), ports_by_node=None):
        with open(path or self.config_path, "w") as output:
            output.write(self.header)
            for node_id, node in self.nodes.items():
                if node_id not in omitted_ids:
                    output.write(
                        '\n[[nodes]]\nid = "%s"\naddress = "%s:%d"\nhttp_address = "%s:%d"\nroles = %s\n'
                        'data_directory = "%s"\nfailure_domain = "%s"\n'
                        % (
                            node_id,
                            node["host"],
                            (ports_by_node or {}).get(node_id, node["port"]),
                            node["host"],
                            node["port"] + 1,
                            json.dumps(node["roles"]),
                            self.get_data_directory(node_id),
                            node["host"],
                        )
                    )

    def get_data_directory(self, node_id):
        return "%s/data/%s" % (self.directory, node_id)

    def list_node_ids(self, role):
        return [node_id for node_id, node in self.nodes.items() if role in node["roles"]]

    def enable_disk_faults(self):
        self.library_path = self.directory + "/disk_faults.so"
        subprocess.run(
            [
                "gcc",
                "-O2",
                "-shared",
                "-fPIC",
                "-o",
                self.library_path,
                SOURCE_DIRECTORY + "/disk_faults.c",
            ],
            check=True,
        )
        for node_id in self.nodes:
            self.set_disk_fault(node_id)

    def set_disk_fault(
        self,
        node_id,
        sync_delay_millis=0,
        sync_errno=0,
        write_errno=0,
        read_errno=0,
        write_megabytes_per_second=0,
        path_filter="/data/",
    ):
        descriptor = os.open("%s/%s.fault" % (self.directory, node_id), os.O_WRONLY | os.O_CREAT)
        os.write(
            descriptor,
            struct.pack(
                "5i240s",
                sync_delay_millis,
                sync_errno,
                write_errno,
                read_errno,
                write_megabytes_per_second,
                path_filter.encode(),
            ),
        )
        os.close(descriptor)

    def start_nodes(self, *node_ids, config_path=None):
        for node_id in node_ids:
            environment = dict(
                os.environ,
                SEALSTORE_WARM_UP="false",
                SEALSTORE_JAVA_OPTIONS=(
                    "-XX:ActiveProcessorCount=%d -XX:TieredStopAtLevel=1 -Xmn48m -Xms96m -Xmx2g"
                    % self.cpu_count
                ),
            )
            if self.library_path:
                environment.update(
                    LD_PRELOAD=self.library_path,
                    DISK_FAULT_FILE="%s/%s.fault" % (self.directory, node_id),
                )
            with open("%s/%s.log" % (self.directory, node_id), "a") as output:
                self.processes[node_id] = subprocess.Popen(
                    [
                        self.launcher,
                        "server",
                        "--config",
                        config_path or self.config_path,
                        "--node",
                        node_id,
                    ],
                    env=environment,
                    stdout=output,
                    stderr=output,
                    group=self.nodes[node_id]["group_id"],
                )

    def signal_nodes(self, signal_number, *node_ids):
        for node_id in node_ids:
            self.processes[node_id].send_signal(signal_number)

    def stop_nodes(self, *node_ids, signal_number=signal.SIGTERM):
        self.signal_nodes(signal_number, *node_ids)
        for node_id in node_ids:
            self.processes[node_id].wait(60)

    def kill_nodes(self, *node_ids):
        self.stop_nodes(*node_ids, signal_number=signal.SIGKILL)

    def read_node_log(self, node_id):
        with open("%s/%s.log" % (self.directory, node_id)) as source:
            return source.read()

    def run_command(self, command, *arguments, timeout_seconds=150):
        return subprocess.run(
            [self.launcher, *command.split(), "--config", self.config_path, *arguments],
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )

    def bootstrap_cluster(self):
        self.start_nodes(*[node_id for node_id in self.nodes if node_id not in self.processes])
        result = self.run_command("bootstrap")
        require_condition(result.returncode == 0, "bootstrap: " + result.stderr)
        require_condition(self.wait_until_replicated(90), "the new cluster is fully replicated")

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def describe_status(self):
        status = self.get_status()
        return {
            name: status.get(name)
            for name in (
                "epoch",
                "sequencer",
                "healthy",
                "available",
                "fullyReplicated",
                "problems",
            )
        }

    def send_request(self, node_id, path, body=None, timeout_seconds=15):
        """Returns (status_code, text). status_code is 0 after a connection error."""
        node = self.nodes[node_id]
        connection = http.client.HTTPConnection(
            node["host"], node["port"] + 1, timeout=timeout_seconds
        )
        try:
            connection.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Content-Type": "application/json"},
            )
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"error": repr(error), "outcome": "unknown"})
        finally:
            connection.close()

    def call_api(self, operation, body, gateway_id=None, timeout_millis=5000):
        status_code, text = self.send_request(
            gateway_id or self.list_node_ids("gateway")[0],
            "/v1/" + operation,
            dict(body, options={"timeoutMillis": timeout_millis}),
            timeout_millis / 1000 + 3,
        )
        return status_code, json.loads(text)

    def put_record(self, name, value="value"):
        return (
            self.call_api("commit", {"puts": [{"key": create_key(name), "value": value}]})[0] == 200
        )

    def get_metrics(self, node_id):
        status_code, text = self.send_request(node_id, "/metrics", timeout_seconds=3)
        return {
            line.split()[0].split("{")[0].removeprefix("sealstore_"): float(line.split()[-1])
            for line in text.splitlines()
            if status_code == 200 and line.startswith("sealstore_")
        }

    def is_replicated(self):
        """Returns whether every running layout server reports an available, fully replicated cluster."""
        samples = [
            self.get_metrics(node_id)
            for node_id in self.list_node_ids("layout")
            if node_id in self.processes and self.processes[node_id].poll() is None
        ]
        return bool(samples) and all(
            sample.get("cluster_available") == 1 and sample.get("cluster_fully_replicated") == 1
            for sample in samples
        )

    def wait_until_replicated(self, timeout_seconds):
        return wait_until(self.is_replicated, timeout_seconds)

    def cut_link(self, first_id, second_id):
        """Drops the packets of both nodes' connections to each other. The group id identifies the sender."""
        rules = "add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n"
        for source_id, target_id in ((first_id, second_id), (second_id, first_id)):
            rules += "add rule ip faults output meta skgid %d tcp dport %d drop\n" % (
                self.nodes[source_id]["group_id"],
                self.nodes[target_id]["port"],
            )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def restore_links(self):
        subprocess.run(["nft", "delete", "table", "ip", "faults"], capture_output=True)


class BackgroundLoad:
    """Commits one new record per interval, and keeps the names of the acknowledged ones."""

    def __init__(self, cluster, interval_seconds=0.02):
        self.acknowledged_names, self.stop_event = [], threading.Event()
        self.thread = threading.Thread(
            target=self.commit_records, args=(cluster, interval_seconds), daemon=True
        )
        self.thread.start()

    def commit_records(self, cluster, interval_seconds):
        while not self.stop_event.wait(interval_seconds):
            name = uuid.uuid4().hex
            if cluster.put_record(name):
                self.acknowledged_names.append(name)

    def stop_load(self):
        self.stop_event.set()
        self.thread.join()


def run_scenario(scenario):
    """Calls scenario(distribution, directory, is_control), which returns (has_bug, description)."""
    if len(sys.argv) < 2 or not os.path.exists(sys.argv[1] + "/bin/sealstore"):
        print("COULD NOT RUN: usage: %s DISTRIBUTION_DIRECTORY [--control]" % sys.argv[0])
        sys.exit(2)
    if "SCENARIO_DIRECTORY" not in os.environ:
        directory = subprocess.check_output(["mktemp", "-d"], text=True).strip()
        try:
            exit_code = subprocess.run(
                [
                    "unshare",
                    "--net",
                    "--mount",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env=dict(os.environ, SCENARIO_DIRECTORY=directory),
            ).returncode
        finally:
            if os.environ.get("LOG_DIRECTORY"):
                shutil.copytree(
                    directory,
                    os.environ["LOG_DIRECTORY"],
                    dirs_exist_ok=True,
                    ignore=shutil.ignore_patterns("data", "*.image", "*.copy"),
                )
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(exit_code, 2))
    try:
        require_condition(os.getpid() == 1, "the scenario runs in its own namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, description = scenario(
            os.path.abspath(sys.argv[1]), os.environ["SCENARIO_DIRECTORY"], "--control" in sys.argv
        )
        print(("BUG: " if has_bug else "OK: ") + description, flush=True)
        os._exit(11 if has_bug else 10)
    except Exception as error:
        traceback.print_exc()
        print("COULD NOT RUN: %s" % error, flush=True)
        os._exit(2)

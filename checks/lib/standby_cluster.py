"""Cluster control, an HTTP workload with an exact model, and a state checker. Standard library only."""

import base64
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

START_SECONDS = time.monotonic()
ENVIRONMENT = dict(
    os.environ,
    SEALSTORE_WARM_UP="false",
    SEALSTORE_JAVA_OPTIONS="-XX:ActiveProcessorCount=2 -Xmn96m -Xmx2g -XX:-UseTransparentHugePages -XX:TieredStopAtLevel=1",
)


class SetupError(Exception):
    """The scenario could not reach the state that it tests."""


def print_line(*values):
    print(f"[{time.monotonic() - START_SECONDS:6.1f}]", *values, flush=True)


def run_scenario(scenario):
    """Calls scenario(distribution, work_directory, is_control) in new namespaces. It returns (exit_code, message)."""
    if len(sys.argv) < 2:
        print("usage: DISTRIBUTION_DIRECTORY [--control]")
        sys.exit(2)
    if "SCENARIO_DIRECTORY" not in os.environ:
        work_directory = tempfile.mkdtemp(prefix="sealstore-backup-")
        try:
            exit_code = subprocess.call(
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
                env=dict(os.environ, SCENARIO_DIRECTORY=work_directory),
            )
        finally:
            if "KEEP_DIRECTORY" in os.environ:
                print("work_directory=" + work_directory)
            else:
                shutil.rmtree(work_directory, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(exit_code, 2))
    try:
        subprocess.check_call(["ip", "link", "set", "lo", "up"])
        exit_code, message = scenario(
            Path(sys.argv[1]).resolve(),
            Path(os.environ["SCENARIO_DIRECTORY"]),
            "--control" in sys.argv,
        )
    except Exception as error:
        traceback.print_exc()
        exit_code, message = 2, f"{type(error).__name__}: {error}"
    print(["PASS", "BUG", "COULD NOT RUN"][exit_code] + ": " + message, flush=True)
    os._exit(10 + exit_code)


def wait_until(condition, description, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise SetupError(f"timeout_seconds={timeout_seconds} elapsed waiting for {description}")
        time.sleep(0.05)
    return result


def run_tool(distribution, *arguments, check=True, timeout_seconds=200):
    """Returns the JSON result of a command, with exitCode and stderr added."""
    process = subprocess.run(
        [distribution / "bin/sealstore", *map(str, arguments), "--json"],
        env=ENVIRONMENT,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout_seconds,
    )
    if check and process.returncode != 0:
        raise SetupError(
            f"{arguments[0]} has exit_code={process.returncode}: {process.stdout[-600:]} {process.stderr[-1500:]}"
        )
    try:
        result = json.loads(process.stdout)
    except ValueError:
        result = {"stdout": process.stdout}
    return dict(
        result,
        exitCode=process.returncode,
        stderr=process.stderr[-600:] if process.returncode else "",
    )


class Cluster:
    """Three nodes with the layout, sequencer and storage roles, plus readers and gateways, each a process."""

    def __init__(
        self,
        distribution,
        directory,
        base_port=7400,
        tolerance=1,
        shard_count=1,
        replica_count=2,
        gateway_count=2,
        bind_interval_micros=2000,
        cluster_id=None,
        is_single_node=False,
    ):
        self.distribution, self.directory, self.next_port = distribution, directory, base_port
        self.tolerance, self.shard_count, self.stripe_count = (
            0 if is_single_node else tolerance,
            shard_count,
            1,
        )
        self.bind_interval_micros, self.cluster_id = (
            bind_interval_micros,
            cluster_id or directory.name,
        )
        self.config_file, self.nodes, self.processes = directory / "cluster.toml", {}, {}
        directory.mkdir(parents=True, exist_ok=True)
        if is_single_node:
            self.add_node("node-1", ["layout", "sequencer", "storage", "reader", "gateway"])
            for shard in range(1, shard_count):
                self.add_node(f"reader-{shard}-0", ["reader"], shard)
        else:
            for index in range(2 * tolerance + 1):
                self.add_node(f"log-{index}", ["layout", "sequencer", "storage"])
            for shard in range(shard_count):
                for index in range(replica_count):
                    self.add_node(f"reader-{shard}-{index}", ["reader"], shard)
            for index in range(gateway_count):
                self.add_node(f"gateway-{index}", ["gateway"])
        self.write_config()

    def add_node(self, node_id, roles, shard=0):
        self.nodes[node_id] = {"roles": roles, "shard": shard, "port": self.next_port}
        self.next_port += 2

    def write_config(self):
        text = f'cluster_id = "{self.cluster_id}"\ntolerance = {self.tolerance}\nstripes = {self.stripe_count}\nshards = {self.shard_count}\n'
        if self.bind_interval_micros is not None:
            text += f"bind_interval_micros = {self.bind_interval_micros}\n"
        for node_id, node in self.nodes.items():
            text += (
                f'\n[[nodes]]\nid = "{node_id}"\naddress = "127.0.0.1:{node["port"]}"\n'
                f'http_address = "127.0.0.1:{node["port"] + 1}"\nroles = {json.dumps(node["roles"])}\n'
                f'data_directory = "data/{node_id}"\n'
            )
            if "reader" in node["roles"]:
                text += f"shard = {node['shard']}\n"
        temporary_file = self.directory / "cluster.tmp"
        temporary_file.write_text(text)
        temporary_file.rename(self.config_file)

    def start_process(self, log_name, *arguments):
        with open(self.directory / f"{log_name}.log", "a") as log_file:
            return subprocess.Popen(
                [
                    self.distribution / "bin/sealstore",
                    *map(str, arguments),
                    "--config",
                    self.config_file,
                ],
                env=ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def read_log(self, log_name):
        return (self.directory / f"{log_name}.log").read_text()

    def start_node(self, node_id):
        self.processes[node_id] = self.start_process(node_id, "server", "--node", node_id)

    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        process = self.processes.pop(node_id)
        process.send_signal(signal_number)
        process.wait()

    def start_nodes(self, should_bootstrap=True):
        for node_id in self.nodes:
            if node_id not in self.processes:
                self.start_node(node_id)
        if should_bootstrap:
            self.run_tool("bootstrap")
        self.run_tool("status", "--wait", "--timeout", 120)
        return self

    def stop_nodes(self, signal_number=signal.SIGKILL):
        processes, self.processes = self.processes, {}
        for process in processes.values():
            process.send_signal(signal_number)
        for process in processes.values():
            process.wait()

    def delete_cluster(self):
        self.stop_nodes()
        shutil.rmtree(self.directory)

    def start_supervisor(self):
        """Starts each node again that exits with code 75, as `sealstore restart` requires."""

        def supervise_nodes():
            while True:
                for node_id, process in list(self.processes.items()):
                    if process.poll() == 75:
                        self.start_node(node_id)
                time.sleep(0.1)

        threading.Thread(target=supervise_nodes, daemon=True).start()

    def run_tool(self, *arguments, **options):
        return run_tool(self.distribution, *arguments, "--config", self.config_file, **options)

    def post_json(self, path, body, connections=None):
        """Returns (status, response) from a random gateway. The status is 0 if the connection failed."""
        port = random.choice(
            [node["port"] + 1 for node in list(self.nodes.values()) if "gateway" in node["roles"]]
        )
        connections = {} if connections is None else connections
        connection = connections.setdefault(
            port, http.client.HTTPConnection("127.0.0.1", port, timeout=15)
        )
        try:
            connection.request(
                "POST",
                "/v1/" + path,
                json.dumps(body).encode(),
                {"Content-Type": "application/json"},
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            connections.pop(port).close()
            return 0, {}

    def put_value(self, table, partition_key, value):
        """Returns the position of the acknowledged commit."""
        body = {"puts": [{"key": {"table": table, "partitionKey": partition_key}, "value": value}]}
        return int(
            wait_until(lambda: self.post_json("commit", body)[1].get("position"), "a commit")
        )

    def export_table(self, table, *options):
        """Returns (position, state); state maps a key to (value digest, expiry time) or to a counter's value."""
        output_file = self.directory / f"export-{random.getrandbits(48)}.jsonl"
        result = self.run_tool("export", table, "--to", output_file, "--allow-empty", *options)
        state = {}
        with open(output_file, "rb") as lines:
            for line in lines:
                row = json.loads(line)
                key = (
                    "counter" if "counter" in row else "record",
                    decode_field(row, "partitionKey"),
                    decode_field(row, "sortKey"),
                )
                if key in state:
                    raise AssertionError(f"the export repeats key={key}")
                state[key] = (
                    int(row["counter"])
                    if "counter" in row
                    else (
                        compute_digest(decode_field(row, "value")),
                        int(row.get("expiryTimeMillis", 0)),
                    )
                )
        output_file.unlink()
        return int(result["position"]), state

    def list_logged_errors(self):
        return [
            f"{path.name}: {line[:260]}"
            for path in sorted(self.directory.glob("*.log"))
            for line in path.read_text(errors="replace").splitlines()
            if " ERROR " in line or "Exception" in line
        ]


def decode_field(row, name):
    return (
        base64.b64decode(row[name + "Base64"])
        if name + "Base64" in row
        else row.get(name, "").encode()
    )


def compute_digest(value):
    return hashlib.md5(value).digest()[:8]


def encode_bytes(value):
    return {"base64": base64.b64encode(value).decode()}


class Workload:
    """Commits to table "data" with idempotency keys, and retries each commit until its outcome is known."""

    def __init__(
        self, cluster, thread_count=6, large_share=0.002, has_expiry=True, delay_seconds=0.01
    ):
        self.cluster, self.thread_count, self.large_share = cluster, thread_count, large_share
        self.has_expiry, self.delay_seconds = has_expiry, delay_seconds
        self.commits, self.violations, self.threads, self.is_running = [], [], [], False

    def start_threads(self):
        self.is_running = True
        self.threads = [
            threading.Thread(target=self.run_commits, daemon=True) for _ in range(self.thread_count)
        ]
        for thread in self.threads:
            thread.start()
        return self

    def stop_threads(self):
        self.is_running = False
        for thread in self.threads:
            thread.join(90)
            if thread.is_alive():
                raise SetupError("a commit has no outcome after timeout_seconds=90")

    @staticmethod
    def create_key(index):
        generator = random.Random(index)
        partition_key = [
            b"p%d" % (index % 97),
            b"\xff\x00%d" % (index % 31),
            b"",
            "é€😀%d".encode() % (index % 7),
            b"k" * 1020 + b"%d" % (index % 5),
            b"u%d" % index,
        ][generator.choice([0, 0, 0, 1, 1, 2, 3, 4, 5, 5, 5])]
        return partition_key, generator.choice(
            [
                b"",
                b"s%d" % index,
                b"s%d" % index,
                generator.randbytes(9),
                b"\x00" * (index % 4),
                generator.randbytes(1024 if index % 20 == 0 else 2),
            ]
        )

    def create_commit(self):
        def encode_key(key):
            return {
                "table": "data",
                "partitionKey": encode_bytes(key[0]),
                "sortKey": encode_bytes(key[1]),
            }

        body, effects = (
            {
                "puts": [],
                "deletes": [],
                "additions": [],
                "idempotencyKey": "%032x" % random.getrandbits(128),
            },
            [],
        )
        is_large = random.random() < self.large_share
        for key in {
            self.create_key(random.randrange(30 if is_large else 5000))
            for _ in range(random.randint(2, 6))
        }:
            if random.random() < 0.2:
                body["deletes"].append(encode_key(key))
                effects.append((("record", *key), None))
                continue
            value = random.randbytes(
                random.choice([300_000, 600_000, 1 << 20])
                if is_large
                else random.choice([0, 1, 8, 100, 900])
            )
            put, expiry_millis = {"key": encode_key(key), "value": encode_bytes(value)}, 0
            if self.has_expiry and random.random() < 0.3:
                expiry_millis = random.choice([int(time.time() * 1000) + 86_400_000, (1 << 63) - 1])
                put["expiryTimeMillis"] = str(expiry_millis)
            body["puts"].append(put)
            effects.append((("record", *key), (compute_digest(value), expiry_millis)))
        for key in {self.create_key(random.randrange(500)) for _ in range(random.randint(0, 2))}:
            delta = random.choice([-2, -1, 1, 2])
            body["additions"].append({"key": encode_key(key), "delta": delta, "minimum": -3})
            effects.append((("counter", *key), delta))
        if self.has_expiry:
            body["storedResult"] = body["idempotencyKey"]
            body["puts"].append(
                {
                    "key": {"table": "hold", "partitionKey": str(random.randrange(5000))},
                    "value": "h",
                    "timeToLiveMillis": random.randint(1, 3000),
                }
            )
        return body, effects, is_large

    def run_commits(self):
        connections = {}
        while self.is_running:
            body, effects, is_large = self.create_commit()
            start_seconds = time.time()
            while (reply := self.cluster.post_json("commit", body, connections))[0] not in (
                200,
                400,
                409,
                422,
            ):
                time.sleep(0.1)
            if reply[0] == 200:
                self.commits.append(
                    {
                        "position": int(reply[1]["position"]),
                        "effects": effects,
                        "start_seconds": start_seconds,
                        "end_seconds": time.time(),
                        "body": None if is_large else body,
                    }
                )
            elif reply[0] != 409:
                self.violations.append(reply)
            time.sleep(self.delay_seconds)

    def compute_state(self, position):
        state = {}
        for commit in sorted(
            (commit for commit in self.commits if commit["position"] <= position),
            key=lambda commit: commit["position"],
        ):
            for key, effect in commit["effects"]:
                value = (state.get(key, 0) + effect or None) if key[0] == "counter" else effect
                if value is None:
                    state.pop(key, None)
                else:
                    state[key] = value
        return state

    def check_state(self, description, position, actual):
        expected = self.compute_state(position)
        differing_keys = [
            key for key in expected.keys() | actual.keys() if expected.get(key) != actual.get(key)
        ]
        print_line(
            f"{description}: position={position} key_count={len(expected)} differing_count={len(differing_keys)}"
        )
        if differing_keys:
            self.violations.append(
                (
                    description,
                    position,
                    [
                        (str(key)[:80], expected.get(key), actual.get(key))
                        for key in differing_keys[:3]
                    ],
                )
            )

    def check_duplicates(self, cluster, position):
        """Repeats commits through position, of which each must be a duplicate."""
        commits = sorted(
            (
                commit
                for commit in self.commits
                if commit["position"] <= position and commit["body"]
            ),
            key=lambda commit: commit["position"],
        )
        for commit in commits[-10:] + random.sample(commits, min(40, len(commits))):
            status, response = cluster.post_json("commit", commit["body"])
            if (
                status != 200
                or not response["duplicate"]
                or response.get("storedResult") != commit["body"].get("storedResult")
            ):
                self.violations.append(("idempotency key", commit["position"], status, response))


def inject_faults(cluster, stop_event, interval_seconds=3):
    """Kills, stops or pauses one node at a time until stop_event is set."""
    while not stop_event.wait(random.uniform(0.2, interval_seconds)):
        node_id, kind = (
            random.choice(list(cluster.processes)),
            random.choice(["kill", "kill", "pause", "stop"]),
        )
        print_line("fault", kind, node_id)
        if kind == "pause":
            cluster.processes[node_id].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.5, 5))
            cluster.processes[node_id].send_signal(signal.SIGCONT)
        else:
            cluster.stop_node(node_id, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            time.sleep(random.uniform(0, 2))
            cluster.start_node(node_id)
        result = cluster.run_tool("status", "--wait", "--timeout", 60, check=False)
        if result["exitCode"]:
            print_line("status --wait failed:", result)

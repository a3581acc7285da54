"""Runs unchanged `sealstore server` processes in private namespaces, with one libfaketime offset per node."""

import glob
import http.client
import json
import os
import shutil
import subprocess
import sys
import time
import traceback

START_TIME = time.monotonic()


class SetupError(Exception):
    pass


def log_message(*parts):
    print("%6.2f" % (time.monotonic() - START_TIME), *parts, flush=True)


def require_condition(condition, description):
    if not condition:
        raise SetupError(description)


def wait_until(predicate, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(0.2)
    return False


def create_key(partition_key, sort_key=""):
    return {"table": "test", "partitionKey": partition_key, "sortKey": sort_key}


class Cluster:
    """`roles_by_node` maps each node id to its roles. Each node has its own address and group id."""

    def __init__(
        self,
        distribution,
        directory,
        roles_by_node,
        tolerance=1,
        stripe_count=1,
        shard_count=1,
        fields_by_node=None,
    ):
        self.launcher = distribution + "/bin/sealstore"
        self.directory, self.config_path = directory, directory + "/cluster.toml"
        self.roles_by_node, self.processes = roles_by_node, {}
        self.indexes = {node_id: index + 1 for index, node_id in enumerate(roles_by_node)}
        text = 'cluster_id = "test"\ntolerance = %d\nstripes = %d\nshards = %d\n' % (
            tolerance,
            stripe_count,
            shard_count,
        )
        for node_id, roles in roles_by_node.items():
            host = self.get_host(node_id)
            text += (
                '[[nodes]]\nid = "%s"\naddress = "%s:7400"\nhttp_address = "%s:7401"\nroles = %s\ndata_directory = "%s"\n%s\n'
                % (
                    node_id,
                    host,
                    host,
                    json.dumps(roles),
                    node_id,
                    (fields_by_node or {}).get(node_id, ""),
                )
            )
            self.write_offset(node_id, 0)
        with open(self.config_path, "w") as output:
            output.write(text)

    def get_host(self, node_id):
        return "127.0.0.%d" % (10 + self.indexes[node_id])

    def write_offset(self, node_id, offset_seconds):
        path = "/dev/shm/%s.offset" % node_id
        with open(path + ".new", "w") as output:
            output.write("%+f\n" % offset_seconds)
        os.rename(path + ".new", path)

    def set_clock_offset(self, node_id, offset_seconds):
        self.write_offset(node_id, offset_seconds)
        log_message("node=%s clock_offset_seconds=%s" % (node_id, offset_seconds))

    def start_node(self, node_id):
        environment = dict(
            os.environ,
            SEALSTORE_WARM_UP="false",
            SEALSTORE_JAVA_OPTIONS="-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmn48m -Xms96m -Xmx900m",
        )
        if "storage" in self.roles_by_node[node_id] or "gateway" in self.roles_by_node[node_id]:
            libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
            require_condition(libraries, "libfaketime is not installed")
            environment.update(
                LD_PRELOAD=libraries[0],
                FAKETIME_TIMESTAMP_FILE="/dev/shm/%s.offset" % node_id,
                FAKETIME_NO_CACHE="1",
                FAKETIME_DONT_FAKE_MONOTONIC="1",
                FAKETIME_FORCE_MONOTONIC_FIX="0",
                NO_FAKE_STAT="1",
            )
        with open("%s/%s.log" % (self.directory, node_id), "a") as output:
            self.processes[node_id] = subprocess.Popen(
                [self.launcher, "server", "--config", self.config_path, "--node", node_id],
                env=environment,
                stdout=output,
                stderr=output,
                group=20000 + self.indexes[node_id],
            )

    def signal_node(self, node_id, signal_number):
        self.processes[node_id].send_signal(signal_number)

    def kill_node(self, node_id):
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def run_command(self, *arguments):
        return subprocess.run(
            [self.launcher, *arguments, "--config", self.config_path],
            capture_output=True,
            text=True,
            timeout=150,
        )

    def start_cluster(self):
        for node_id in self.roles_by_node:
            self.start_node(node_id)
        result = self.run_command("bootstrap")
        require_condition(result.returncode == 0, "bootstrap failed: " + result.stderr)
        result = self.run_command("status", "--wait", "--timeout", "90")
        require_condition(
            result.returncode == 0, "status --wait failed: " + result.stdout + result.stderr
        )
        for node_id, roles in self.roles_by_node.items():
            if "gateway" in roles:
                require_condition(
                    wait_until(lambda: self.put_record(node_id, "first")[0] == 200, 30),
                    "no commit at gateway=" + node_id,
                )

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout)

    def send_request(self, node_id, path, body=None, timeout_seconds=15):
        """Returns (status_code, text). status_code is 0 after a connection error."""
        connection = http.client.HTTPConnection(
            self.get_host(node_id), 7401, timeout=timeout_seconds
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

    def call_api(self, gateway_id, operation, body, timeout_seconds=15):
        status_code, text = self.send_request(gateway_id, "/v1/" + operation, body, timeout_seconds)
        return status_code, json.loads(text)

    def put_record(self, gateway_id, name, **fields):
        return self.call_api(
            gateway_id, "commit", {"puts": [dict(key=create_key(name), value="value", **fields)]}
        )

    def read_record(self, gateway_id, name):
        status_code, reply = self.call_api(gateway_id, "read", {"keys": [create_key(name)]})
        require_condition(status_code == 200, "the read of name=%s got reply=%s" % (name, reply))
        return reply["records"][0]

    def cut_links(self, node_pairs):
        """Drops the packets of each pair's connections. The group id identifies the sender."""
        rules = "add table ip faults\nadd chain ip faults output { type filter hook output priority 0; }\n"
        for pair in node_pairs:
            for source_id, target_id in (pair, pair[::-1]):
                rules += (
                    "add rule ip faults output meta skgid %d ip daddr %s tcp dport 7400 drop\n"
                    % (20000 + self.indexes[source_id], self.get_host(target_id))
                )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        log_message("cut links:", node_pairs)

    def restore_links(self):
        subprocess.run(["nft", "delete", "table", "ip", "faults"], capture_output=True)
        log_message("restored all links")


def run_scenario(run_test):
    """`run_test(distribution, directory, is_control)` returns (has_bug, description)."""
    if len(sys.argv) < 2:
        print("Usage: reproduce DISTRIBUTION_DIRECTORY [--control]")
        sys.exit(2)
    if "TEST_DIRECTORY" not in os.environ:
        directory = subprocess.check_output(["mktemp", "-d"], text=True).strip()
        try:
            exit_code = subprocess.call(
                [
                    "unshare",
                    "--net",
                    "--pid",
                    "--ipc",
                    "--fork",
                    "--kill-child",
                    "--mount-proc",
                    sys.executable,
                    "-B",
                    *sys.argv,
                ],
                env=dict(os.environ, TEST_DIRECTORY=directory),
            )
        finally:
            shutil.rmtree(directory, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(exit_code, 2))
    try:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        has_bug, description = run_test(
            os.path.abspath(sys.argv[1]), os.environ["TEST_DIRECTORY"], "--control" in sys.argv
        )
    except Exception as error:
        traceback.print_exc()
        print("SETUP FAILED: %r" % error, flush=True)
        os._exit(2)
    print(("BUG: " if has_bug else "OK: ") + description, flush=True)
    os._exit(11 if has_bug else 10)

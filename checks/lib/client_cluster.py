"""Starts local clusters from a distribution, and runs commands and HTTP requests against them."""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import traceback
import urllib.parse

JAVA_CLIENT_DIRECTORY = os.path.join(
    os.path.dirname(os.path.abspath(__file__)), "../src/test/java/io/sealstore/checks/clients"
)


class SetupError(Exception):
    """The script could not reach its trigger."""


def isolate_process():
    """Restarts the script in new network, PID and mount namespaces."""
    if os.environ.get("REPRODUCE_ISOLATED") != "1":
        os.environ["REPRODUCE_ISOLATED"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                "sh",
                "-c",
                '"$@"; exit $?',
                "sh",
                sys.executable,
                "-B",
                *sys.argv,
            ],
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def wait_until(predicate, timeout_seconds, description):
    end_time = time.monotonic() + timeout_seconds
    while time.monotonic() < end_time:
        result = predicate()
        if result:
            return result
        time.sleep(0.2)
    raise SetupError(f"timeout_seconds={timeout_seconds} passed before: {description}")


def create_key(table, partition_key, sort_key=""):
    return {"table": table, "partitionKey": partition_key, "sortKey": sort_key}


class Cluster:
    def __init__(self, distribution, directory, *options, java_options="-Xmx512m"):
        self.launcher = os.path.join(distribution, "bin", "sealstore")
        self.directory = directory
        self.config = os.path.join(directory, "cluster.toml")
        self.credentials = os.path.join(directory, "credentials")
        self.options = [str(option) for option in options]
        self.environment = dict(os.environ, SEALSTORE_JAVA_OPTIONS=java_options)
        self.urls = []

    def run_launcher(self, *arguments, check=True, timeout_seconds=180, input_text=None):
        result = subprocess.run(
            [self.launcher, *map(str, arguments)],
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
            input=input_text,
        )
        if check and result.returncode != 0:
            raise SetupError(
                f"arguments={arguments} exit_code={result.returncode}: {result.stdout}{result.stderr}"
            )
        return result

    def run_command(self, *arguments, **options):
        return self.run_launcher(*arguments, "--config", self.config, **options)

    def fetch_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, "--json", **options).stdout)

    def start_nodes(self, *options):
        self.run_launcher("local", "start", "--dir", self.directory, *(options or self.options))
        self.nodes = self.fetch_json("status")["nodes"]
        self.urls = [node["httpUrl"] for node in self.nodes if "gateway" in node["roles"]]
        return self

    def stop_nodes(self):
        self.run_launcher("local", "stop", "--dir", self.directory, check=False)

    def signal_node(self, node_id, signal_number):
        with open(os.path.join(self.directory, "pids", node_id + ".pid")) as pid_file:
            os.kill(int(pid_file.read().split()[0]), signal_number)

    def open_connection(self, identity="read-write", gateway_index=0, timeout_seconds=70, url=None):
        address = urllib.parse.urlsplit(url or self.urls[gateway_index])
        if address.scheme == "http":
            return http.client.HTTPConnection(
                address.hostname, address.port, timeout=timeout_seconds
            )
        context = ssl.create_default_context(cafile=os.path.join(self.credentials, "ca.crt"))
        context.load_cert_chain(os.path.join(self.credentials, identity + ".pem"))
        return http.client.HTTPSConnection(
            address.hostname, address.port, timeout=timeout_seconds, context=context
        )

    def post_request(self, operation, body, **options):
        """Returns the HTTP status and the parsed body."""
        connection = self.open_connection(**options)
        try:
            connection.request(
                "POST", "/v1/" + operation, json.dumps(body), {"Content-Type": "application/json"}
            )
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        finally:
            connection.close()

    def post_checked(self, operation, body, **options):
        status, reply = self.post_request(operation, body, **options)
        if status != 200:
            raise SetupError(f"operation={operation} status={status} reply={reply}")
        return reply

    def put_record(self, table, partition_key, value, sort_key="", **options):
        puts = [{"key": create_key(table, partition_key, sort_key), "value": value}]
        return self.post_checked("commit", {"puts": puts}, **options)


def run_scenario(scenario):
    """Calls scenario(distribution, directory, is_control), which returns (has_bug, verdict), and exits."""
    isolate_process()
    directory = subprocess.check_output(["mktemp", "-d"], text=True).strip()
    try:
        has_bug, verdict = scenario(
            os.path.abspath(sys.argv[1]), directory, "--control" in sys.argv[2:]
        )
        exit_code, verdict = (1, "BUG: " + verdict) if has_bug else (0, "OK: " + verdict)
    except Exception as error:
        traceback.print_exc()
        exit_code, verdict = 2, f"SETUP FAILED: {error!r}"[:500]
    # The PID namespace contains only the processes of this script.
    for name in os.listdir("/proc"):
        if name.isdigit() and int(name) not in (1, os.getpid()):
            try:
                os.kill(int(name), signal.SIGKILL)
            except ProcessLookupError:
                pass
    time.sleep(0.5)
    shutil.rmtree(directory, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(exit_code)

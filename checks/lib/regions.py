"""Clusters in network namespaces of their own. The scenario's namespace routes between them."""

import http.client
import json
import os
import random
import subprocess
from pathlib import Path

from standby_cluster import ENVIRONMENT, Cluster, wait_until


def run_shell(command):
    subprocess.check_call(command, shell=True)


def set_link(is_up):
    """The scenario and its commands still reach both clusters while the link is down."""
    Path("/proc/sys/net/ipv4/ip_forward").write_text(str(int(is_up)))


class Region(Cluster):
    def __init__(self, distribution, directory, subnet, roles_by_node, tolerance=0):
        self.host, self.namespace = (
            f"10.{subnet}.0.2",
            subprocess.Popen(["unshare", "--net", "sleep", "3600"]),
        )
        wait_until(
            lambda: (
                os.readlink(f"/proc/{self.namespace.pid}/ns/net")
                != os.readlink("/proc/self/ns/net")
            ),
            "a namespace",
        )
        self.prefix = ["nsenter", f"--net=/proc/{self.namespace.pid}/ns/net"]
        run_shell(
            f"ip link add v{subnet} type veth peer name eth0 netns {self.namespace.pid} && "
            f"ip addr add 10.{subnet}.0.1/24 dev v{subnet} && ip link set v{subnet} up && {' '.join(self.prefix)} sh -c "
            f"'ip link set lo up; ip addr add {self.host}/24 dev eth0; ip link set eth0 up; ip route add default via 10.{subnet}.0.1'"
        )
        set_link(True)
        super().__init__(distribution, directory, is_single_node=True, bind_interval_micros=None)
        self.nodes, self.tolerance = {}, tolerance
        for node_id, roles in roles_by_node.items():
            self.add_node(node_id, roles.split())
        self.write_config()

    def write_config(self):
        super().write_config()
        self.config_file.write_text(self.config_file.read_text().replace("127.0.0.1", self.host))

    def start_node(self, node_id):
        with open(self.directory / f"{node_id}.log", "a") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [
                    *self.prefix,
                    self.distribution / "bin/sealstore",
                    "server",
                    "--insecure",
                    "--node",
                    node_id,
                    "--config",
                    self.config_file,
                ],
                env=ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def run_tool(self, *arguments, **options):
        return super().run_tool(*arguments, "--insecure", **options)

    def start_process(self, log_name, *arguments):
        return super().start_process(log_name, *arguments, "--insecure")

    def start_all(self):
        for node_id in self.nodes.keys() - self.processes.keys():
            self.start_node(node_id)

    def signal_nodes(self, signal_number, *node_ids):
        for node_id in node_ids or self.processes:
            self.processes[node_id].send_signal(signal_number)

    def post_json(self, path, body, connections=None):
        port = random.choice(
            [node["port"] + 1 for node in self.nodes.values() if "gateway" in node["roles"]]
        )
        connection = http.client.HTTPConnection(self.host, port, timeout=15)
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
            return 0, {}
        finally:
            connection.close()


def start_pair(primary, standby):
    primary.start_all()
    standby.start_all()
    primary.start_nodes()
    standby.run_tool("bootstrap", "--for-standby")
    standby.run_tool("standby", "start", "--primary", primary.config_file, "--timeout", 90)

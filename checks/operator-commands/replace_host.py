"""Replaces a dead host of a TLS cluster of `init --hosts db1,db2,db3` under load.

Usage: replace_host.py DISTRIBUTION [ids=new|same] [host=db1] [power_loss=1] [returns=1]
"""

import http.client
import json
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib

from standby_cluster import ENVIRONMENT, Cluster, Workload, print_line, run_scenario, run_tool

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
ADDRESSES = {f"db{number}": f"10.9.0.{number}" for number in range(1, 5)}


class HostCluster(Cluster):
    """Each host has its own copy of the cluster file, and its own data directories."""

    def __init__(self, distribution, directory):
        self.distribution, self.directory, self.processes = distribution, directory, {}
        self.config_file, self.hosts_file = directory / "cluster.toml", directory.parent / "hosts"
        self.write_hosts(ADDRESSES)
        subprocess.check_call(["mount", "--bind", self.hosts_file, "/etc/hosts"])
        for address in ADDRESSES.values():
            subprocess.check_call(["ip", "address", "add", address, "dev", "lo"])
        run_tool(distribution, "init", "--dir", directory, "--hosts", "db1,db2,db3")
        self.config_file.write_text(
            self.config_file.read_text().replace("/var/lib/sealstore", "data")
        )
        self.tls_context = ssl.create_default_context(cafile=directory / "credentials/ca.crt")
        self.tls_context.load_cert_chain(directory / "credentials/read-write.pem")

    def write_hosts(self, names):
        lines = [f"{ADDRESSES[name]} {name}\n" for name in names]
        self.hosts_file.write_text("127.0.0.1 localhost\n" + "".join(lines))

    def list_nodes(self, host):
        nodes = tomllib.loads((self.directory / host / "cluster.toml").read_text())["nodes"]
        return [node["id"] for node in nodes if node["address"].startswith(host + ":")]

    def copy_files(self, hosts):
        for host in hosts:
            shutil.copytree(
                self.directory / "credentials",
                self.directory / host / "credentials",
                dirs_exist_ok=True,
            )
            shutil.copy(self.config_file, self.directory / host)
        nodes = tomllib.loads(self.config_file.read_text())["nodes"]
        self.gateways = [node["http_address"] for node in nodes if "gateway" in node["roles"]]

    def start_hosts(self, hosts):
        for host in hosts:
            for node_id in self.list_nodes(host):
                config_file = self.directory / host / "cluster.toml"
                command = ["server", "--config", config_file, "--node", node_id]
                with open(self.directory / f"{host}-{node_id}.log", "a") as log_file:
                    self.processes[host, node_id] = subprocess.Popen(
                        [self.distribution / "bin/sealstore", *command],
                        env=ENVIRONMENT,
                        stdout=log_file,
                        stderr=log_file,
                    )

    def post_json(self, path, body, connections=None):
        address = random.choice(self.gateways)
        connections = {} if connections is None else connections
        connection = connections.setdefault(
            address, http.client.HTTPSConnection(address, timeout=2, context=self.tls_context)
        )
        try:
            headers = {"Content-Type": "application/json"}
            connection.request("POST", "/v1/" + path, json.dumps(body).encode(), headers)
            response = connection.getresponse()
            return response.status, json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError):
            connections.pop(address).close()
            return 0, {}

    def run_step(self, *arguments):
        result = self.run_tool(*arguments, check=False)
        for name in ["nodes", "stderr", "statusPageUrl", "namedFeeds", "replication"]:
            result.pop(name, None)
        result["epochChanges"] = result.get("epochChanges", [])[-3:]
        print_line(*arguments, json.dumps(result)[:1500])
        return result


def drop_packets(host):
    rules = f"""table ip fault {{ chain input {{ type filter hook input priority 0;
        ip daddr {ADDRESSES[host]} drop; }}; }}"""
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


def replace_nodes(cluster, dead_host, live_hosts):
    header, *tables = cluster.config_file.read_text().split("[[nodes]]")
    old_tables = [table for table in tables if f"'{dead_host}:" in table]
    new_tables = [table.replace(dead_host, "db4") for table in old_tables]
    kept_tables = [table for table in tables if table not in old_tables]
    has_new_ids = OPTIONS.get("ids", "new") == "new"
    if has_new_ids:
        new_tables = [re.sub(r"-\d'", "-4'", table) for table in new_tables]
    first_tables = (tables if has_new_ids else kept_tables) + new_tables
    cluster.config_file.write_text("[[nodes]]".join([header, *first_tables]))
    for table in new_tables:
        node_id = tomllib.loads(table)["id"]
        cluster.run_step("credentials", "issue" if has_new_ids else "renew", node_id)
    cluster.copy_files(live_hosts)
    cluster.run_step("reload")
    cluster.start_hosts(["db4"])
    if has_new_ids:
        cluster.run_tool("drain", *cluster.list_nodes(dead_host), "--timeout", 60)
        cluster.config_file.write_text("[[nodes]]".join([header, *kept_tables, *new_tables]))
        cluster.copy_files(live_hosts)
        cluster.run_step("reload")


def run_check(distribution, work_directory, _is_control):
    cluster = HostCluster(distribution, work_directory / "east")
    hosts, dead_host = ["db1", "db2", "db3"], OPTIONS.get("host", "db1")
    cluster.copy_files(hosts)
    cluster.start_hosts(hosts)
    cluster.run_tool("bootstrap")
    cluster.run_tool("status", "--wait", "--timeout", 120)
    workload = Workload(cluster, thread_count=4, large_share=0, delay_seconds=0.03).start_threads()
    time.sleep(5)
    hosts.remove(dead_host)
    drop_packets(dead_host)
    for node_id in cluster.list_nodes(dead_host):
        cluster.stop_node((dead_host, node_id))
    cluster.write_hosts([*hosts, "db4"])
    time.sleep(3)
    if OPTIONS.get("power_loss"):
        cluster.stop_nodes()
        cluster.start_hosts(hosts)
        time.sleep(10)
        cluster.run_step("status")
        cluster.run_step("declare-lost", *cluster.list_nodes(dead_host), "--timeout", 20)
    cluster.run_step("status")
    hosts.append("db4")
    replace_nodes(cluster, dead_host, hosts)
    results = [cluster.run_step("status", "--wait", "--timeout", 40)]
    if OPTIONS.get("returns"):
        cluster.write_hosts(ADDRESSES)
        subprocess.check_call(["nft", "delete", "table", "ip", "fault"])
        cluster.start_hosts([dead_host])
        for _ in range(4):
            time.sleep(5)
            print_line(f"commit_count={len(workload.commits)}")
            results.append(cluster.run_step("status"))
    cluster.stop_nodes(signal.SIGKILL)
    cluster.start_hosts(hosts + [dead_host] * bool(OPTIONS.get("returns")))
    results.append(cluster.run_step("status", "--wait", "--timeout", 60))
    print_line(*cluster.list_logged_errors()[:10])
    workload.stop_threads()
    position, state = cluster.export_table("data")
    workload.check_state("the final state", position, state)
    workload.check_duplicates(cluster, position)
    workload.violations += [result for result in results if not result.get("healthy")]
    return int(bool(workload.violations)), (
        f"commit_count={len(workload.commits)} violations={str(workload.violations)[:500]}"
    )


run_scenario(run_check)

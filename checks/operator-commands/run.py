"""Runs the operator's procedures under load. Each command is killed or suspended, and repeated.

Usage: run.py DISTRIBUTION [tolerance=1] [seconds=300] [seed=1] [procedures=a,b]
    [standby=1] [checkpoints=1] [old=DISTRIBUTION]

With `old`, each node starts with a random release, until the final upgrade.
"""

import copy
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from standby_cluster import Cluster, SetupError, Workload, print_line, run_scenario, run_tool

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
LOG_ROLES = ["layout", "sequencer", "storage"]
BALLAST_COUNT = 30_000
PRIMARY_PROCEDURES = ["run_checkpoint", "run_backup", "reload_ballast"]


class MixedCluster(Cluster):
    """Commands use the new release, and each start of a node one of `node_distributions`."""

    def start_node(self, node_id):
        cluster = copy.copy(self)
        cluster.distribution = random.choice(self.node_distributions)
        Cluster.start_node(cluster, node_id)


class Operator:
    """Changes `cluster`, which is the primary of `workload`, or its standby."""

    def __init__(self, workload, standby, work_directory):
        self.workload, self.standby, self.work_directory = workload, standby, work_directory
        self.cluster = workload.cluster
        self.random = random.Random(int(OPTIONS.get("seed", 1)))
        self.suspended_commands, self.command_count, self.serial_number = [], 0, 0

    def run_interrupted(self, *arguments, accepted_error=None):
        """Interrupts a first run, and then repeats the command until it succeeds."""
        self.command_count += 1
        name = f"command-{self.command_count}"
        process = self.cluster.start_process(name, *arguments)
        kind = self.random.choice(["kill", "terminate", "suspend", "suspend"])
        try:
            process.wait(self.random.uniform(0.5, 3))
            kind = f"exit_code={process.returncode}"
        except subprocess.TimeoutExpired:
            if kind == "suspend":
                process.send_signal(signal.SIGSTOP)
                self.suspended_commands.append((self.cluster, name, arguments, process))
            else:
                process.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGTERM)
                process.wait()
        if process.returncode == 0 and self.random.random() < 0.7:
            print_line(name, *arguments, kind)
            return
        for _ in range(3):
            result = self.cluster.run_tool(*arguments, check=False)
            print_line(name, *arguments, kind, "repeat:", json.dumps(result)[:500])
            if result["exitCode"] == 0 or (accepted_error and accepted_error in result["stderr"]):
                return
            self.resume_commands()
        raise SetupError(f"arguments={arguments} failed three times")

    def resume_commands(self):
        for cluster, name, arguments, process in self.suspended_commands:
            process.send_signal(signal.SIGCONT)
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
            output = cluster.read_log(name)[-250:]
            print_line("resumed", name, *arguments, f"exit_code={process.wait()} {output!r}")
        self.suspended_commands = []

    def add_nodes(self, role_lists, shards=None):
        node_ids = []
        for index, roles in enumerate(role_lists):
            self.serial_number += 1
            node_ids.append(f"{roles[0]}-n{self.serial_number}")
            self.cluster.add_node(node_ids[-1], roles, shards[index] if shards else 0)
        self.reload_config()
        for node_id in node_ids:
            self.cluster.start_node(node_id)
        self.start_standby()
        return node_ids

    def reload_config(self):
        self.cluster.write_config()
        self.run_interrupted("reload")

    def wait_for_replication(self):
        self.cluster.run_tool("status", "--wait", "--timeout", 90)

    def delete_nodes(self, node_ids):
        for node_id in node_ids:
            if node_id in self.cluster.processes:
                self.cluster.stop_node(node_id)
            shutil.rmtree(self.cluster.directory / "data" / node_id, ignore_errors=True)

    def remove_nodes(self, node_ids):
        self.run_interrupted("drain", *node_ids, "--timeout", 60)
        self.delete_nodes(node_ids)
        for node_id in node_ids:
            del self.cluster.nodes[node_id]
        self.reload_config()
        self.start_standby()

    def start_standby(self):
        if self.standby:
            cluster, self.cluster = self.cluster, self.standby
            primary_file = self.workload.cluster.config_file
            self.run_interrupted("standby", "start", "--primary", primary_file, "--timeout", 60)
            self.cluster = cluster

    def switch_over(self):
        self.cluster = self.standby
        self.run_interrupted("standby", "promote")
        self.workload.cluster, self.standby = self.standby, self.workload.cluster

    def run_procedure(self, name):
        self.cluster = self.workload.cluster
        if self.standby and name not in PRIMARY_PROCEDURES and self.random.random() < 0.6:
            self.cluster = self.standby
        commit_count = len(self.workload.commits)
        print_line("procedure", name, self.cluster.cluster_id, f"commit_count={commit_count}")
        getattr(self, name)()
        if self.random.random() < 0.5:
            self.resume_commands()
        self.wait_for_replication()

    def list_nodes(self, roles):
        return [node_id for node_id, node in self.cluster.nodes.items() if node["roles"] == roles]

    def replace_node(self):
        node_id = self.random.choice(self.list_nodes(LOG_ROLES))
        self.add_nodes([LOG_ROLES])
        self.remove_nodes([node_id])

    def replace_all_nodes(self):
        node_ids = self.list_nodes(LOG_ROLES)
        self.add_nodes([LOG_ROLES] * len(node_ids))
        self.remove_nodes(node_ids)

    def replace_dead_node(self):
        if self.cluster.tolerance == 0:
            return
        node_id = self.random.choice(self.list_nodes(LOG_ROLES))
        self.delete_nodes([node_id])
        self.add_nodes([LOG_ROLES])
        self.remove_nodes([node_id])

    def change_stripes(self):
        if self.cluster.stripe_count == 1:
            self.cluster.stripe_count = 2
            self.add_nodes([["storage"]] * (2 * self.cluster.tolerance + 1))
            self.wait_for_replication()
            self.workload.cluster.run_tool("checkpoint", check=False)
            return
        # The second round reverses a removal that may be under way.
        for stripe_count in self.random.choice([[1], [1, 2, 1]]):
            self.cluster.stripe_count = stripe_count
            self.reload_config()
        self.remove_nodes(self.list_nodes(["storage"]))

    def change_shards(self):
        old_ids = self.list_nodes(["reader"])
        self.cluster.shard_count = self.random.choice([1, 2, 3])
        for node_id in old_ids:
            self.cluster.nodes[node_id]["shard"] = 0
        shards = [*range(self.cluster.shard_count), 0]
        self.add_nodes([["reader"]] * len(shards), shards)
        self.remove_nodes(old_ids)

    def restart_nodes(self):
        node_ids = self.list_nodes(["gateway"])
        if self.cluster.tolerance > 0:
            node_ids = self.list_nodes(LOG_ROLES)
        self.run_interrupted("restart", *node_ids, "--gateway-warm-up", 0, "--timeout", 60)

    def stop_cluster(self):
        self.cluster.stop_nodes(self.random.choice([signal.SIGKILL, signal.SIGTERM]))
        self.cluster.start_nodes(should_bootstrap=False)

    def run_checkpoint(self):
        self.run_interrupted("checkpoint", *self.random.choice([[], ["--erase"]]), "--timeout", 60)

    def run_backup(self):
        directory = self.work_directory / "backup"
        self.resume_commands()
        shutil.rmtree(directory, ignore_errors=True)
        for _ in range(2):
            self.run_interrupted("backup", "--to", directory, accepted_error="use a new directory")
            self.resume_commands()
        run_tool(self.cluster.distribution, "verify-backup", "--from", directory)

    def reload_ballast(self):
        self.run_interrupted("table", "drop", "ballast", accepted_error="has no records")
        if self.cluster.export_table("ballast")[1]:
            raise AssertionError("table=ballast has records after its drop")
        self.run_interrupted("import", "--from", self.work_directory / "ballast.jsonl")


def run_checkpoints(workload):
    while workload.is_running:
        workload.cluster.run_tool("checkpoint", "--timeout", 30, check=False)
        time.sleep(random.uniform(0, 4))


def run_check(distribution, work_directory, _is_control):
    tolerance = int(OPTIONS.get("tolerance", 1))
    cluster = MixedCluster(distribution, work_directory / "east", 7400, tolerance)
    cluster.node_distributions = [Path(OPTIONS.get("old", distribution))]
    cluster.start_nodes().start_supervisor()
    cluster.node_distributions.append(distribution)
    with open(work_directory / "ballast.jsonl", "w") as ballast_file:
        for index in range(BALLAST_COUNT):
            row = {"table": "ballast", "partitionKey": f"p{index % 500}", "sortKey": str(index)}
            ballast_file.write(json.dumps(row | {"value": random.randbytes(700).hex()}) + "\n")
    cluster.run_tool("import", "--from", work_directory / "ballast.jsonl")
    ballast = cluster.export_table("ballast")[1]
    workload = Workload(cluster, thread_count=3, large_share=0.001, delay_seconds=0.02)
    workload.start_threads()
    standby = None
    if OPTIONS.get("standby"):
        standby = Cluster(distribution, work_directory / "west", 8400, tolerance)
        for node_id in standby.nodes:
            standby.start_node(node_id)
        standby.run_tool("bootstrap", "--for-standby")
        standby.start_supervisor()
    operator = Operator(workload, standby, work_directory)
    operator.start_standby()
    if OPTIONS.get("checkpoints"):
        threading.Thread(target=run_checkpoints, args=[workload], daemon=True).start()
    names = OPTIONS.get(
        "procedures",
        "replace_node,replace_all_nodes,replace_dead_node,change_stripes,change_stripes,"
        "change_shards,restart_nodes,stop_cluster,run_checkpoint,run_backup,reload_ballast",
    ).split(",") + ["switch_over"] * (3 if standby else 0)
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 300))
    procedure_count = 0
    try:
        while time.monotonic() < deadline_seconds:
            operator.run_procedure(operator.random.choice(names))
            procedure_count += 1
        operator.resume_commands()
        if "old" in OPTIONS:
            cluster.node_distributions, operator.cluster = [distribution], cluster
            operator.run_interrupted("restart", "--gateway-warm-up", 0, "--timeout", 60)
            operator.run_interrupted("upgrade", "finalize", "--timeout", 60)
            operator.resume_commands()
        if standby:
            operator.run_procedure("switch_over")
        operator.cluster = workload.cluster
        operator.stop_cluster()
    finally:
        for each in filter(None, [cluster, standby]):
            print_line(each.cluster_id, each.run_tool("status", check=False).get("problems"))
            print_line(*each.list_logged_errors()[:20])
    cluster = workload.cluster
    workload.stop_threads()
    position, state = cluster.export_table("data")
    workload.check_state("the final state", position, state)
    workload.check_duplicates(cluster, position)
    if cluster.export_table("ballast")[1] != ballast:
        workload.violations.append("table=ballast differs from its import")
    return int(bool(workload.violations)), (
        f"procedure_count={procedure_count} command_count={operator.command_count} "
        f"commit_count={len(workload.commits)} violations={workload.violations[:3]}"
    )


run_scenario(run_check)

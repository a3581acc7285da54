"""Runs procedures while one shard has no reader and the other revises its slices, under blind writes."""

import collections
import os
import random
import shutil
import signal
import threading
import time
import urllib.request

from standby_cluster import (
    ENVIRONMENT,
    Cluster,
    compute_digest,
    print_line,
    run_scenario,
    wait_until,
)

STEPS = os.environ.get("STEPS", "down,wait,backup,restart,wait,backup,up,check,restore").split(",")
PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 6000))
DELAY_SECONDS = int(os.environ.get("DELAY_MILLIS", 60)) / 1000
WORKER_COUNT = 3
ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += (
    f" -Dsealstore.readerMemoryLimitMiB={os.environ.get('MEMORY_LIMIT_MIB', 8)}"
)


def create_cluster(distribution, directory, base_port, replica_count):
    cluster = Cluster(
        distribution,
        directory,
        base_port,
        tolerance=0,
        shard_count=2,
        replica_count=replica_count,
        gateway_count=0,
    )
    cluster.nodes["log-0"]["roles"].append("gateway")
    cluster.write_config()
    return cluster


class Scenario:
    def __init__(self, distribution, directory):
        self.distribution, self.directory, self.standby = distribution, directory, None
        self.cluster = create_cluster(distribution, directory / "east", 7400, 2).start_nodes()
        self.commits, self.violations, self.counts = [], [], collections.Counter()
        self.locks = [threading.Lock() for _ in range(WORKER_COUNT)]
        self.is_paused, self.standby_start = False, None
        for index in range(WORKER_COUNT):
            threading.Thread(target=self.run_commits, args=(index,), daemon=True).start()

    def run_commits(self, worker_index):
        """A worker owns its keys, and repeats a commit until it is acknowledged."""
        connections = {}
        while True:
            body, effects = {"puts": [], "deletes": []}, {}
            for index in random.sample(range(worker_index, PARTITION_COUNT, WORKER_COUNT), 20):
                sort_key = random.choice(["", "a", "b", "c"])
                key = {"table": "data", "partitionKey": f"p{index}", "sortKey": sort_key}
                value = random.randbytes(random.choice([10, 500, 4000])).hex()
                is_delete = random.random() < 0.25
                body["deletes" if is_delete else "puts"].append(
                    key if is_delete else {"key": key, "value": value}
                )
                effects["record", b"p%d" % index, sort_key.encode()] = (
                    None if is_delete else (compute_digest(value.encode()), 0)
                )
            with self.locks[worker_index]:
                while (reply := self.cluster.post_json("commit", body, connections))[0] != 200:
                    self.counts[reply[1].get("error"), reply[1].get("outcome")] += 1
                    time.sleep(0.2)
                self.commits.append((int(reply[1]["position"]), effects))
            time.sleep(DELAY_SECONDS)
            while self.is_paused:
                time.sleep(0.1)

    def compute_state(self, position):
        for lock in self.locks:
            with lock:
                pass
        state = {}
        for commit_position, effects in sorted(self.commits, key=lambda commit: commit[0]):
            if commit_position <= position:
                state |= effects
        return {key: value for key, value in state.items() if value}

    def check_state(self, description, position, actual):
        expected = self.compute_state(position)
        keys = [key for key in expected | actual if expected.get(key) != actual.get(key)]
        print_line(f"{description}: record_count={len(expected)} differing_count={len(keys)}")
        self.counts["checked_records"] += len(expected)
        if keys:
            self.violations.append((description, position, keys[:3]))

    def list_readers(self, shard):
        return [node_id for node_id in self.cluster.nodes if node_id.startswith(f"reader-{shard}")]

    def run_wait(self, seconds=12):
        time.sleep(int(seconds))

    def run_down(self, shard=1):
        for node_id in self.list_readers(shard):
            self.cluster.stop_node(node_id)

    def run_up(self):
        self.cluster.start_nodes(should_bootstrap=False)

    def run_restart(self, node_id=None):
        for each_id in [node_id] if node_id else self.list_readers(0):
            self.cluster.stop_node(each_id)
            self.cluster.start_node(each_id)

    def run_pause(self, node_id, seconds=6):
        self.cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(int(seconds))
        self.cluster.processes[node_id].send_signal(signal.SIGCONT)

    def run_checkpoint(self, timeout_seconds=60):
        print_line(self.cluster.run_tool("checkpoint", "--timeout", timeout_seconds, check=False))

    def run_check(self):
        self.check_state("export", *self.cluster.export_table("data"))

    def run_replay(self):
        self.check_state("export --from-log", *self.cluster.export_table("data", "--from-log"))

    def run_sizes(self):
        self.is_paused = True
        time.sleep(1)
        expected_count = len(self.compute_state(1 << 63))
        time.sleep(3)
        tables = self.cluster.run_tool("table", "list")["tables"]
        if [table["recordCount"] for table in tables] != [expected_count]:
            self.violations.append(("table list", expected_count, tables))
        self.is_paused = False

    def run_backup(self):
        print_line(self.cluster.run_tool("backup", "--to", self.directory / "backup"))

    def run_restore(self):
        target = Cluster(self.distribution, self.directory / "restored", 7600, is_single_node=True)
        target.start_node("node-1")
        target.run_tool("bootstrap", "--for-restore")
        result = target.run_tool("restore", "--from", self.directory / "backup")
        self.check_state("restore", int(result["restoredPosition"]), target.export_table("data")[1])
        self.violations += target.list_logged_errors()
        target.delete_cluster()
        shutil.rmtree(self.directory / "backup")

    def run_standby(self):
        self.standby = create_cluster(self.distribution, self.directory / "west", 7500, 1)
        for node_id in self.standby.nodes:
            self.standby.start_node(node_id)
        self.standby.run_tool("bootstrap", "--for-standby")
        self.standby_start = self.standby.start_process(
            "start", "standby", "start", "--primary", self.cluster.config_file
        )

    def run_join(self):
        """A new standby waits for the generation to complete."""
        if self.standby_start.wait(90):
            self.violations.append(self.standby.read_log("start"))

    def run_continuous(self, seconds=30):
        directory = self.directory / "continuous"
        process = self.cluster.start_process("backup", "backup", "--continuous", "--to", directory)
        wait_until(lambda: list(directory.glob("*/manifest")), "a manifest")
        max_age_seconds = 0
        for _ in range(10 * int(seconds)):
            time.sleep(0.1)
            times = [path.stat().st_mtime for path in directory.glob("*/manifest")]
            max_age_seconds = max(max_age_seconds, time.time() - max(times))
        process.terminate()
        print_line(f"{max_age_seconds=:.1f} exit_code={process.wait()}")
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        directory.rename(self.directory / "backup")

    def run_status(self):
        for cluster in filter(None, (self.cluster, self.standby)):
            print_line(cluster.cluster_id, cluster.run_tool("status", check=False).get("problems"))

    def run_lag(self, count=6):
        for _ in range(int(count)):
            time.sleep(5)
            with urllib.request.urlopen("http://127.0.0.1:7501/metrics") as response:
                lines = response.read().decode().splitlines()
            print_line([line for line in lines if line.startswith("sealstore_cluster_standby_lag")])

    def run_promote(self):
        print_line(self.standby.run_tool("standby", "promote", "--timeout", 90))
        self.cluster, self.standby = self.standby, self.cluster


def run_test(distribution, directory, is_control):
    scenario = Scenario(distribution, directory)
    for step in STEPS:
        name, *arguments = step.split(":")
        time.sleep(2)
        getattr(scenario, "run_" + name)(*arguments)
        print_line(step, f"commit_count={len(scenario.commits)}", dict(scenario.counts))
    for cluster in filter(None, (scenario.cluster, scenario.standby)):
        scenario.violations += cluster.list_logged_errors()
    return int(bool(scenario.violations)), f"violations={scenario.violations[:8]}"


run_scenario(run_test)

"""Runs the operator's procedures on a cluster whose data exceeds its readers' memory, under a checked load."""

import copy
import http.client
import json
import os
import random
import shutil
import signal
import threading
import time
from pathlib import Path

from feed_checker import FEED_NAME, check_feed
from partition_model import TABLE, Model, get_millis
from standby_cluster import (
    ENVIRONMENT,
    Cluster,
    SetupError,
    inject_faults,
    print_line,
    run_scenario,
)

STEPS = os.environ.get("STEPS", "erase,shards:2,readers,restore,shards:1,drop").split(",")
METRICS = ("evicted_partitions", "reader_used_bytes", "restore_starts_total", "checkpoint_bytes")


def get_setting(name, default):
    return int(os.environ.get(name, default))


ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += (
    f" -XX:ActiveProcessorCount=4 -Dsealstore.readerMemoryLimitMiB={get_setting('MEMORY_LIMIT_MIB', 16)}"
)


class SmallCluster(Cluster):
    """Three nodes with all roles but the reader's, and separate readers."""

    def __init__(self, distribution, directory, base_port):
        self.distributions = {}
        super().__init__(
            distribution,
            directory,
            base_port,
            tolerance=get_setting("TOLERANCE", 1),
            shard_count=get_setting("SHARD_COUNT", 1),
            gateway_count=0,
        )
        for node_id in self.list_nodes("storage")[:2]:
            self.nodes[node_id]["roles"].append("gateway")
        self.write_config()

    def start_node(self, node_id):
        """A node in distributions runs another release than the commands."""
        node_cluster = copy.copy(self)
        node_cluster.distribution = self.distributions.get(node_id, self.distribution)
        Cluster.start_node(node_cluster, node_id)

    def list_nodes(self, role):
        return [node_id for node_id, node in self.nodes.items() if role in node["roles"]]

    def wait_until_healthy(self):
        self.run_tool("status", "--wait", "--timeout", 120)

    def restart_node(self, node_id, signal_number=signal.SIGTERM):
        self.stop_node(node_id, signal_number)
        self.start_node(node_id)
        self.wait_until_healthy()

    def fetch_metrics(self, node_id):
        try:
            connection = http.client.HTTPConnection(
                "127.0.0.1", self.nodes[node_id]["port"] + 1, timeout=5
            )
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        except OSError:
            return []
        return [
            int(float(line.split()[-1]))
            for name in METRICS
            for line in lines
            if line[0] != "#" and line.split()[0].split("{")[0].endswith(name)
        ]


class Scenario:
    def __init__(self, distribution, directory):
        self.distribution, self.directory, self.standby = distribution, directory, None
        first_distribution = Path(os.environ.get("OLD_DISTRIBUTION", distribution))
        self.cluster = SmallCluster(first_distribution, directory / "east", 7400).start_nodes()
        self.errors, self.feed_position, self.feed_millis = [], None, 0
        self.model = Model(
            lambda *arguments: self.cluster.post_json(*arguments),
            get_setting("SMALL_COUNT", 30000),
            get_setting("LARGE_COUNT", 240),
            get_setting("WORKER_COUNT", 8),
            get_setting("DELAY_MILLIS", 20) / 1000,
        )

    def report_progress(self, description):
        metrics = [
            cluster.fetch_metrics(node_id)
            for cluster in filter(None, (self.cluster, self.standby))
            for node_id in cluster.list_nodes("reader")
        ]
        print_line(description, metrics, self.model.max_call_seconds, dict(self.model.counts))
        self.model.max_call_seconds = {}

    def check_export(self, cluster, restored_position=None, start_millis=None):
        output_file, start_millis = self.directory / "export.jsonl", start_millis or get_millis()
        result = cluster.run_tool("export", TABLE, "--to", output_file)
        position, rows, counters = restored_position or int(result["position"]), {}, {}
        for row in map(json.loads, output_file.read_text().splitlines()):
            if "counter" in row:
                counters[row["partitionKey"]] = int(row["counter"])
                continue
            if restored_position:
                del row["version"]
            rows[row["partitionKey"], row.get("sortKey", "")] = row
        output_file.unlink()
        self.model.check_table("export", position, rows, start_millis, get_millis())
        for partition in self.model.partitions:
            expected = self.model.compute_state(partition, position).get(None)
            if counters.get(partition) != expected:
                self.model.add_violation("counter", partition, expected, counters.get(partition))

    def run_wait(self, seconds=10):
        time.sleep(int(seconds))

    def run_export(self):
        self.check_export(self.cluster)

    def run_erase(self):
        print_line(self.cluster.run_tool("checkpoint", "--erase", check=False))

    def run_reader(self):
        self.cluster.restart_node(random.choice(self.cluster.list_nodes("reader")), signal.SIGKILL)

    def run_pause(self, role):
        process = self.cluster.processes[random.choice(self.cluster.list_nodes(role))]
        process.send_signal(signal.SIGSTOP)
        time.sleep(20)
        process.send_signal(signal.SIGCONT)
        self.cluster.wait_until_healthy()

    def run_wipe(self):
        node_id = random.choice(self.cluster.list_nodes("storage"))
        self.cluster.stop_node(node_id)
        shutil.rmtree(self.cluster.directory / "data" / node_id)
        self.cluster.start_nodes(should_bootstrap=False)

    def run_readers(self):
        for node_id in self.cluster.list_nodes("reader"):
            self.cluster.stop_node(node_id)
        self.cluster.start_nodes(should_bootstrap=False)

    def run_shards(self, count):
        cluster, old_readers = self.cluster, self.cluster.list_nodes("reader")
        cluster.shard_count = int(count)
        for node_id in old_readers:
            cluster.nodes[node_id]["shard"] = 0
        new_readers = []
        for shard in range(cluster.shard_count):
            new_readers.append(f"reader-{cluster.next_port}")
            cluster.add_node(new_readers[-1], ["reader"], shard)
        cluster.write_config()
        cluster.run_tool("reload", check=False)
        for node_id in new_readers:
            cluster.start_node(node_id)
        time.sleep(20)
        for node_id in old_readers:
            cluster.stop_node(node_id, signal.SIGTERM)
            del cluster.nodes[node_id]
        cluster.write_config()
        cluster.run_tool("reload", check=False)
        cluster.wait_until_healthy()

    def run_stripes(self, count):
        cluster = self.cluster
        cluster.stripe_count = int(count)
        while len(cluster.list_nodes("storage")) < 3 * cluster.stripe_count:
            cluster.add_node(f"storage-{cluster.next_port}", ["storage"])
        cluster.write_config()
        cluster.run_tool("reload", check=False)
        cluster.start_nodes(should_bootstrap=False)
        for node_id in cluster.list_nodes("storage")[3 * cluster.stripe_count :]:
            cluster.run_tool("drain", node_id)
            cluster.stop_node(node_id)
            del cluster.nodes[node_id]
            cluster.write_config()
            cluster.run_tool("reload", check=False)

    def run_upgrade(self, release="new"):
        self.cluster.distributions = {}
        self.cluster.distribution = (
            self.distribution if release == "new" else Path(os.environ["OLD_DISTRIBUTION"])
        )
        for node_id in random.sample(list(self.cluster.nodes), len(self.cluster.nodes)):
            self.cluster.restart_node(node_id)
            time.sleep(3)

    def run_mix(self, *node_ids):
        """Runs node_ids on the new release, and the other nodes on the old one."""
        cluster, old_distribution = self.cluster, Path(os.environ["OLD_DISTRIBUTION"])
        for node_id in cluster.nodes:
            distribution = self.distribution if node_id in node_ids else old_distribution
            if distribution != cluster.distributions.get(node_id, cluster.distribution):
                cluster.distributions[node_id] = distribution
                cluster.restart_node(node_id)

    def run_faults(self, seconds=30):
        """Kills, stops and pauses nodes beside repeated checkpoints."""
        stop_event = threading.Event()
        thread = threading.Thread(target=inject_faults, args=(self.cluster, stop_event, 1))
        thread.start()
        deadline = time.monotonic() + int(seconds)
        while time.monotonic() < deadline:
            self.cluster.run_tool("checkpoint", "--timeout", 20, check=False)
        stop_event.set()
        thread.join()

    def run_lag(self, paused_id, other_id):
        """Pauses a reader until its files are deleted, and then lets it serve alone."""
        process = self.cluster.processes[paused_id]
        process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        self.run_erase()
        process.send_signal(signal.SIGCONT)
        self.cluster.stop_node(other_id)
        time.sleep(6)
        if process.poll() is not None:
            raise SetupError(f"node_id={paused_id} has exited with {process.poll()}")
        self.cluster.start_nodes(should_bootstrap=False)

    def run_pauses(self, count=10):
        """As run_lag without restarts: the two readers of shard 0 are paused in turns."""
        processes = [self.cluster.processes[f"reader-0-{index}"] for index in range(2)]
        for index in range(int(count)):
            processes[index % 2].send_signal(signal.SIGSTOP)
            processes[1 - index % 2].send_signal(signal.SIGCONT)
            time.sleep(random.uniform(1, 4))
            if any(process.poll() is not None for process in processes):
                raise SetupError("a reader has exited")
            result = self.cluster.run_tool("checkpoint", "--timeout", 30, check=False)
            self.report_progress(f"exit_code={result['exitCode']}")
        for process in processes:
            process.send_signal(signal.SIGCONT)
        self.cluster.wait_until_healthy()

    def run_feed(self):
        """The feed keeps the log, so a paused reader replays it instead of restoring."""
        self.cluster.run_tool("feed", "create", FEED_NAME, "--table", TABLE)
        reply = self.model.call_api("acknowledge-feed", {"feed": FEED_NAME, "position": "0"})[1]
        self.feed_position, self.feed_millis = int(reply["position"]), get_millis()

    def run_keys(self):
        """Each deleted idempotency key must commit again, and each other one must not."""
        model, prefix = self.model, "key-%08x-" % random.getrandbits(32)
        bodies = [
            {
                "additions": [{"key": {"table": "payment", "partitionKey": prefix}, "delta": 1}],
                "idempotencyKey": f"{prefix}{index % 2}-{index}",
            }
            for index in range(100)
        ]
        for body in bodies:
            model.call_api("commit", body)
        bound = {"throughPosition": model.call_api("position", {})[1]["position"]}
        print_line(model.call_api("delete-idempotency-keys", bound | {"prefix": prefix + "0"}))
        for body in bodies:
            model.call_api("commit", body)
        reply = model.call_api("read", {"counters": [bodies[0]["additions"][0]["key"]]})[1]
        if int(reply["counters"][0]["value"]) != 150:
            model.add_violation("the counter of the repeated keys is not 150", reply)

    def run_finalize(self):
        print_line(self.cluster.run_tool("upgrade", "finalize"))

    def run_standby(self):
        standby = SmallCluster(self.distribution, self.directory / "west", 7500)
        for node_id in standby.nodes:
            standby.start_node(node_id)
        standby.run_tool("bootstrap", "--for-standby")
        standby.run_tool("standby", "start", "--primary", self.cluster.config_file)
        self.standby = standby

    def run_promote(self):
        print_line(self.standby.run_tool("standby", "promote", "--timeout", 90))
        self.cluster, self.standby = self.standby, self.cluster

    def run_restore(self, interruption_seconds=0):
        backup_directory, start_millis = self.directory / "backup", get_millis()
        result = self.cluster.run_tool("backup", "--to", backup_directory)
        print_line(result)
        target = Cluster(self.distribution, self.directory / "restored", 7600, is_single_node=True)
        target.start_node("node-1")
        target.run_tool("bootstrap", "--for-restore")
        if interruption_seconds:
            process = target.start_process("restore", "restore", "--from", backup_directory)
            time.sleep(int(interruption_seconds))
            process.kill()
            print_line("interrupted", process.wait())
        result = target.run_tool("restore", "--from", backup_directory)
        print_line(result)
        self.check_export(target, int(result["restoredPosition"]), start_millis)
        self.errors += target.list_logged_errors()
        target.delete_cluster()
        shutil.rmtree(backup_directory)

    def run_drop(self):
        input_file = self.directory / "import.jsonl"
        with open(input_file, "w") as output:
            for index in range(20_000):
                row = {"table": "other", "partitionKey": str(index // 4), "sortKey": str(index)}
                print(json.dumps(row | {"value": random.randbytes(200).hex()}), file=output)
        print_line(self.cluster.run_tool("import", "--from", input_file))
        print_line(self.cluster.run_tool("table", "drop", "other"))
        tables = self.cluster.run_tool("table", "list")["tables"]
        if any(table["name"] == "other" and table["recordCount"] for table in tables):
            self.model.add_violation("a dropped table has records", tables)


def run_test(distribution, directory, is_control):
    scenario = Scenario(distribution, directory)
    model = scenario.model
    model.load_partitions()
    scenario.report_progress("loaded")
    model.start_threads()
    for step in STEPS:
        name, *arguments = step.split(":")
        time.sleep(4)
        try:
            getattr(scenario, "run_" + name)(*arguments)
        except SetupError:
            print_line(scenario.cluster.list_logged_errors()[:8])
            raise
        finally:
            scenario.report_progress(step)
    model.stop_threads()
    scenario.run_export()
    if scenario.feed_position is not None:
        end_position = int(model.call_api("position", {})[1]["position"])
        check_feed(model, scenario.feed_position, scenario.feed_millis, end_position)
    scenario.report_progress("end")
    for cluster in filter(None, (scenario.cluster, scenario.standby)):
        scenario.errors += cluster.list_logged_errors()
    if model.violations or scenario.errors:
        return 1, f"violation_count={len(model.violations)} errors={scenario.errors[:8]}"
    return 0, f"counts={dict(model.counts)}"


run_scenario(run_test)

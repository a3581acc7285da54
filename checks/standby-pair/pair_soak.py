"""Changes the topology of a primary and its standby under load, switches over, and compares every state with an exact model."""

import json
import os
import random
import shutil
import signal
import time

from standby_cluster import (
    ENVIRONMENT,
    Cluster,
    SetupError,
    Workload,
    compute_digest,
    print_line,
    run_scenario,
    run_tool,
)

SEED = int(os.environ.get("SEED", 1))
TOLERANCE = int(os.environ.get("TOLERANCE", 0))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 300))
CAPACITY_MIB = int(os.environ.get("CAPACITY_MIB", 300))
FILLER_COUNT = int(os.environ.get("FILLER_COUNT", 0))
if "MEMORY_LIMIT_MIB" in os.environ:
    ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += (
        " -Dsealstore.readerMemoryLimitMiB=" + os.environ["MEMORY_LIMIT_MIB"]
    )
generator = random.Random(SEED)


class ResizableCluster(Cluster):
    def __init__(self, distribution, directory, base_port, stripe_count, shard_count):
        self.distribution, self.directory, self.next_port = distribution, directory, base_port
        self.tolerance, self.shard_count, self.stripe_count = TOLERANCE, shard_count, stripe_count
        self.bind_interval_micros, self.cluster_id = None, directory.name
        self.config_file, self.nodes, self.processes = directory / "cluster.toml", {}, {}
        directory.mkdir(parents=True)
        for index in range(2 * TOLERANCE + 1):
            self.add_node(
                f"main-{index}",
                ["layout", "sequencer", "storage"] + (["gateway"] if index == 0 else []),
            )
        for _ in range((stripe_count - 1) * (2 * TOLERANCE + 1)):
            self.add_node(f"storage-{self.next_port}", ["storage"])
        self.add_readers()
        self.write_config()

    def add_readers(self):
        for shard in range(self.shard_count):
            self.add_node(f"reader-{self.next_port}", ["reader"], shard)

    def write_config(self):
        super().write_config()
        self.config_file.write_text(
            f"log_capacity_mib = {CAPACITY_MIB}\n" + self.config_file.read_text()
        )

    def start_missing_nodes(self):
        for node_id in self.nodes:
            if node_id not in self.processes:
                self.start_node(node_id)

    def change_stripes(self):
        if self.stripe_count == 1:
            self.stripe_count = 2
            for _ in range(2 * TOLERANCE + 1):
                self.add_node(f"storage-{self.next_port}", ["storage"])
            self.write_config()
            self.run_tool("reload")
            self.start_missing_nodes()
            return
        self.stripe_count = 1
        self.write_config()
        self.run_tool("reload")
        for node_id in [name for name in self.nodes if name.startswith("storage")]:
            self.run_tool("drain", node_id, "--timeout", 70)
            self.stop_node(node_id, signal.SIGTERM)
            shutil.rmtree(self.directory / "data" / node_id)
            del self.nodes[node_id]
            self.write_config()
            self.run_tool("reload")

    def change_shards(self):
        old_ids = [name for name in self.nodes if name.startswith("reader")]
        self.shard_count = generator.choice(
            [count for count in (1, 2, 3) if count != self.shard_count]
        )
        for node_id in old_ids:
            self.nodes[node_id]["shard"] %= self.shard_count
        self.add_readers()
        self.write_config()
        self.run_tool("reload")
        self.start_missing_nodes()
        time.sleep(8)
        for node_id in old_ids:
            self.stop_node(node_id, signal.SIGTERM)
            del self.nodes[node_id]
        self.write_config()
        self.run_tool("reload")


class Pair:
    def __init__(self, primary, standby):
        self.primary, self.standby = primary, standby

    def post_json(self, *arguments):
        return self.primary.post_json(*arguments)

    def start_standby(self):
        self.standby.run_tool(
            "standby", "start", "--primary", self.primary.config_file, "--timeout", 90
        )


def run_soak(distribution, work_directory, is_control):
    east = ResizableCluster(
        distribution,
        work_directory / "east",
        7400,
        generator.choice([1, 2]),
        generator.choice([1, 2]),
    )
    west = ResizableCluster(
        distribution,
        work_directory / "west",
        8400,
        generator.choice([1, 2]),
        generator.choice([1, 2]),
    )
    west.start_missing_nodes()
    east.start_nodes()
    west.run_tool("bootstrap", "--for-standby")
    pair = Pair(east, west)
    filler = {}
    if FILLER_COUNT:
        with open(work_directory / "filler.jsonl", "w") as lines:
            for index in range(FILLER_COUNT):
                value = "%x" % random.getrandbits(64) * 40
                filler["record", b"p%d" % (index // 20), b"s%d" % index] = (
                    compute_digest(value.encode()),
                    0,
                )
                lines.write(
                    json.dumps(
                        {
                            "table": "filler",
                            "partitionKey": f"p{index // 20}",
                            "sortKey": f"s{index}",
                            "value": value,
                        }
                    )
                    + "\n"
                )
        east.run_tool("import", "--from", work_directory / "filler.jsonl")
    pair.start_standby()
    backups = {
        cluster: cluster.start_process(
            "backup",
            "backup",
            "--continuous",
            "--retention",
            0,
            "--to",
            cluster.directory / "series",
        )
        for cluster in (east, west)
    }
    workload = Workload(pair, thread_count=3, large_share=0.006, delay_seconds=0.02).start_threads()
    exports, end_seconds, failure = [], time.monotonic() + DURATION_SECONDS, None
    try:
        while time.monotonic() < end_seconds:
            cluster = generator.choice([pair.primary, pair.standby, pair.standby])
            action = generator.choice(
                [
                    "stripes",
                    "stripes",
                    "shards",
                    "checkpoint",
                    "kill",
                    "restart",
                    "skip",
                    "switch",
                    "switch",
                    "switch",
                ]
            )
            print_line(
                action,
                cluster.cluster_id,
                "is_primary",
                cluster is pair.primary,
                "stripes",
                cluster.stripe_count,
                "shards",
                cluster.shard_count,
                "commits",
                len(workload.commits),
            )
            if action in ("stripes", "shards"):
                cluster.change_stripes() if action == "stripes" else cluster.change_shards()
                pair.start_standby()
            elif action == "checkpoint":
                pair.primary.run_tool("checkpoint", "--timeout", 90)
            elif action == "kill":
                cluster.stop_node(generator.choice(list(cluster.processes)))
                cluster.start_missing_nodes()
            elif action == "restart":
                cluster.stop_nodes()
                cluster.start_missing_nodes()
            elif action == "skip":
                pair.standby.stop_nodes()
                time.sleep(12)
                pair.primary.run_tool("checkpoint", "--timeout", 90)
                pair.standby.start_missing_nodes()
            else:
                pair.standby.run_tool("standby", "promote", "--timeout", 90)
                pair.primary, pair.standby = pair.standby, pair.primary
                if generator.random() < 0.4:
                    pair.primary.stop_nodes()
                    pair.primary.start_nodes(should_bootstrap=False)
                exports.append(
                    pair.primary.export_table("data", *generator.choice([[], ["--from-log"]]))
                )
                if filler and pair.primary.export_table("filler")[1] != filler:
                    workload.violations.append("the filler differs")
            for each in (pair.primary, pair.standby):
                each.run_tool("status", "--wait", "--timeout", 90)
                if backups[each].poll() is not None:
                    print_line("BACKUP EXITED", each.read_log("backup")[-900:])
                    backups[each] = each.start_process(
                        "backup",
                        "backup",
                        "--continuous",
                        "--retention",
                        0,
                        "--to",
                        each.directory / "series",
                    )
    except SetupError as error:
        failure = str(error)
        print_line("FAILED", failure)
        for each in (east, west):
            print_line(each.cluster_id, each.run_tool("status", check=False).get("problems"))
    workload.stop_threads()
    time.sleep(3)
    for position, state in exports + [pair.primary.export_table("data")]:
        workload.check_state("export", position, state)
    workload.check_duplicates(pair.primary, 1 << 62)
    print_line(
        *(east.list_logged_errors() + west.list_logged_errors())[:15],
    )
    for cluster in (east, west):
        backups[cluster].kill()
        cluster.stop_nodes()
    for cluster in (east, west):
        report = run_tool(
            distribution, "verify-backup", "--from", cluster.directory / "series", check=False
        )
        print_line(cluster.cluster_id, report)
        for backup_range in report.get("ranges", [])[-1:]:
            target = Cluster(
                distribution, work_directory / "target", 9400, is_single_node=True
            ).start_nodes()
            result = target.run_tool(
                "restore",
                "--from",
                cluster.directory / "series",
                "--time",
                backup_range[generator.choice(["firstTime", "lastTime"])],
            )
            workload.check_state(
                "restore", int(result["restoredPosition"]), target.export_table("data")[1]
            )
            target.delete_cluster()
    return (
        (1, str(workload.violations)[:2000])
        if workload.violations
        else (2, failure)
        if failure
        else (0, f"commit_count={len(workload.commits)}")
    )


run_scenario(run_soak)

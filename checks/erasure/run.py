"""Usage: run.py DISTRIBUTION [seconds=180] [seed=N] [standby=1] [faults=0] [capacity_mib=400]
    [memory_mib=24] [holders=1] [idle=1] [tolerance=0] [previous=DISTRIBUTION]

Removes values in five ways, and searches all files for them whenever `checkpoint --erase` exits with 0.
"""

import json
import random
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

from standby_cluster import ENVIRONMENT, Cluster, Workload, print_line, run_scenario, wait_until

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
DISTRIBUTION = Path(sys.argv[1]).resolve()
EVICTION_METRIC = "sealstore_reader_evicted_partitions"
MARKER_COUNT = 20
REMOVAL_KINDS = ["delete", "overwrite", "abort", "expiry", "drop"]
COUNTS = Counter()


class ErasureCluster(Cluster):
    def write_config(self):
        super().write_config()
        text = self.config_file.read_text()
        if "capacity_mib" in OPTIONS:
            text = f"log_capacity_mib = {OPTIONS['capacity_mib']}\n" + text
        self.config_file.write_text(text)


def commit_writes(cluster, body):
    """Returns the status of the commit's final reply."""
    body = body | {"idempotencyKey": random.randbytes(16).hex()}
    while (status := cluster.post_json("commit", body)[0]) not in (200, 400, 409, 422, 429):
        time.sleep(0.1)
    return status


def write_markers(cluster, kind, round_index):
    """Returns a random value for each key."""
    markers_by_key = {}
    for index in range(MARKER_COUNT):
        key = {"table": kind, "partitionKey": f"{round_index}/{index}"}
        marker = random.randbytes(12).hex()
        body = {"puts": [{"key": key, "value": marker}]}
        if kind == "expiry":
            body["puts"][0]["timeToLiveMillis"] = 1000
        if kind == "abort":
            body["additions"] = [{"key": key, "delta": 2, "maximum": 1}]
        if commit_writes(cluster, body) != (409 if kind == "abort" else 200):
            raise AssertionError(f"body={body} has an unexpected status")
        markers_by_key[key["partitionKey"]] = marker
    return markers_by_key


def write_filler(cluster):
    """Makes the storage nodes finish and recycle log files."""
    for index in range(random.choice([0, 20, 120])):
        key = {"table": "filler", "partitionKey": str(index % 30)}
        commit_writes(cluster, {"puts": [{"key": key, "value": random.randbytes(450_000).hex()}]})


def remove_markers(cluster, markers_by_kind):
    for kind, field in [("delete", "deletes"), ("overwrite", "puts")]:
        keys = [{"table": kind, "partitionKey": name} for name in markers_by_kind[kind]]
        writes = keys if kind == "delete" else [{"key": key, "value": "new"} for key in keys]
        commit_writes(cluster, {field: writes})
    wait_until(
        lambda: cluster.run_tool("table", "drop", "drop", check=False)["exitCode"] == 0, "the drop"
    )


def find_markers(clusters, markers):
    """Returns the (file, marker) pairs in the data directories."""
    result = subprocess.run(
        ["grep", "-raoF", "-f", "-", *[cluster.directory / "data" for cluster in clusters]],
        input="\n".join(markers),
        capture_output=True,
        text=True,
        env={"LC_ALL": "C", "PATH": "/usr/bin:/bin"},
    )
    return {tuple(line.rsplit(":", 1)) for line in result.stdout.splitlines()}


def fetch_evicted_count(cluster):
    port = next(node["port"] + 1 for node in cluster.nodes.values() if "reader" in node["roles"])
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics") as response:
        lines = response.read().decode().splitlines()
    return sum(int(float(line.split()[-1])) for line in lines if line.startswith(EVICTION_METRIC))


def inject_fault(clusters):
    time.sleep(random.uniform(0.3, 4))
    cluster = random.choice(clusters)
    node_id = random.choice(list(cluster.nodes))
    kind = random.choice(["kill", "kill", "stop", "pause"])
    print_line("fault", kind, cluster.cluster_id, node_id)
    COUNTS["fault_" + kind] += 1
    if kind == "pause":
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.5, 6))
        cluster.processes[node_id].send_signal(signal.SIGCONT)
    else:
        cluster.stop_node(node_id, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        cluster.start_node(node_id)


def run_checkpoint(clusters, *options):
    """Returns the command's result and the thread that injects a fault beside it."""
    has_fault = OPTIONS.get("faults") != "0" and random.random() < 0.7
    thread = threading.Thread(target=lambda: has_fault and inject_fault(clusters))
    thread.start()
    result = clusters[0].run_tool("checkpoint", "--timeout", 90, *options, check=False)
    print_line("checkpoint", *options, json.dumps(result))
    COUNTS[f"checkpoint{''.join(options)}_exit_{result['exitCode']}"] += 1
    return result, thread


def upgrade_cluster(cluster):
    cluster.distribution = DISTRIBUTION
    for node_id in cluster.nodes:
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.start_nodes(should_bootstrap=False)
    cluster.run_tool("upgrade", "finalize")


def change_shard_count(cluster):
    cluster.shard_count = 3 - cluster.shard_count
    cluster.nodes["reader-1-0"]["shard"] = cluster.shard_count - 1
    cluster.write_config()
    cluster.run_tool("reload")
    for node_id in ["reader-1-0", "reader-0-0"]:
        cluster.stop_node(node_id, signal.SIGTERM)
    cluster.start_nodes(should_bootstrap=False)


def start_log_holders(cluster):
    cluster.run_tool("feed", "create", "audit", "--table", "delete", "--table", "expiry")
    cluster.start_process("feed", "feed", "read", "audit", "--follow", "--acknowledge")
    cluster.start_process("backup", "backup", "--continuous", "--to", cluster.directory / "backup")


def change_cluster(clusters, workload):
    """Runs one operator's procedure between the writes and their removal."""
    cluster = clusters[0]
    kind = random.choice(["checkpoint", "checkpoint", "drain", "drain", "switchover", "shards"])
    if cluster.distribution != DISTRIBUTION:
        kind = "upgrade"
        run_checkpoint(clusters)[1].join()
        upgrade_cluster(cluster)
    elif kind == "shards" and "spare" in cluster.nodes:
        change_shard_count(cluster)
    elif kind == "checkpoint":
        run_checkpoint(clusters)[1].join()
    elif kind == "drain" and "spare" in cluster.nodes and cluster.tolerance == 0:
        kind = "stripes"
        run_checkpoint(clusters)[1].join()
        cluster.stripe_count = 3 - cluster.stripe_count
        cluster.write_config()
        wait_until(lambda: cluster.run_tool("reload", check=False)["exitCode"] == 0, "the reload")
    elif kind == "drain" and "spare" in cluster.nodes:
        node_id = random.choice(["log-0", "log-1", "log-2", "spare"])
        cluster.run_tool("drain", node_id)
        cluster.stop_node(node_id, signal.SIGTERM)
        cluster.start_nodes(should_bootstrap=False)
    elif kind == "switchover" and len(clusters) > 1:
        workload.stop_threads()
        clusters[1].run_tool("standby", "promote")
        clusters.reverse()
        workload.cluster = clusters[0]
        workload.start_threads()
    else:
        return
    print_line("procedure", kind)
    COUNTS[kind] += 1


def run_round(clusters, workload, round_index):
    markers_by_kind = {
        kind: write_markers(clusters[0], kind, round_index) for kind in REMOVAL_KINDS
    }
    kinds_by_marker = {
        marker: kind for kind, markers in markers_by_kind.items() for marker in markers.values()
    }
    write_filler(clusters[0])
    change_cluster(clusters, workload)
    write_filler(clusters[0])
    COUNTS["evicted_partitions"] += fetch_evicted_count(clusters[0])
    remove_markers(clusters[0], markers_by_kind)
    COUNTS["copies_before"] += len(find_markers(clusters, kinds_by_marker))
    for _ in range(4):
        result, thread = run_checkpoint(clusters, "--erase")
        matches = set() if result["exitCode"] else find_markers(clusters, kinds_by_marker)
        thread.join()
        for cluster in clusters:
            cluster.run_tool("status", "--wait", "--timeout", 120)
        if result["exitCode"] == 0:
            return sorted({(path, kinds_by_marker[marker]) for path, marker in matches})
    return [("four erasures have failed", result)]


def start_clusters(distribution, directory):
    if "memory_mib" in OPTIONS:
        option = f" -Dsealstore.readerMemoryLimitMiB={OPTIONS['memory_mib']}"
        ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += option
    first_distribution = Path(OPTIONS.get("previous", distribution))
    tolerance = int(OPTIONS.get("tolerance", 1))
    primary = ErasureCluster(
        first_distribution, directory / "east", tolerance=tolerance, shard_count=2, replica_count=1
    )
    primary.add_node("spare", ["layout", "storage"])
    primary.write_config()
    primary.start_nodes()
    if OPTIONS.get("holders") == "1":
        start_log_holders(primary)
    if OPTIONS.get("standby") != "1":
        return [primary]
    standby = ErasureCluster(distribution, directory / "west", 7500, is_single_node=True)
    standby.start_node("node-1")
    standby.run_tool("bootstrap", "--for-standby")
    standby.run_tool("standby", "start", "--primary", primary.config_file)
    return [primary, standby]


def run_test(distribution, directory, _):
    random.seed(OPTIONS.get("seed"))
    clusters = start_clusters(distribution, directory)
    thread_count = 0 if OPTIONS.get("idle") == "1" else 3
    workload = Workload(clusters[0], thread_count).start_threads()
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 180))
    while time.monotonic() < deadline_seconds:
        COUNTS["rounds"] += 1
        if matches := run_round(clusters, workload, COUNTS["rounds"]):
            print_line("VIOLATION", matches)
            workload.violations.append(matches)
    workload.stop_threads()
    workload.check_state("final state", *clusters[0].export_table("data"))
    for cluster in clusters:
        print_line("logged errors:", cluster.list_logged_errors()[:10])
    COUNTS["commits"] = len(workload.commits)
    return int(bool(workload.violations)), f"{dict(COUNTS)} violations={workload.violations}"


run_scenario(run_test)

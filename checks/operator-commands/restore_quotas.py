"""Usage: restore_quotas.py DISTRIBUTION

Restores a backup with quotas and an unfinished drop through gateways that have stored them for the lost log.
Gateways are killed during each restore. Afterwards the records must be complete, and the settings in force.
"""

import json
import random
import shutil
import time

from standby_cluster import Cluster, SetupError, print_line, run_scenario, wait_until

ROW_COUNT = 60_000
RESTORE_COUNT = 4
TABLES = ["full", "open", "dropped"]


def fetch_put_status(cluster, table):
    put = {"key": {"table": table, "partitionKey": "0"}, "value": "x" * 400}
    return cluster.post_json("commit", {"puts": [put]})[0]


def create_tables(cluster):
    input_file = cluster.directory / "rows.jsonl"
    with input_file.open("w") as output:
        for table in TABLES:
            for index in range(ROW_COUNT):
                row = {"table": table, "partitionKey": str(index), "value": "x" * 400}
                output.write(json.dumps(row) + "\n")
    cluster.run_tool("import", "--from", input_file)
    cluster.run_tool("table", "quota", "full", "--bytes", 1_000_000)
    cluster.run_tool("table", "quota", "open", "--bytes", 30_000_000)
    drop = cluster.start_process("drop", "table", "drop", "dropped")
    wait_until(lambda: fetch_put_status(cluster, "dropped") == 429, "the drop's start")
    drop.kill()
    time.sleep(2)
    if cluster.run_tool("table", "list")["unfinishedDrops"] != ["dropped"]:
        raise SetupError("the drop has finished before its kill")


def restore_with_faults(cluster, backup_directory, options):
    """Returns the exit code of the restore."""
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "data/log-0")
    for node_id in cluster.nodes:
        cluster.start_node(node_id)
    cluster.run_tool("bootstrap", *options)
    restore = cluster.start_process("restore", "restore", "--from", backup_directory)
    for _ in range(3):
        time.sleep(random.uniform(1, 3))
        node_id = random.choice(["gateway-0", "gateway-1"])
        print_line(f"kill node_id={node_id} is_restoring={restore.poll() is None}")
        cluster.stop_node(node_id)
        cluster.start_node(node_id)
    return restore.wait()


def run_test(distribution, directory, _):
    cluster = Cluster(
        distribution, directory / "cluster", tolerance=0, shard_count=2, replica_count=1
    ).start_nodes()
    create_tables(cluster)
    expected_states = [cluster.export_table(table)[1] for table in TABLES]
    cluster.run_tool("backup", "--to", directory / "backup")
    for index in range(RESTORE_COUNT):
        if restore_with_faults(cluster, directory / "backup", ["--for-restore"] * (index % 2)):
            return 1, "the restore has failed: " + cluster.read_log("restore")[-600:]
        cluster.run_tool("status", "--wait", "--timeout", 60)
        if [cluster.export_table(table)[1] for table in TABLES] != expected_states:
            return 1, f"the records differ after restore index={index}"
        statuses = [{fetch_put_status(cluster, table) for _ in range(10)} for table in TABLES]
        if statuses != [{429}, {200}, {429}]:
            return 1, f"the puts into tables={TABLES} have statuses={statuses}"
    return 0, f"restore_count={RESTORE_COUNT} kept all records and settings"


run_scenario(run_test)

"""Upgrades a loaded cluster of OLD_DISTRIBUTION, gives it a standby, switches over, forces a failover, and restores."""

import os
import time
from pathlib import Path

from standby_cluster import Cluster, Workload, print_line, run_scenario, run_tool


def run_upgrade(distribution, directory, is_control):
    def create_cluster(name, base_port, cluster_distribution, shard_count):
        return Cluster(
            cluster_distribution,
            directory / name,
            base_port,
            is_single_node=True,
            shard_count=shard_count,
            bind_interval_micros=None,
        )

    east = create_cluster("east", 7400, Path(os.environ["OLD_DISTRIBUTION"]), 2).start_nodes()
    workload = Workload(east, thread_count=3, has_expiry=False, large_share=0.004).start_threads()
    backup = east.start_process("backup", "backup", "--continuous", "--to", directory / "series")
    time.sleep(5)
    if not is_control:
        east.run_tool("checkpoint")
    time.sleep(5)
    backup.kill()
    east.stop_nodes()
    east.distribution = distribution
    print_line(east.run_tool("upgrade", "adopt", check=False))
    east.start_nodes(should_bootstrap=False)
    workload.has_expiry = True
    print_line(east.run_tool("upgrade", "finalize"))
    backup = east.start_process("backup", "backup", "--continuous", "--to", directory / "series")
    west = create_cluster("west", 7500, distribution, 3)
    for node_id in west.nodes:
        west.start_node(node_id)
    west.run_tool("bootstrap", "--for-standby")
    result = west.run_tool(
        "standby", "start", "--primary", east.config_file, "--timeout", 25, check=False
    )
    print_line("standby start", result)
    if result["exitCode"]:
        east.run_tool("checkpoint")
        west.run_tool("standby", "start", "--primary", east.config_file, "--timeout", 90)
    exports = []
    for cluster in (west, east):
        print_line(cluster.run_tool("standby", "promote", "--timeout", 90))
        workload.cluster = cluster
        cluster.stop_nodes()
        cluster.start_nodes(should_bootstrap=False)
        exports += [cluster.export_table("data"), cluster.export_table("data", "--from-log")]
        workload.check_duplicates(cluster, 1 << 62)
    workload.stop_threads()
    time.sleep(5)
    print_line(backup.poll(), east.read_log("backup")[-400:])
    backup.kill()
    east.stop_nodes()
    print_line(west.run_tool("standby", "promote", "--force", "--confirm-primary-stopped"))
    workload.check_duplicates(west, 1 << 62)
    for position, state in exports + [west.export_table("data")]:
        workload.check_state("export", position, state)
    print_line(*(east.list_logged_errors() + west.list_logged_errors())[:10])
    west.stop_nodes()
    report = run_tool(distribution, "verify-backup", "--from", directory / "series", "--passes", 3)
    print_line(report)
    early_commit = workload.commits[len(workload.commits) // 12]
    early_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(early_commit["end_seconds"]))
    for options in ([], ["--time", early_time]):
        target = create_cluster("target", 7600, distribution, 1).start_nodes()
        result = target.run_tool("restore", "--from", directory / "series", *options, check=False)
        print_line(options, result)
        if result["exitCode"] == 0:
            workload.check_state(
                "restore", int(result["restoredPosition"]), target.export_table("data")[1]
            )
            workload.check_duplicates(target, int(result["restoredPosition"]))
        target.delete_cluster()
    return int(
        bool(workload.violations)
    ), f"commit_count={len(workload.commits)} violations={workload.violations[:5]}"


run_scenario(run_upgrade)

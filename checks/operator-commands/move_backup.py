"""Usage: move_backup.py DISTRIBUTION [previous=DISTRIBUTION]

Moves a running continuous backup several times as the manual says, once while a shard has no reader.
Restores of the last copy must equal an exact model. With previous, that release runs the nodes.
"""

import random
import shutil
import sys
import time
from pathlib import Path

from standby_cluster import Cluster, Workload, print_line, run_scenario, run_tool

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
MOVE_COUNT = 5


def copy_backup(source_directory, target_directory):
    generations = sorted(source_directory.glob("generation-*"))
    for pattern in ["unfinished", "manifest", "*"]:
        for generation in generations:
            (target_directory / generation.name).mkdir(parents=True, exist_ok=True)
            for path in generation.glob(pattern):
                target_file = target_directory / generation.name / path.name
                if not target_file.exists():
                    try:
                        shutil.copy(path, target_file)
                    except FileNotFoundError:
                        pass  # The backup has renamed a temporary file.
        time.sleep(1)


def start_backup(cluster, backup_directory):
    return cluster.start_process("backup", "backup", "--continuous", "--to", backup_directory)


def check_restore(distribution, directory, workload, position):
    target = Cluster(distribution, directory / "target", 7500, is_single_node=True)
    target.start_node("node-1")
    target.run_tool("bootstrap", "--for-restore")
    target.run_tool("restore", "--from", directory / f"backup-{MOVE_COUNT}", "--position", position)
    workload.check_state("restore", position, target.export_table("data")[1])
    workload.check_duplicates(target, position)
    target.delete_cluster()


def run_test(distribution, directory, _):
    node_distribution = Path(OPTIONS.get("previous", distribution))
    cluster = Cluster(node_distribution, directory / "cluster", shard_count=2, replica_count=1)
    cluster.start_nodes().distribution = distribution
    workload = Workload(cluster, thread_count=3).start_threads()
    backup = start_backup(cluster, directory / "backup-0")
    time.sleep(10)
    for index in range(MOVE_COUNT):
        has_outage = index == 2 and node_distribution == distribution
        if has_outage:
            cluster.stop_node("reader-0-0")
        copy_backup(directory / f"backup-{index}", directory / f"backup-{index + 1}")
        backup.kill()
        backup = start_backup(cluster, directory / f"backup-{index + 1}")
        time.sleep(8)
        if backup.poll() is not None:
            return 1, "the backup has exited: " + cluster.read_log("backup")[-600:]
        cluster.start_nodes(should_bootstrap=False)
        cluster.run_tool("checkpoint")
    workload.stop_threads()
    workload.check_state("export", *cluster.export_table("data", "--from-log"))
    backup.kill()
    cluster.stop_nodes()
    ranges = run_tool(distribution, "verify-backup", "--from", directory / f"backup-{MOVE_COUNT}")
    print_line(ranges, cluster.read_log("backup")[-1500:])
    positions = sorted(commit["position"] for commit in workload.commits)
    for position in [random.choice(positions[len(positions) // 5 :]), positions[-1]]:
        check_restore(distribution, directory, workload, position)
    return int(bool(workload.violations)), f"commit_count={len(positions)} {workload.violations}"


run_scenario(run_test)

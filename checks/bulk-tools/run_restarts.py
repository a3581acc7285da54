#!/usr/bin/env python3
"""Usage: run_restarts.py DISTRIBUTION_DIRECTORY [--control]

Three `restart` commands overlap under load, while the layout server that grants their permits is
drained, and another is killed. With --control, no node is drained or killed.
"""

import random
import shutil
import socket
import threading
import time

from standby_cluster import Cluster, Workload, print_line, run_scenario

COMMAND_COUNT, TIMEOUT_SECONDS = 3, 400


def is_listening(cluster, node_id):
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", cluster.nodes[node_id]["port"])) == 0


def supervise_nodes(cluster, restarted_ids, overlaps):
    starting_ids = set()
    while True:
        starting_ids = {node_id for node_id in starting_ids if not is_listening(cluster, node_id)}
        for node_id, process in list(cluster.processes.items()):
            if process.poll() == 75:
                if starting_ids:
                    overlaps.append((node_id, sorted(starting_ids)))
                starting_ids.add(node_id)
                restarted_ids.append(node_id)
                cluster.start_node(node_id)
        time.sleep(0.05)


def run_test(distribution, directory, is_control):
    cluster = Cluster(distribution, directory / "cluster")
    cluster.start_nodes()
    cluster.add_node("log-3", ["layout", "sequencer", "storage"])
    cluster.write_config()
    cluster.run_tool("reload")
    cluster.start_nodes(should_bootstrap=False)
    restarted_ids, overlaps = [], []
    arguments = (cluster, restarted_ids, overlaps)
    threading.Thread(target=supervise_nodes, args=arguments, daemon=True).start()
    workload = Workload(cluster, thread_count=3, delay_seconds=0.03).start_threads()
    commands = []
    for index in range(COMMAND_COUNT):
        node_ids = random.sample(list(cluster.nodes), len(cluster.nodes))
        options = ["--gateway-warm-up", 0, "--timeout", TIMEOUT_SECONDS]
        commands.append(cluster.start_process(f"restart-{index}", "restart", *node_ids, *options))
    if not is_control:
        time.sleep(random.uniform(5, 20))
        print_line("drain", cluster.run_tool("drain", "log-0", timeout_seconds=TIMEOUT_SECONDS))
        time.sleep(random.uniform(0, 10))
        cluster.stop_node("log-1")
        cluster.start_node("log-1")
    print_line("exit_codes", [command.wait() for command in commands])
    for index in range(COMMAND_COUNT):
        print_line(cluster.read_log(f"restart-{index}")[-300:])
    cluster.run_tool("drain", "log-0")
    cluster.stop_node("log-0")
    shutil.rmtree(cluster.directory / "data/log-0")
    cluster.stop_node("log-2")
    workload.stop_threads()
    workload.check_state("export", *cluster.export_table("data", "--from-log"))
    message = (
        f"commit_count={len(workload.commits)} restart_count={len(restarted_ids)}"
        f" overlaps={overlaps} violations={workload.violations[:3]}"
    )
    return int(bool(overlaps or workload.violations)), message


run_scenario(run_test)

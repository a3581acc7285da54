"""Usage: interrupted.py DISTRIBUTION power [seconds=150] [tolerance=0] | replacement

Searches all files for deleted values whenever `checkpoint --erase` exits with 0.
`power` shuts down the nodes' file system without a flush, during and directly after erasures.
`replacement` kills the `standby start` of a second standby, and erases before it is repeated.
"""

import fcntl
import os
import random
import signal
import struct
import subprocess
import sys
import time
from collections import Counter

from standby_cluster import Cluster, SetupError, Workload, print_line, run_scenario

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
COUNTS = Counter()


def write_deleted_values(cluster):
    """Returns values that were in the log and in a checkpoint before their deletion."""
    markers = [random.randbytes(12).hex() for _ in range(10)]
    for index, marker in enumerate(markers):
        cluster.put_value("secret", str(index), marker)
        for _ in range(random.choice([0, 0, 8])):
            cluster.put_value("filler", str(index), random.randbytes(450_000).hex())
        if index == 5:
            cluster.run_tool("checkpoint", check=False)
    for index in range(len(markers)):
        cluster.put_value("secret", str(index), "overwritten")
    COUNTS["values"] += len(markers)
    return markers


def find_files(clusters, markers):
    result = subprocess.run(
        ["grep", "-ralF", "-f", "-", *[cluster.directory / "data" for cluster in clusters]],
        input="\n".join(markers),
        capture_output=True,
        text=True,
        env={"LC_ALL": "C", "PATH": "/usr/bin:/bin"},
    )
    return result.stdout.split()


def run_erasure(cluster):
    """Returns whether the command has exited with 0."""
    result = cluster.run_tool("checkpoint", "--erase", "--timeout", 40, check=False)
    print_line("erase", result)
    COUNTS[f"erase_exit_{result['exitCode']}"] += 1
    return result["exitCode"] == 0


def mount_image(cluster):
    subprocess.check_call(["mount", "-o", "loop", "data.img", "data"], cwd=cluster.directory)


def cut_power(cluster):
    descriptor = os.open(cluster.directory / "data", os.O_RDONLY)
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    cluster.stop_nodes()
    subprocess.check_call(["umount", "data"], cwd=cluster.directory)
    mount_image(cluster)
    COUNTS["power_losses"] += 1


def run_power_losses(distribution, directory):
    tolerance = int(OPTIONS.get("tolerance", 0))
    cluster = Cluster(
        distribution,
        directory / "east",
        replica_count=1,
        gateway_count=1,
        is_single_node=tolerance == 0,
    )
    cluster.config_file.write_text("log_capacity_mib = 400\n" + cluster.config_file.read_text())
    subprocess.check_call(
        "mkdir data && truncate -s 2G data.img && mkfs.ext4 -q data.img",
        shell=True,
        cwd=cluster.directory,
    )
    mount_image(cluster)
    cluster.start_nodes()
    workload, markers = Workload(cluster, thread_count=2), []
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 150))
    while time.monotonic() < deadline_seconds:
        if random.random() < 0.5:
            workload.start_threads()
        markers += write_deleted_values(cluster)
        if not find_files([cluster], markers):
            raise SetupError("no file has a value before the erasure")
        if random.random() < 0.6:
            command = cluster.start_process("erase", "checkpoint", "--erase")
            time.sleep(random.uniform(0.5, 4))
            cut_power(cluster)
            command.kill()
            cluster.start_nodes(should_bootstrap=False)
        if not any(run_erasure(cluster) for _ in range(3)):
            workload.violations.append("three erasures have failed")
        cut_power(cluster)
        if files := find_files([cluster], markers):
            print_line("VIOLATION", files)
            workload.violations.append(files)
        cluster.start_nodes(should_bootstrap=False)
        workload.stop_threads()
    workload.check_state("final state", *cluster.export_table("data"))
    COUNTS["commits"] = len(workload.commits)
    return workload.violations


def start_empty_standby(distribution, directory, base_port):
    standby = Cluster(distribution, directory, base_port, is_single_node=True)
    standby.start_node("node-1")
    standby.run_tool("bootstrap", "--for-standby")
    return standby


def interrupt_start(standby, primary):
    """Kills the command once the primary has logged its change."""
    log_size = len(primary.read_log("node-1"))
    command = standby.start_process("start", "standby", "start", "--primary", primary.config_file)
    while "the replication changes" not in primary.read_log("node-1")[log_size:]:
        if command.poll() is not None:
            raise SetupError("the command has ended without a change")
        time.sleep(0.001)
    command.kill()


def run_replacement(distribution, directory):
    east = Cluster(distribution, directory / "east", is_single_node=True).start_nodes()
    west = start_empty_standby(distribution, directory / "west", 7500)
    west.run_tool("standby", "start", "--primary", east.config_file)
    north = start_empty_standby(distribution, directory / "north", 7600)
    workload, markers = Workload(east, thread_count=1).start_threads(), []

    def check_erasure(description, clusters):
        is_erased = run_erasure(east)
        files = find_files(clusters, markers)
        print_line(f"{description}: is_erased={is_erased} files={files}")
        if is_erased and files:
            workload.violations.append((description, files))

    markers += write_deleted_values(east)
    interrupt_start(north, east)
    check_erasure("unfinished replacement", [east, west, north])
    markers += write_deleted_values(east)
    west.stop_nodes()
    check_erasure("previous standby down", [east, west, north])
    west.start_node("node-1")
    east.stop_nodes()
    east.start_node("node-1")
    markers += write_deleted_values(east)
    check_erasure("restarted primary", [east, west, north])
    north.run_tool("standby", "start", "--primary", east.config_file)
    markers += write_deleted_values(east)
    check_erasure("finished replacement", [east, north])
    workload.stop_threads()
    north.run_tool("standby", "promote")
    workload.check_state("promoted standby", *north.export_table("data"))
    COUNTS["commits"] = len(workload.commits)
    return workload.violations


def run_test(distribution, directory, _):
    scenario = run_power_losses if "power" in sys.argv else run_replacement
    violations = scenario(distribution, directory)
    return int(bool(violations)), f"{dict(COUNTS)} violations={violations}"


run_scenario(run_test)

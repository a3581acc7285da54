"""Shuts down the file system of a backup without a flush, and checks what remains. --retention 0 deletes generations meanwhile."""

import fcntl
import os
import random
import shutil
import struct
import subprocess
import time

from standby_cluster import Cluster, Workload, print_line, run_scenario, run_tool

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run_power_losses(distribution, work_directory, is_control):
    image_file, mount_directory = work_directory / "backup.img", work_directory / "mount"
    mount_directory.mkdir()
    subprocess.check_call(
        f"truncate -s 2G {image_file} && mkfs.ext4 -q {image_file} && mount -o loop,noauto_da_alloc {image_file} {mount_directory}",
        shell=True,
    )
    cluster = Cluster(
        distribution,
        work_directory / "source",
        is_single_node=True,
        shard_count=2,
        bind_interval_micros=None,
    )
    cluster.config_file.write_text("log_capacity_mib = 300\n" + cluster.config_file.read_text())
    cluster.start_nodes()
    workload = Workload(
        cluster, thread_count=2, large_share=0.01, delay_seconds=0.02
    ).start_threads()
    series, single, reported_position, last_position = (
        mount_directory / "a/series",
        mount_directory / "b/single",
        0,
        0,
    )
    for round_index in range(int(os.environ.get("ROUND_COUNT", 12))):
        if round_index % 3 == 2:
            cluster.run_tool("checkpoint")
            reported_position = 0
            shutil.rmtree(single, ignore_errors=True)
            subprocess.check_call(["sync", "-f", mount_directory])
        continuous = cluster.start_process(
            "continuous", "backup", "--continuous", "--retention", 0, "--to", series
        )
        if round_index % 2:
            reported_position = int(
                cluster.run_tool("backup", "--to", single, "--no-verify", check=False).get(
                    "lastPosition", reported_position
                )
            )
            processes = [continuous]
        else:
            processes = [continuous, cluster.start_process("single", "backup", "--to", single)]
            time.sleep(random.uniform(2, 8))
        if continuous.poll() is not None:
            workload.violations.append(
                "the continuous backup has exited: " + cluster.read_log("continuous")[-500:]
            )
        descriptor = os.open(mount_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        for process in processes:
            process.kill()
            process.wait()
        subprocess.check_call(
            f"umount {mount_directory} && mount -o loop,noauto_da_alloc {image_file} {mount_directory}",
            shell=True,
        )
        for directory, minimum_position in ((series, last_position), (single, reported_position)):
            report = run_tool(distribution, "verify-backup", "--from", directory, check=False)
            print_line(
                round_index,
                directory.name,
                sorted(path.name for path in directory.glob("generation*")),
                report.get("lastPosition"),
                report["stderr"][-200:].strip(),
            )
            if int(report.get("lastPosition", 0)) < minimum_position:
                workload.violations.append((directory.name, minimum_position, report))
            if directory == series:
                last_position = int(report.get("lastPosition", 0))
    workload.stop_threads()
    cluster.stop_nodes()
    target = Cluster(
        distribution, work_directory / "target", 9400, is_single_node=True
    ).start_nodes()
    workload.check_state(
        "restore",
        int(target.run_tool("restore", "--from", series)["restoredPosition"]),
        target.export_table("data")[1],
    )
    return (
        (1, str(workload.violations)[:2000])
        if workload.violations
        else (0, f"commit_count={len(workload.commits)}")
    )


run_scenario(run_power_losses)

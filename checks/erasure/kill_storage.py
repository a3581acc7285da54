"""Usage: kill_storage.py DISTRIBUTION [seconds=150] [full=1]

Kills the only storage node during overlapping erasures, which finish empty log files, and compares
the records with an exact model. With full=1 it then fills the disk, deletes a value and erases it.
"""

import random
import sys
import threading
import time
from collections import Counter

from standby_cluster import Cluster, SetupError, Workload, print_line, run_scenario

OPTIONS = dict(argument.split("=") for argument in sys.argv[2:] if "=" in argument)
COUNTS = Counter()


def repeat_erasures(cluster, stop_event):
    while not stop_event.is_set():
        result = cluster.run_tool("checkpoint", "--erase", "--timeout", 20, check=False)
        COUNTS[f"erase_exit_{result['exitCode']}"] += 1


def erase_on_full_disk(cluster):
    """Returns the files that have the deleted value after a confirmed erasure."""
    marker = random.randbytes(12).hex()
    cluster.put_value("secret", "1", marker)
    for index in range(2000):
        key = {"table": "filler", "partitionKey": str(index)}
        put = {"key": key, "value": random.randbytes(450_000).hex()}
        if "disk_full" in str(cluster.post_json("commit", {"puts": [put]})[1]):
            break
    else:
        raise SetupError("the disk has not filled")
    cluster.run_tool("delete", "secret", "1")
    for _ in range(3):
        result = cluster.run_tool("checkpoint", "--erase", "--timeout", 40, check=False)
        print_line(result)
        COUNTS[f"full_erase_exit_{result['exitCode']}"] += 1
        if result["exitCode"] == 0:
            paths = cluster.directory.glob("data/log-0/*")
            return [path for path in paths if marker.encode() in path.read_bytes()]
    return []


def run_test(distribution, directory, _):
    cluster = Cluster(
        distribution, directory / "cluster", tolerance=0, replica_count=1, gateway_count=1
    )
    cluster.config_file.write_text("log_capacity_mib = 256\n" + cluster.config_file.read_text())
    cluster.start_nodes()
    workload, stop_event = Workload(cluster, thread_count=3), threading.Event()
    threads = [
        threading.Thread(target=repeat_erasures, args=(cluster, stop_event)) for _ in range(2)
    ]
    for thread in threads:
        thread.start()
    deadline_seconds = time.monotonic() + int(OPTIONS.get("seconds", 150))
    while time.monotonic() < deadline_seconds:
        if random.random() < 0.6:
            workload.start_threads()
        time.sleep(random.uniform(1, 5))
        cluster.stop_node("log-0")
        cluster.start_nodes(should_bootstrap=False)
        workload.stop_threads()
        COUNTS["kills"] += 1
    stop_event.set()
    for thread in threads:
        thread.join()
    workload.violations += cluster.list_logged_errors()
    if OPTIONS.get("full") == "1":
        workload.violations += erase_on_full_disk(cluster)
    workload.check_state("scan", *cluster.export_table("data"))
    workload.check_state("log", *cluster.export_table("data", "--from-log"))
    COUNTS["commits"] = len(workload.commits)
    return int(bool(workload.violations)), f"{dict(COUNTS)} violations={workload.violations}"


run_scenario(run_test)

"""Compares a promoted standby with a primary that evicts, after cut links and restarts of both."""

import random
import threading
import time

from regions import Region, set_link, start_pair
from standby_cluster import ENVIRONMENT, Workload, encode_bytes, run_scenario

ROLES = {"node-1": "layout sequencer storage reader gateway"}
ENVIRONMENT["SEALSTORE_JAVA_OPTIONS"] += " -Dsealstore.readerMemoryLimitMiB=48"


def write_sections(cluster, workload):
    while workload.is_running:
        key = {"table": "bulk", "partitionKey": str(random.randrange(1200))}
        puts = [
            {"key": key | {"sortKey": str(index)}, "value": encode_bytes(random.randbytes(10_000))}
            for index in range(10)
        ]
        cluster.post_json("commit", {"puts": puts})
        time.sleep(0.01)


def check_copy(distribution, directory, is_control):
    east = Region(distribution, directory / "east", 1, ROLES)
    west = Region(distribution, directory / "west", 2, ROLES)
    start_pair(east, west)
    workload = Workload(east, thread_count=4, large_share=0).start_threads()
    writer = threading.Thread(target=write_sections, args=(east, workload))
    writer.start()
    for restarted_cluster in [None, west, None, east, None]:
        time.sleep(8)
        if restarted_cluster:
            restarted_cluster.stop_nodes()
            restarted_cluster.start_all()
        else:
            set_link(False)
            time.sleep(4)
            set_link(True)
    workload.stop_threads()
    writer.join()
    expected = east.export_table("bulk")[1]
    west.run_tool("standby", "promote", "--timeout", 60)
    workload.check_state("west", *west.export_table("data"))
    workload.check_duplicates(west, 1 << 62)
    is_equal = west.export_table("bulk")[1] == expected
    violations = workload.violations[:3] + west.list_logged_errors()[:3]
    return int(bool(violations) or not is_equal), f"{is_equal=} {violations=}"


run_scenario(check_copy)

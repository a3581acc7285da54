"""Blind puts while the only reader of one shard is paused, and then killed.

With --control, no record of the other shard is due.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from standby_cluster import Cluster, SetupError, run_scenario


def check_outage(distribution, directory, is_control):
    cluster = Cluster(distribution, directory / "cluster", shard_count=2, is_single_node=True)
    cluster.start_nodes()

    def put_holds(names, get_millis):
        puts = [
            {
                "key": {"table": "hold", "partitionKey": name},
                "value": "held",
                "timeToLiveMillis": get_millis(),
            }
            for name in names
        ]
        return cluster.post_json("commit", {"puts": puts, "options": {"timeoutMillis": 2000}})

    names = [f"due-{index}" for index in range(5000)]
    if put_holds(names, lambda: 600_000 if is_control else random.randint(3000, 40_000))[0] != 200:
        raise SetupError("a commit has failed before the outage")
    errors = {}
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        cluster.processes["reader-1-0"].send_signal(signal_number)
        time.sleep(4)
        with ThreadPoolExecutor(8) as pool:
            replies = pool.map(lambda index: put_holds([str(index)], lambda: 600_000), range(64))
            errors[signal_number.name] = [reply for status, reply in replies if status != 200]
    summary = {name: (len(replies), replies[:1]) for name, replies in errors.items()}
    return int(any(errors.values())), f"failures of 64 puts: {summary}"


run_scenario(check_outage)

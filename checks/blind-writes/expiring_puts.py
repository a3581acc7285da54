"""Compares blind puts with short times to live with the change feed. --control has no faults."""

import collections
import http.client
import json
import random
import threading
import time

from standby_cluster import Cluster, inject_faults, print_line, run_scenario


def write_holds(cluster, key_count, stop_event, positions_by_value):
    connections = {}
    while not stop_event.wait(0.01):
        value = "%x" % random.getrandbits(64)
        puts = [
            {
                "key": {"table": "hold", "partitionKey": f"{key_count}-{index}"},
                "value": value,
                "timeToLiveMillis": random.randint(1, 6 * key_count),
            }
            for index in random.sample(range(key_count), 2)
        ]
        status, reply = cluster.post_json("commit", {"puts": puts}, connections)
        if status == 200:
            positions_by_value[value] = reply["position"]


def read_events(cluster, first_position, last_position):
    port = cluster.nodes["gateway-0"]["port"] + 1
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=20)
    connection.request("GET", f"/v1/changes?after={first_position}&table=hold")
    for line in connection.getresponse():
        if line.startswith(b"data:"):
            event = json.loads(line[5:])
            if int(event["position"]) >= last_position:
                return
            yield event


def check_puts(distribution, directory, is_control):
    cluster = Cluster(distribution, directory / "cluster", shard_count=2).start_nodes()
    first_position = cluster.put_value("other", "start", "")
    positions_by_value, stop_event = {}, threading.Event()
    threads = [
        threading.Thread(target=write_holds, args=(cluster, count, stop_event, positions_by_value))
        for count in [3] * 6 + [100] * 6
    ]
    if not is_control:
        threads.append(threading.Thread(target=inject_faults, args=(cluster, stop_event, 2)))
    for thread in threads:
        thread.start()
    time.sleep(40)
    stop_event.set()
    for thread in threads:
        thread.join()
    time.sleep(3)
    expiries, counts, commit_count = {}, collections.Counter(), len(positions_by_value)
    for event in read_events(cluster, first_position, cluster.put_value("hold", "end", "")):
        for key in event["deletes"]:
            counts["deletes" if expiries.pop(key["partitionKey"], 0) else "surplus_deletes"] += 1
        for put in event["puts"]:
            name, commit_millis = put["key"]["partitionKey"], int(event["commitTimeMillis"])
            if expiries.get(name, commit_millis) < commit_millis:
                counts[f"omitted_deletes:{(commit_millis - expiries[name]) // 100 * 100}ms"] += 1
            expiries[name] = int(put["expiryTimeMillis"])
            if positions_by_value.get(put["value"]) == event["position"]:
                del positions_by_value[put["value"]]
    print_line(f"{commit_count=}", dict(counts))
    errors = cluster.list_logged_errors()[:5]
    return (
        int(bool(positions_by_value or expiries or counts["surplus_deletes"] or errors)),
        f"lost_count={len(positions_by_value)} unpurged_count={len(expiries)} {errors=}",
    )


run_scenario(check_puts)

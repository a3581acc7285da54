"""Deletes 24,500 of 25,000 idempotency keys, restarts the cluster, and repeats every payment."""

import collections
import threading
from concurrent.futures import ThreadPoolExecutor

from standby_cluster import Cluster, SetupError, run_scenario

KEY_COUNT = 25_000
KEPT_KEY_INTERVAL = 50


def send_payments(cluster):
    local = threading.local()

    def send_payment(index):
        body = {
            "additions": [{"key": {"table": "payment", "partitionKey": "total"}, "delta": 1}],
            "idempotencyKey": f"{'deleted' if index % KEPT_KEY_INTERVAL else 'kept'}{index:0200}",
        }
        return cluster.post_json("commit", body, vars(local).setdefault("connections", {}))[0]

    with ThreadPoolExecutor(32) as pool:
        statuses = collections.Counter(pool.map(send_payment, range(KEY_COUNT)))
    if statuses[200] != KEY_COUNT:
        raise SetupError(f"payments have failed with {statuses=}")


def check_deletions(distribution, directory, is_control):
    cluster = Cluster(distribution, directory / "cluster", shard_count=2, is_single_node=True)
    send_payments(cluster.start_nodes())
    position = cluster.post_json("position", {})[1]["position"]
    body = {"prefix": "deleted", "throughPosition": position}
    reply = cluster.post_json("delete-idempotency-keys", body)
    cluster.run_tool("backup", "--to", directory / "backup")
    cluster.run_tool("checkpoint")
    cluster.stop_nodes()
    send_payments(cluster.start_nodes(should_bootstrap=False))
    totals = list(cluster.export_table("payment")[1].values())
    errors = cluster.list_logged_errors()[:5]
    is_right = totals == [2 * KEY_COUNT - KEY_COUNT // KEPT_KEY_INTERVAL] and not errors
    return int(not is_right), f"{reply=} {totals=} {errors=}"


run_scenario(check_deletions)

import http.client
import json
import random

from standby_cluster import Cluster, print_line, run_scenario

K = {"table": "t", "partitionKey": "lost"}
R = {"table": "t", "partitionKey": "lost"}
W = {"table": "t", "partitionKey": "w"}


def probe(c, label, P, L, T):
    print_line("=====", label, P)

    def go(name, path, body):
        body.setdefault("options", {})["timeoutMillis"] = 2500
        st, r = c.post_json(path, body)
        print(
            ("  OK!! " if st == 200 else "       ") + name,
            path,
            st,
            json.dumps(r)[:150],
            flush=True,
        )

    put = [{"key": W, "value": "x"}]
    cases = [
        ("read", {"keys": [K]}),
        ("scan", R),
        ("scan-counters", R),
        ("scan-table", {"table": "t"}),
        ("position", {}),
        ("transaction-id", {}),
        ("delete-range", R),
        ("commit", {"puts": put}),
        ("commit", {"conditions": [{"key": K, "exists": False}], "puts": put}),
        ("rollback", {"idempotencyKey": "pay"}),
        ("outcome", {"transactionId": T}),
        ("read-feed", {"feed": "f"}),
        ("delete-idempotency-keys", {"key": "zz"}),
    ]
    for o in [{"minimumPosition": P}, {"atPosition": P}] + ([{"logId": L}] if L else []):
        for path, b in cases:
            if "atPosition" in o and path not in (
                "read",
                "scan",
                "scan-table",
                "scan-counters",
                "delete-range",
            ):
                continue
            go(list(o)[0], path, dict(b, options=dict(o)))
    go("stale min", "read", {"keys": [K], "options": {"stale": True, "minimumPosition": P}})
    go("readSet", "commit", {"readSet": {"position": P, "keys": [K]}, "puts": put})
    go("readSet nowrites", "commit", {"readSet": {"position": P, "keys": [K]}})
    go("unchanged", "commit", {"conditions": [{"range": R, "unchangedSince": P}], "puts": put})
    go(
        "unchanged barrier",
        "commit",
        {
            "conditions": [{"range": R, "unchangedSince": P}],
            "puts": put,
            "options": {"barrier": True},
        },
    )
    go(
        "unchanged key",
        "commit",
        {
            "conditions": [{"range": R, "unchangedSince": P}],
            "puts": put,
            "idempotencyKey": str(random.random()),
        },
    )
    go("through", "delete-range", dict(R, throughPosition=P))
    go("through", "delete-idempotency-keys", dict(key="zz", throughPosition=P))
    go("after", "read-feed", {"feed": "f", "after": P})
    go("ack", "acknowledge-feed", {"feed": "f", "position": P})
    go("id", "outcome", {"transactionId": T})
    h = http.client.HTTPConnection("127.0.0.1", c.nodes["node-1"]["port"] + 1, timeout=12)
    h.request("GET", "/v1/changes?after=" + P)
    print("   changes", h.getresponse().status)
    h.close()


def s(d, directory, c):
    mk = lambda n, p: Cluster(d, directory / n, p, is_single_node=True, bind_interval_micros=None)

    def failover(p, s, name):
        s.start_node("node-1")
        s.run_tool("bootstrap", "--for-standby")
        s.run_tool("standby", "start", "--primary", p.config_file, "--timeout", 60)
        s.stop_nodes()
        L = p.post_json("position", {})[1]["logId"]
        for i in range(20):
            p.put_value("t", "pad", str(i))
        T = p.post_json("transaction-id", {})[1]["transactionId"]
        P = p.post_json(
            "commit",
            {"puts": [{"key": K, "value": name}], "transactionId": T, "idempotencyKey": "pay"},
        )[1]["position"]
        p.stop_nodes()
        s.start_node("node-1")
        s.run_tool("status", "--wait", "--timeout", 10, check=False)
        print_line(s.run_tool("standby", "promote", "--force", "--confirm-primary-stopped"))
        s.put_value("t", "b", name)
        return P, L, T

    east = mk("east", 7400).start_nodes()
    west = mk("west", 7500)
    north = mk("north", 7600)
    east.put_value("t", "a", "1")
    east.run_tool("feed", "create", "f")
    a = failover(east, west, "one")
    probe(west, "failover", *a)
    b = failover(west, north, "two")
    cur = north
    for i in (1, 2):
        cur.run_tool("backup", "--to", directory / f"b{i}")
        cur.stop_nodes()
        cur = mk(f"r{i}", 7700 + i * 10).start_nodes()
        print_line(cur.run_tool("restore", "--from", directory / f"b{i}"))
        probe(cur, f"restore {i}", *(b if i == 1 else a))
    return 0, ""


run_scenario(s)

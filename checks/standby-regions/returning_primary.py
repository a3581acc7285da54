import random
import signal
import threading
import time

from regions import Region, set_link, start_pair
from standby_cluster import print_line, run_scenario


def s(d, directory, c):
    roles = {
        "n1": "layout sequencer storage",
        "n2": "layout sequencer storage reader",
        "n3": "layout sequencer storage",
    }
    east = Region(
        d,
        directory / "east",
        1,
        dict(roles, spare="layout sequencer storage", gw="reader gateway"),
        1,
    )
    west = Region(
        d, directory / "west", 2, dict(roles, n1="layout sequencer storage reader gateway"), 1
    )
    start_pair(east, west)
    east.start_supervisor()
    log = []
    cur = [east]

    def load():
        while True:
            t = time.monotonic()
            k = str(random.random())
            st, r = cur[0].post_json(
                "commit",
                {
                    "puts": [{"key": {"table": "t", "partitionKey": k}, "value": "x"}],
                    "options": {"timeoutMillis": 12000},
                },
            )
            log.append((t, time.monotonic(), st, k, r))
            time.sleep(0.01 if st == 200 else 0.1)

    for _ in range(6):
        threading.Thread(target=load, daemon=True).start()

    def rep(l, t0):
        e = [x for x in log if x[1] > t0]
        print_line(
            l,
            {s: sum(x[2] == s for x in e) for s in {x[2] for x in e}},
            {
                x[4].get("message", "")[:110]
                for x in e
                if x[2] != 200 and "transactionId" not in x[4].get("message", "")
            },
        )

    def up(c, n=60):
        return c.run_tool("status", "--wait", "--timeout", n, check=False)["exitCode"]

    t = time.monotonic()
    east.stop_nodes()
    east.start_all()
    print_line("full restart, live standby", up(east))
    time.sleep(2)
    rep("", t)
    set_link(False)
    t = time.monotonic()
    print_line(
        "rolling", east.run_tool("restart", "--timeout", 150, check=False, timeout_seconds=200)
    )
    rep("rolling restart, cut", t)
    t = time.monotonic()
    print_line(east.run_tool("drain", "n1", "--timeout", 40, check=False))
    time.sleep(7)
    rep("drain, cut", t)
    set_link(True)
    time.sleep(13)
    ids = ["n1", "n2", "n3", "spare"]
    east.signal_nodes(signal.SIGSTOP, *ids)
    set_link(False)
    print_line(
        west.run_tool("standby", "promote", "--force", "--confirm-primary-stopped", check=False)
    )
    t = time.monotonic()
    east.signal_nodes(signal.SIGCONT, *ids)
    time.sleep(15)
    rep("resumed (expect no 200)", t)
    print_line(
        "stale",
        east.post_json(
            "read",
            {
                "keys": [{"table": "t", "partitionKey": "a"}],
                "options": {"stale": True, "timeoutMillis": 2000},
            },
        ),
    )
    print_line(
        "export",
        east.run_tool(
            "export",
            "t",
            "--to",
            directory / "e.jsonl",
            "--from-log",
            check=False,
            timeout_seconds=100,
        ),
    )
    t = time.monotonic()
    east.stop_nodes()
    east.start_all()
    time.sleep(25)
    rep("restarted (expect no 200)", t)
    print_line(
        east.run_tool(
            "standby",
            "export-lost",
            "--primary",
            west.config_file,
            "--to",
            directory / "lost.jsonl",
            check=False,
        )
    )
    lost = (directory / "lost.jsonl").read_text()
    west.run_tool("export", "t", "--to", directory / "w.jsonl")
    w = (directory / "w.jsonl").read_text()
    acked = [x[3] for x in log if x[2] == 200]
    print_line(
        "acked",
        len(acked),
        "missing",
        sum(f'"{k}"' not in w and f'"{k}"' not in lost for k in acked),
        "lost lines",
        lost.count("\n"),
    )
    print_line(*(east.list_logged_errors() + west.list_logged_errors())[:8])
    return 0, ""


run_scenario(s)

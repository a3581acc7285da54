"""Usage: worker.py DIST DIRECTORY URLS ROLE NAME. Records one client's history until DIRECTORY/stop-ROLE exists."""

import sys

distribution, directory, urls, role, name = sys.argv[1:6]
sys.path.insert(0, distribution + "/python")
import json
import os
import random
import threading
import time
from datetime import datetime, timedelta, timezone

from sealstore import (
    Client,
    IdempotencyKey,
    Key,
    NotAppliedError,
    OutcomeUnknownError,
    SealstoreError,
)
from sealstore._gateways import Deadline

output, output_lock = open(f"{directory}/{role}-{name}.jsonl", "a", buffering=1), threading.Lock()
COLD_COUNT = int(os.environ.get("COLD_COUNT", 3000))


def write_line(**fields):
    with output_lock:
        output.write(json.dumps(fields) + "\n")


def is_running():
    return not os.path.exists(f"{directory}/stop-{role}")


def create_client(identity):
    return Client(urls, directory + "/cluster/credentials", identity=identity, timeout_seconds=6)


def format_key(key):
    return f"{key.table}/{key.partition_key.decode()}/{key.sort_key.decode()}"


def get_tag(value):
    return None if value is None else value.split(b"|")[0].decode()


def choose_key():
    if random.random() < 0.5:
        return Key("cold", f"p{random.randrange(COLD_COUNT)}", f"s{random.randrange(3)}")
    return Key("hot", f"p{random.randrange(12)}", f"s{random.randrange(6)}")


def run_function(tx, attempt_id, request_id):
    reads = []
    for _ in range(random.randrange(4)):
        key = choose_key()
        if random.random() < 0.6:
            reads.append(["get", format_key(key), get_tag(tx.get(key))])
        else:
            limit = random.choice([None, 1, 2])
            rows = tx.scan(key.table, key.partition_key, limit=limit)
            reads.append(
                [
                    "scan",
                    f"{key.table}/{key.partition_key.decode()}",
                    limit,
                    [[format_key(row), get_tag(value)] for row, value in rows.items()],
                ]
            )
        if random.random() < 0.02:
            time.sleep(random.random() * 3)
    is_large = random.random() < 0.004
    for _ in range(12 if is_large else random.randint(1, 3)):
        key = choose_key()
        if random.random() < 0.2:
            tx.delete(key)
        else:
            padding = os.urandom(100000 if is_large else 12000 if key.table == "cold" else 4).hex()[
                : 100000 if is_large else 12000
            ]
            tx.put(
                key,
                f"{attempt_id}|{padding}",
                random.choice(
                    [
                        None,
                        None,
                        timedelta(seconds=random.uniform(0.1, 40 if key.table == "cold" else 2)),
                    ]
                ),
            )
    tx.add_to_counter(Key("hot", "count"), 1)
    tx.put(Key("txlog", request_id), json.dumps(reads) + "|")
    return attempt_id


def run_writer(index):
    client = create_client(random.choice(["read-write", "shop"]))
    for sequence in range(10**9):
        if not is_running():
            return
        request_id = f"{name}-{index}-{sequence}"
        key = random.choice(
            [
                None,
                IdempotencyKey("hot/" + request_id, lifetime=timedelta(minutes=5)),
                IdempotencyKey(
                    "hot/" + request_id,
                    deadline=datetime.now(timezone.utc) + timedelta(seconds=100),
                ),
            ]
        )
        start_time, outcome, position = time.time(), "unknown", None
        try:
            position = client.run_transaction(
                lambda tx: run_function(tx, f"{request_id}.{random.randrange(9999)}", request_id),
                idempotency_key=key,
            ).position
            outcome = "committed"
        except NotAppliedError as error:
            outcome = "refused:" + error.reason
        except OutcomeUnknownError as error:
            for _ in range(8):
                try:
                    position = client.resolve_outcome(error.transaction_id)
                    outcome = "refused:resolved" if position is None else "committed"
                    break
                except OutcomeUnknownError:
                    time.sleep(1)
        write_line(
            id=request_id, outcome=outcome, position=position, start=start_time, end=time.time()
        )
        time.sleep(0.03)


def run_reader(index):
    gateways = create_client("reports")._gateways
    positions = []
    while is_running():
        key, start_time, options = choose_key(), time.time(), {}
        if positions and random.random() < 0.4:
            options = {"atPosition": random.choice(positions[-2000:])}
        elif random.random() < 0.2:
            options = {"stale": True}
        send = lambda operation, body: gateways.send_request(operation, body, Deadline(6))
        try:
            if random.random() < 0.01:
                scope, request, rows = key.table + "/", {"table": key.table, "options": options}, []
                while request:
                    page = send("scan-table", request)
                    rows, request = rows + page["records"], page.get("next")
            elif random.random() < 0.5:
                scope = f"{key.table}/{key.partition_key.decode()}/"
                page = send(
                    "scan",
                    {
                        "table": key.table,
                        "partitionKey": key.partition_key.decode(),
                        "options": options,
                    },
                )
                rows = page["records"]
            else:
                scope = format_key(key)
                page = send(
                    "read",
                    {
                        "keys": [
                            {
                                "table": key.table,
                                "partitionKey": key.partition_key.decode(),
                                "sortKey": key.sort_key.decode(),
                            }
                        ],
                        "options": options,
                    },
                )
                rows = [row for row in page["records"] if "value" in row]
            positions.append(page["position"])
            write_line(
                scope=scope,
                position=int(page["position"]),
                options=options,
                start=start_time,
                end=time.time(),
                rows=[["/".join(row["key"].values()), int(row["version"])] for row in rows],
            )
        except SealstoreError as error:
            write_line(error=str(error)[:150])
        time.sleep(0.03)


def run_denied_reader(index):
    """The identity has no grant for the table hot."""
    key = {"table": "hot", "partitionKey": "p1", "sortKey": "s1"}
    requests = [
        ("read", {"keys": [key]}),
        ("read", {"keys": [key], "options": {"stale": True}}),
        ("scan-table", {"table": "hot"}),
        ("read-feed", {"feed": "reference"}),
        ("commit", {"deletes": [key]}),
        ("delete-range", {"table": "hot", "partitionKey": "p1"}),
    ]
    gateway = create_client(["marketing", "revoked"][index // 3])._gateways._gateways
    gateway = sorted(gateway, key=lambda entry: entry._url)[index % 3]
    while is_running():
        operation, body = random.choice(requests)
        try:
            write_line(
                leak=operation,
                reply=str(gateway.post_request(operation, body, 8, Deadline(8)))[:200],
            )
        except SealstoreError as error:
            write_line(denial=getattr(error, "reason", "unknown"))
        time.sleep(0.1)


def run_consumer(index):
    client, feed = create_client("reports"), None
    while is_running():
        try:
            if feed is None or random.random() < 0.002:
                feed, previous = client.open_named_feed(name), None
            page = feed.read_page()
            events = [
                {
                    "position": tx.position,
                    "deletes": [format_key(key) for key in tx.deletes],
                    "puts": [
                        [
                            format_key(put.key),
                            get_tag(put.value),
                            put.expiry_time and put.expiry_time.timestamp(),
                        ]
                        for put in tx.puts
                    ],
                    "expired": [format_key(key) for key in tx.expired],
                    "counters": list(tx.counters.values()),
                }
                for tx in page.transactions
            ]
            write_line(
                after=previous,
                position=page.position,
                latest=page.latest_position,
                events=events,
                time=time.time(),
                log_time=page.log_time and page.log_time.timestamp(),
            )
            previous = page.position
            if random.random() < 0.1:
                feed.acknowledge()
            time.sleep(
                random.uniform(0, 25) if name != "reference" and random.random() < 0.02 else 0.05
            )
        except SealstoreError as error:
            write_line(error=str(error)[:200], time=time.time())
            time.sleep(0.3)


target, thread_count = {
    "writer": (run_writer, 8),
    "reader": (run_reader, 4),
    "denied": (run_denied_reader, 6),
    "feed": (run_consumer, 1),
}[role]
for thread_index in range(thread_count):
    threading.Thread(target=target, args=(thread_index,)).start()

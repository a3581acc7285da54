"""Times expiry, counters, idempotency keys and deletions through Java, HTTP and Python.

One client makes one call at a time, beside the onsale data of each scale. Every result is checked.
"""

import http.client
import importlib
import itertools
import json
import statistics
import sys
import time
import uuid
from datetime import timedelta
from urllib.parse import urlsplit

from .cluster import ROOT_DIRECTORY
from .table import Table
from .workload import run_workload

sys.path.append(str(ROOT_DIRECTORY / "python"))
sealstore = importlib.import_module("sealstore")

TABLE = "api-lifecycle"
VALUE = "x" * 100
LIFETIME_MILLIS = 60_000
MAXIMUM = 2**31 - 1
BATCH_SIZE = 10_000
MIN_CALL_COUNT = 3


def add_arguments(parser):
    parser.add_argument("--scales", nargs="+", default=["0.01", "1"], help="ascending; 1 is 40M records")
    parser.add_argument("--millis", type=int, default=1000, help="measured time per call (%(default)s)")
    parser.set_defaults(local_options="--shards 2", bench_options="--warm-up 10 --duration 1")


class HttpCalls:
    """The calls as requests on one connection, in a new partition."""

    def __init__(self, url):
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)
        self.run_id = str(uuid.uuid4())
        self.key = {"table": TABLE, "partitionKey": self.run_id}

    def post_request(self, operation, body):
        self.connection.request("POST", f"/v1/{operation}", json.dumps(body), {"Content-Type": "application/json"})
        response = self.connection.getresponse()
        if response.status != 200:
            raise SystemExit(f"operation={operation} failed: {response.read()}")
        return json.load(response)

    def put_record(self, time_to_live_millis=None, **fields):
        expiry = {"timeToLiveMillis": time_to_live_millis} if time_to_live_millis else {}
        return self.post_request("commit", {"puts": [{"key": self.key, "value": VALUE, **expiry}], **fields})

    def put_if_value_matches(self):
        self.put_record(conditions=[{"key": self.key, "value": VALUE}])

    def has_record(self):
        return "value" in self.post_request("read", {"keys": [self.key]})["records"][0]

    def add_to_counter(self, index):
        addition = {"key": self.key | {"sortKey": str(index)}, "delta": 1, "maximum": MAXIMUM}
        self.post_request("commit", {"additions": [addition]})

    def count_counters(self):
        return len(self.post_request("scan-counters", self.key)["counters"])

    def commit_request(self, name):
        fields = {"idempotencyKey": name, "idempotencyLifetimeMillis": LIFETIME_MILLIS, "storedResult": VALUE}
        return self.put_record(**fields)["duplicate"]

    def delete_key(self, name):
        return self.post_request("delete-idempotency-keys", {"key": name})["deletedCount"] == "1"

    def delete_keys(self):
        return int(self.post_request("delete-idempotency-keys", {"prefix": self.run_id})["deletedCount"])

    def fill_range(self, record_count):
        for start in range(0, record_count, BATCH_SIZE):
            indexes = range(start, min(record_count, start + BATCH_SIZE))
            puts = [{"key": self.key | {"sortKey": str(index)}, "value": VALUE} for index in indexes]
            self.post_request("commit", {"puts": puts, "deletes": [self.key]})

    def delete_range(self):
        deleted_count, request = 0, self.key
        while request:
            reply = self.post_request("delete-range", request)
            deleted_count, request = deleted_count + reply["deletedCount"], reply.get("next")
        return deleted_count


class PythonCalls(HttpCalls):
    """The timed calls through the Python client."""

    def __init__(self, url):
        super().__init__(url)
        self.client = sealstore.Client(url)
        self.record_key = sealstore.Key(TABLE, self.run_id)

    def put_record(self, time_to_live_millis=None):
        expiry = time_to_live_millis and timedelta(milliseconds=time_to_live_millis)
        self.client.run_transaction(lambda tx: tx.put(self.record_key, VALUE, expiry))

    def put_if_value_matches(self):
        self.client.run_transaction(lambda tx: tx.put(self.record_key, tx.get(self.record_key)))

    def has_record(self):
        return self.client.get_records([self.record_key]) != [None]

    def add_to_counter(self, index):
        counter = sealstore.Key(TABLE, self.run_id, str(index))
        self.client.run_transaction(lambda tx: tx.add_to_counter(counter, 1, maximum=MAXIMUM))

    def count_counters(self):
        return len(self.client.scan_counters(TABLE, self.run_id))

    def commit_request(self, name):
        def put_with_result(tx):
            tx.put(self.record_key, VALUE)
            tx.set_stored_result(VALUE)

        key = sealstore.IdempotencyKey(name, lifetime=timedelta(milliseconds=LIFETIME_MILLIS))
        return self.client.run_transaction(put_with_result, idempotency_key=key).is_duplicate

    def delete_key(self, name):
        return self.client.delete_idempotency_key(name)

    def delete_keys(self):
        return self.client.delete_idempotency_keys(self.run_id)

    def delete_range(self):
        return self.client.delete_range(TABLE, self.run_id)


def time_calls(calls, duration_seconds):
    """Returns the median milliseconds by the names of the Java benchmark."""
    medians = {}
    request_indexes = itertools.count()

    def time_call(name, call, expected=None, prepare=lambda: None):
        # The first pass is the warm-up.
        for _ in range(2):
            seconds, end_time = [], time.monotonic() + duration_seconds
            while len(seconds) < MIN_CALL_COUNT or time.monotonic() < end_time:
                argument = prepare()
                start_time = time.monotonic()
                result = call(argument)
                seconds.append(time.monotonic() - start_time)
                if expected is not None and result != expected:
                    raise SystemExit(f"call={name} returned {result} instead of {expected}")
        medians[name] = 1000 * statistics.median(seconds)

    def wait_for_expiry(_):
        calls.put_record(1)
        while calls.has_record():
            pass

    def create_name():
        return f"{calls.run_id}{next(request_indexes)}"

    def commit_new_request():
        name = create_name()
        calls.commit_request(name)
        return name

    def replace_keys():
        calls.delete_keys()
        for _ in range(100):
            commit_new_request()

    time_call("put", lambda _: calls.put_record())
    time_call("put if a value matches", lambda _: calls.put_if_value_matches())
    time_call("put with a time to live", lambda _: calls.put_record(LIFETIME_MILLIS))
    time_call("put, and read until it has expired", wait_for_expiry)
    for index in range(100):
        calls.add_to_counter(index)
    time_call("add with a maximum", lambda _: calls.add_to_counter(0))
    time_call("list 100 counters", lambda _: calls.count_counters(), 100)
    time_call("put with a key and a result", calls.commit_request, False, create_name)
    time_call("repeat of a key", calls.commit_request, True, commit_new_request)
    time_call("delete a key", calls.delete_key, True, commit_new_request)
    time_call("delete 100 keys by prefix", lambda _: calls.delete_keys(), 100, replace_keys)
    for size in (100, 100_000):
        time_call(f"delete a range of {size}", lambda _: calls.delete_range(), size, lambda: calls.fill_range(size))
    return medians


def run_benchmark(cluster, arguments):
    url = cluster.find_nodes("gateway")[0]["httpUrl"]
    for scale in arguments.scales:
        run_workload(cluster, "onsale", arguments.bench_options | {"--scale": scale})
        options = ["--records", 1000, "--filter", "^lifecycle", "--millis", arguments.millis, "--json"]
        java_medians = {
            timing["name"].removeprefix("lifecycle: "): timing["p50Millis"]
            for timing in json.loads(cluster.run_command("bench-api", *options))["timings"]
        }
        http_medians = time_calls(HttpCalls(url), arguments.millis / 1000)
        python_medians = time_calls(PythonCalls(url), arguments.millis / 1000)
        table = Table(36, f"Median at scale {scale}", "Java ms", "HTTP ms", "Python ms")
        for name in http_medians:
            table.print_row(name, *(f"{medians[name]:.1f}" for medians in (java_medians, http_medians, python_medians)))

"""HTTP workers that each own some partitions, and so can check every reply against an exact model."""

import base64
import collections
import os
import random
import threading
import time

from standby_cluster import print_line

TABLE = "data"
EXPIRY_SLACK_MILLIS = 1500
IS_INSERT_ONLY = "INSERT_ONLY" in os.environ
MAX_TIME_TO_LIVE_MILLIS = int(os.environ.get("MAX_TIME_TO_LIVE_MILLIS", 40000))
Record = collections.namedtuple("Record", "tag size_bytes expiry_millis version")


def get_millis():
    return int(time.time() * 1000)


def create_key(partition, sort_key):
    return {"table": TABLE, "partitionKey": partition, "sortKey": sort_key}


class Model:
    """Holds every acknowledged write with its position. The sort key None stands for a counter."""

    def __init__(self, post_json, small_count, large_count, worker_count, delay_seconds):
        self.post_json, self.delay_seconds = post_json, delay_seconds
        self.partitions = [f"s{index}" for index in range(small_count)]
        self.partitions += [f"L{index}" for index in range(large_count)]
        self.writes = {partition: [] for partition in self.partitions}
        self.workers = [
            Worker(self, self.partitions[index::worker_count]) for index in range(worker_count)
        ]
        self.counts, self.violations = collections.Counter(), []
        self.max_call_seconds, self.threads, self.is_running = {}, [], False

    def add_violation(self, *details):
        self.violations.append(details)
        if len(self.violations) < 20:
            print_line("VIOLATION", str(details)[:700])

    def call_api(self, path, body, connections=None):
        """Repeats the request until its status is final."""
        start_seconds = time.monotonic()
        while (reply := self.post_json(path, body, connections))[0] not in (200, 400, 409, 422):
            self.counts[f"{path}:{reply[0]}:{reply[1].get('cause') or reply[1].get('error')}"] += 1
            self.last_error = reply
            time.sleep(0.2)
        self.counts[f"{path}:{reply[0]}"] += 1
        self.max_call_seconds[path] = max(
            self.max_call_seconds.get(path, 0), round(time.monotonic() - start_seconds, 1)
        )
        return reply

    def compute_state(self, partition, position):
        state = {}
        for write_position, sort_key, value in self.writes[partition]:
            if write_position > position:
                break
            if value:
                state[sort_key] = value
            else:
                state.pop(sort_key, None)
        return state

    def check_record(self, context, expected, actual, start_millis, end_millis):
        if not actual or "value" not in actual:
            is_right = expected is None or 0 < expected.expiry_millis <= end_millis
        else:
            is_right = (
                expected is not None
                and actual["value"].startswith(expected.tag)
                and len(actual["value"]) == expected.size_bytes
                and int(actual.get("version", expected.version)) == expected.version
                and int(actual.get("expiryTimeMillis", 0)) == expected.expiry_millis
                and not 0 < expected.expiry_millis < start_millis - EXPIRY_SLACK_MILLIS
            )
        self.counts["checked_records"] += 1
        if not is_right:
            actual = actual and actual | {"value": actual.get("value", "")[:12]}
            self.add_violation(context, expected, actual, start_millis, end_millis)

    def check_table(self, context, position, rows, start_millis, end_millis):
        """rows maps (partition, sort_key) to a record without the rest of its value."""
        for worker, call_count in [(worker, worker.call_count) for worker in self.workers]:
            while worker.is_running and worker.call_count == call_count:
                time.sleep(0.05)
        for partition in self.partitions:
            for sort_key, expected in self.compute_state(partition, position).items():
                if sort_key is not None:
                    actual = rows.pop((partition, sort_key), None)
                    location = (context, position, partition, sort_key)
                    self.check_record(location, expected, actual, start_millis, end_millis)
        if rows:
            self.add_violation(context, position, "surplus records", list(rows)[:5])
        self.counts[context] += 1

    def run_table_scans(self):
        connections = {}
        while self.is_running:
            request, rows, start_millis = {"table": TABLE}, {}, get_millis()
            while request:
                status, page = self.call_api("scan-table", request, connections)
                if status != 200:
                    break
                for row in page["records"]:
                    key = row["key"]["partitionKey"], row["key"].get("sortKey", "")
                    if key in rows:
                        self.add_violation("a table scan repeats a key", key)
                    rows[key] = row
                request = page.get("next")
            else:
                self.check_table(
                    "table_scan", int(page["position"]), rows, start_millis, get_millis()
                )
            time.sleep(8)

    def load_partitions(self):
        threads = [threading.Thread(target=worker.load_partitions) for worker in self.workers]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def start_threads(self):
        self.is_running = True
        targets = [worker.run_calls for worker in self.workers] + [self.run_table_scans]
        self.threads = [threading.Thread(target=target, daemon=True) for target in targets]
        for thread in self.threads:
            thread.start()

    def stop_threads(self):
        self.is_running = False
        for thread in self.threads:
            thread.join(90)
            if thread.is_alive():
                self.add_violation("a call has no result after 90 s", self.last_error)
                return


class Worker:
    def __init__(self, model, partitions):
        self.model, self.partitions, self.connections = model, partitions, {}
        self.large_partitions = [name for name in partitions if name[0] == "L"]
        self.states = {partition: {} for partition in partitions}
        self.snapshots, self.recent_partitions = collections.deque(maxlen=200), partitions[:8]
        self.call_count, self.last_position, self.is_running = 0, 0, False

    def call_api(self, path, body):
        return self.model.call_api(path, body, self.connections)

    def select_partition(self):
        share = random.random()
        if share < 0.3:
            return random.choice(self.recent_partitions)
        partition = random.choice(self.large_partitions if share < 0.36 else self.partitions)
        self.recent_partitions = self.recent_partitions[-40:] + [partition]
        return partition

    @staticmethod
    def select_sort_key(partition):
        if partition[0] == "L":
            return f"k{random.randrange(200):03}"
        return random.choice(["", "k000", "k001", "k002"])

    @staticmethod
    def create_record(expiry_share):
        expiry_millis = get_millis() + random.randint(2000, MAX_TIME_TO_LIVE_MILLIS)
        return Record(
            "%012x" % random.getrandbits(48),
            1 << 20 if random.random() < 0.0002 else random.choice([12, 200, 600, 2000]),
            expiry_millis if random.random() < expiry_share else 0,
            0,
        )

    def commit_writes(self, writes, **fields):
        """writes maps (partition, sort_key) to a Record, None or a counter's new value."""
        body = {
            "puts": [],
            "deletes": [],
            "additions": [],
            "idempotencyKey": "%016x" % random.getrandbits(64),
            "idempotencyDeadlineMillis": get_millis() + 100_000,
        } | fields
        for (partition, sort_key), value in writes.items():
            key = create_key(partition, sort_key or "")
            if sort_key is None:
                delta = value - self.states[partition].get(None, 0)
                body["additions"].append(
                    {"key": key, "delta": delta, "minimum": value, "maximum": value}
                )
            elif value is None:
                body["deletes"].append(key)
            else:
                text = value.tag + base64.b64encode(random.randbytes(value.size_bytes)).decode()
                expiry = {"expiryTimeMillis": value.expiry_millis} if value.expiry_millis else {}
                body["puts"].append({"key": key, "value": text[: value.size_bytes]} | expiry)
        status, reply = self.call_api("commit", body)
        if status == 200:
            self.apply_writes(writes, int(reply["position"]))
        elif not fields:
            self.model.add_violation("an unconditional commit is refused", reply)
        return status, reply

    def apply_writes(self, writes, position):
        self.last_position = position
        for (partition, sort_key), value in writes.items():
            value = value._replace(version=position) if isinstance(value, Record) else value
            self.model.writes[partition].append((position, sort_key, value))
            if value:
                self.states[partition][sort_key] = value
            else:
                self.states[partition].pop(sort_key, None)

    def load_partitions(self):
        writes = {}
        for partition in self.partitions:
            for _ in range(400 if partition[0] == "L" else 2):
                writes[partition, self.select_sort_key(partition)] = self.create_record(
                    0 if IS_INSERT_ONLY else 0.002
                )
            if random.random() < 0.2:
                writes[partition, None] = 5
            if len(writes) > 300 or partition == self.partitions[-1]:
                self.commit_writes(writes)
                writes = {}

    def create_writes(self):
        writes = {}
        for _ in range(random.choice([1, 2, 3, 12])):
            partition, share = self.select_partition(), random.random()
            if IS_INSERT_ONLY:
                writes[partition, "n%08x" % random.getrandbits(32)] = self.create_record(0)
            elif share < 0.15:
                old_value = self.states[partition].get(None, 0)
                writes[partition, None] = 0 if old_value > 3 else old_value + 2
            else:
                record = None if share < 0.45 else self.create_record(0.2)
                writes[partition, self.select_sort_key(partition)] = record
        return writes

    def run_blind_commit(self):
        self.commit_writes(self.create_writes())

    def run_conditional_commit(self):
        partition = self.select_partition()
        sort_key, state = self.select_sort_key(partition), self.states[partition]
        record, is_true = state.get(sort_key), random.random() < 0.6
        if random.random() < 0.3:
            records = [value for key, value in state.items() if key is not None]
            is_true = not records
            if records and all(value.expiry_millis for value in records):
                return
            condition = {"range": {"table": TABLE, "partitionKey": partition}, "exists": False}
        elif record and record.expiry_millis:
            return
        else:
            version = (record.version if is_true else 0) if record else (0 if is_true else 4096)
            condition = {"key": create_key(partition, sort_key), "version": str(version)}
        conditions = [condition]
        for other in random.sample(self.large_partitions, random.choice([0, 0, 0, 0, 0, 6])):
            for key, value in list(self.states[other].items())[:2]:
                if key is not None and not value.expiry_millis:
                    conditions.append(
                        {"key": create_key(other, key), "version": str(value.version)}
                    )
        random.shuffle(conditions)
        status, reply = self.commit_writes(self.create_writes(), conditions=conditions)
        if (status == 200) != is_true and reply.get("error") != "conflict":
            self.model.add_violation("condition", condition, is_true, reply)

    def run_read_set_commit(self):
        if not self.snapshots:
            return
        position, partition, _ = random.choice(self.snapshots)
        ranges = [{"table": TABLE, "partitionKey": partition}]
        status, reply = self.commit_writes(
            self.create_writes(), readSet={"position": str(position), "ranges": ranges}
        )
        if status == 200:
            old_state = self.model.compute_state(partition, position)
            state = self.model.compute_state(partition, int(reply["position"]) - 1)
            changed = [
                state.get(key) or old_state[key]
                for key in (state.keys() | old_state.keys()) - {None}
                if state.get(key) != old_state.get(key)
            ]
            if any(not record.expiry_millis for record in changed):
                self.model.add_violation("a changed readSet commits", partition, position, reply)

    def run_read(self):
        partitions = list(
            {self.select_partition() for _ in range(random.choice(5 * [1, 1, 8] + [150]))}
        )
        keys = [(partition, self.select_sort_key(partition)) for partition in partitions]
        body = {
            "keys": [create_key(*key) for key in keys],
            "counters": [create_key(partition, "") for partition in partitions],
        }
        start_millis = get_millis()
        if random.random() < 0.3:
            body["options"] = {"stale": True, "minimumPosition": str(self.last_position)}
            start_millis = 0
        status, reply = self.call_api("read", body)
        if status != 200:
            self.model.counts["read:" + reply.get("message", "")[:40]] += 1
            return
        self.snapshots.append((int(reply["position"]), partitions[0], start_millis))
        for key, record, counter in zip(keys, reply["records"], reply["counters"]):
            state = self.states[key[0]]
            context = "read", key, reply["position"]
            self.model.check_record(context, state.get(key[1]), record, start_millis, get_millis())
            if int(counter["value"]) != state.get(None, 0):
                self.model.add_violation(context, counter, state.get(None))

    def run_scan(self):
        partition, start_millis = self.select_partition(), get_millis()
        body = {"table": TABLE, "limit": 1000, "reverse": random.random() < 0.5}
        state = self.states[partition]
        if self.snapshots and random.random() < 0.5:
            position, old_partition, start_millis = random.choice(self.snapshots)
            partition = random.choice([partition, old_partition])
            body["options"] = {"atPosition": str(position)}
            state = self.model.compute_state(partition, position)
        status, reply = self.call_api("scan", body | {"partitionKey": partition})
        if status != 200:
            if "options" not in body:
                self.model.counts["scan:" + reply.get("message", "")[:40]] += 1
            return
        rows = {row["key"].get("sortKey", ""): row for row in reply["records"]}
        for key in (rows.keys() | state.keys()) - {None}:
            context = "scan", partition, key, body, reply["position"]
            self.model.check_record(
                context, state.get(key), rows.get(key), start_millis, get_millis()
            )

    def run_range_deletion(self):
        partition = self.select_partition()
        prefix = f"k{random.randrange(20):02}" if partition[0] == "L" else ""
        body = {
            "table": TABLE,
            "partitionKey": partition,
            "prefix": prefix,
            "throughPosition": self.call_api("position", {})[1]["position"],
        }
        status, reply = self.call_api("delete-range", body)
        while status != 200:
            status, reply = self.call_api("delete-range", body)
        keys = [key for key in self.states[partition] if key is not None and key.startswith(prefix)]
        if keys:
            self.apply_writes({(partition, key): None for key in keys}, int(reply["position"]))

    def run_calls(self):
        self.is_running = True
        calls = [self.run_blind_commit, self.run_conditional_commit, self.run_read, self.run_scan]
        calls = 3 * calls + [self.run_read_set_commit]
        calls.append(self.run_read_set_commit if IS_INSERT_ONLY else self.run_range_deletion)
        try:
            while self.model.is_running:
                random.choice(calls)()
                self.call_count += 1
                time.sleep(self.model.delay_seconds)
        except Exception as error:
            self.model.add_violation("the worker has failed", repr(error))
            raise
        finally:
            self.is_running = False

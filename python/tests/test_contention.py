"""Tests of transactions on a hot key, against the gateway at the environment variable SEALSTORE_URL."""

import os
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from unittest import mock

from sealstore import Client, IdempotencyKey, Key, NotAppliedError
from sealstore._gateways import Deadline

URL = os.environ["SEALSTORE_URL"]
TIMEOUT_SECONDS = 120
WRITER_COUNT = 4

# The writers commit many times during one run of a slow function.
FUNCTION_SECONDS = 0.3


class ContentionTest(unittest.TestCase):
    def setUp(self):
        self.client = Client(URL, timeout_seconds=TIMEOUT_SECONDS)
        self.addCleanup(self.client.close)
        self.partition = uuid.uuid4().hex
        self.hot_key = Key("python-test", self.partition, "hot")

    def increment_value(self, tx, duration_seconds=0.0):
        value = int(tx.get(self.hot_key) or 0)
        time.sleep(duration_seconds)
        tx.put(self.hot_key, str(value + 1))

    def run_beside_writers(self, function, idempotency_key=None):
        """Returns the result of function, and the number of the writers' increments."""
        stop_event = threading.Event()

        def run_writer():
            commit_count = 0
            while not stop_event.is_set():
                self.client.run_transaction(self.increment_value)
                commit_count += 1
            return commit_count

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            writers = [executor.submit(run_writer) for _ in range(WRITER_COUNT)]
            try:
                result = self.client.run_transaction(function, idempotency_key=idempotency_key)
            finally:
                stop_event.set()
            return result, sum(writer.result() for writer in writers)

    def test_fetches_transaction_id_only_after_slow_function(self):
        gateways = self.client._gateways
        for max_age_seconds, expected in ((TIMEOUT_SECONDS, ["read", "commit"]), (0, ["read", "transaction-id", "commit"])):
            with (
                mock.patch("sealstore._attempt.MAX_ID_AGE_SECONDS", max_age_seconds),
                mock.patch.object(gateways, "send_once", wraps=gateways.send_once) as send_once,
            ):
                self.client.run_transaction(self.increment_value)

            self.assertEqual([call.args[0] for call in send_once.call_args_list], expected)

    def test_commits_slow_increment(self):
        _, commit_count = self.run_beside_writers(lambda tx: self.increment_value(tx, FUNCTION_SECONDS))

        self.assertEqual(int(self.client.get_records([self.hot_key])[0].value), commit_count + 1)

    def test_commits_only_after_other_calls_have_stopped_refusing_its_idempotency_key(self):
        key = IdempotencyKey(self.partition)
        stop_event, poll_event = threading.Event(), threading.Event()

        def poll_key():
            while not stop_event.is_set():
                self.client.run_transaction(lambda tx: None, idempotency_key=key)
                poll_event.set()

        def increment_after_polls(tx):
            # Each poller can have had one call in flight when this one began.
            for _ in range(2 * WRITER_COUNT + 1):
                poll_event.clear()
                poll_event.wait()
            self.increment_value(tx, FUNCTION_SECONDS)

        with ThreadPoolExecutor(2 * WRITER_COUNT) as executor:
            pollers = [executor.submit(poll_key) for _ in range(2 * WRITER_COUNT)]
            try:
                with self.assertRaisesRegex(NotAppliedError, "already_refused"):
                    self.client.run_transaction(increment_after_polls, idempotency_key=key)
            finally:
                stop_event.set()
            for poller in pollers:
                poller.result()

        result = self.client.run_transaction(lambda tx: self.increment_value(tx, FUNCTION_SECONDS), idempotency_key=key)
        self.assertFalse(result.is_duplicate)
        self.assertEqual(self.client.get_records([self.hot_key])[0].value, b"1")

    def test_commits_slow_scan_with_many_writes(self):
        def write_report(tx):
            tx.scan("python-test", self.partition)
            time.sleep(FUNCTION_SECONDS)
            for index in range(100):
                tx.put(Key("python-report", self.partition, str(index)), "")
            tx.put(self.hot_key, "0")
            tx.add_to_counter(self.hot_key, 1)

        self.run_beside_writers(write_report)

        self.assertEqual(self.client.get_counter(self.hot_key), 1)

    def test_runs_slow_reads_once_beside_writers(self):
        def read_keys(tx):
            runs.append(tx.get(self.hot_key))
            for start in range(0, 21_000, 1000):
                tx.get_all([Key("python-report", self.partition, str(index)) for index in range(start, start + 1000)])
            return tx.scan("python-test", self.partition).get(self.hot_key)

        for key in (None, IdempotencyKey(self.partition)):
            runs = []
            result, _ = self.run_beside_writers(read_keys, key)
            self.assertEqual(runs, [result.value])

    def test_commits_slow_scan_of_holds_that_keep_expiring(self):
        def count_holds(tx):
            hold_count = len(tx.scan("python-hold", self.partition))
            time.sleep(1.4)
            tx.put(self.hot_key, str(hold_count))
            return hold_count

        holds = {Key("python-hold", self.partition, str(index)): index * timedelta(milliseconds=200) for index in range(1, 151)}
        self.client.run_transaction(lambda tx: [tx.put(key, "held", time_to_live) for key, time_to_live in holds.items()])
        self.addCleanup(self.client.delete_range, "python-hold", self.partition)

        self.assertGreater(self.client.run_transaction(count_holds).value, 0)

    def test_ends_turn_of_attempt_without_writes(self):
        def lose_until_turn(tx):
            tx.get(self.hot_key)
            if not any(call.args[0] == "retry" for call in send_once.call_args_list):
                self.client.run_transaction(self.increment_value)
                tx.delete(self.hot_key)

        gateways = self.client._gateways
        for key in (None, IdempotencyKey(self.partition)):
            with mock.patch.object(gateways, "send_once", wraps=gateways.send_once) as send_once:
                self.client.run_transaction(lose_until_turn, idempotency_key=key)

            operation, body = send_once.call_args.args[:2]
            self.assertEqual(operation, "rollback")
            self.assertIsNotNone(body["options"]["retryToken"])

    def test_reserves_turn_in_queue_that_outlasts_one_request(self):
        gateways = self.client._gateways
        send_once = gateways.send_once

        def refuse_without_turn(operation, body, *arguments):
            if operation == "retry":
                return {"retryToken": "granted", "queued": False, "delayMillis": 0}
            if operation == "commit" and body["options"]["retryToken"] != "granted":
                retry = {"retryToken": "waiting", "queued": True, "delayMillis": 0}
                raise NotAppliedError("overloaded", "the queue is too long", self.hot_key, retry)
            return send_once(operation, body | {"options": {}}, *arguments)

        deadline = datetime.now(timezone.utc) + timedelta(hours=1)
        for key in (None, IdempotencyKey(self.partition), IdempotencyKey(self.partition + "/deadline", deadline=deadline)):
            with mock.patch.object(gateways, "send_once", refuse_without_turn):
                self.client.run_transaction(lambda tx: tx.put(self.hot_key, str(key)), idempotency_key=key, timeout_seconds=20)

            self.assertEqual(self.client.get_records([self.hot_key])[0].value.decode(), str(key))

    def test_refuses_invalid_reservation(self):
        for body in ({}, {"reservationId": "0"}, {"reservationId": "1", "attemptMillis": -1}):
            with self.subTest(body), self.assertRaises(NotAppliedError) as caught:
                self.client._gateways.send_request("reserve", body, Deadline(TIMEOUT_SECONDS))
            self.assertEqual(caught.exception.reason, "invalid_request")

"""Tests of transactions, lost replies and deletions."""

import asyncio
import base64
import contextlib
import itertools
import json
import signal
import socket
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from unittest import mock

from cluster_case import TIMEOUT_SECONDS, URL, WRITE_PATHS, ClusterCase
from cluster_case import compute_crc32c, create_refusal, deny_request, drop_reply, forward_request, post_request
from sealstore import Client, IdempotencyKey, Key, NotAppliedError, OutcomeUnknownError
from sealstore._gateways import Deadline


class ClientTest(ClusterCase):
    def test_loses_no_concurrent_increment(self):
        def increment_value(tx):
            old_value = int(tx.get(self.seat) or 0)
            tx.put(self.seat, str(old_value + 1))
            return old_value

        with ThreadPoolExecutor(4) as executor:
            values = executor.map(lambda _: self.client.run_transaction(increment_value).value, range(40))
            self.assertEqual(sorted(values), list(range(40)))

    def test_round_trips_bytes_version_and_expiry(self):
        key, expiry_time = self.create_key(b"\xff\0"), datetime(2100, 1, 1, tzinfo=timezone.utc)
        result = self.client.run_transaction(
            lambda tx: (tx.put(key, b"\0\xfe", expiry_time), tx.put(self.seat, "", timedelta(hours=1)))
        )
        record, absent_record, seat = self.client.get_records([key, self.counter, self.seat])
        self.assertEqual((record.key, record.value, record.version), (key, b"\0\xfe", result.position))
        self.assertEqual((record.expiry_time, absent_record, seat.value), (expiry_time, None, b""))
        self.assertAlmostEqual(seat.expiry_time.timestamp(), time.time() + 3600, delta=TIMEOUT_SECONDS)

    def test_reads_one_snapshot_after_earlier_read_of_one_key(self):
        def read_around_other_commit(transaction):
            if transaction.get(self.seat) is None:
                self.client.run_transaction(lambda other: [other.put(key, "sold") for key in keys])
            observed_values.append(transaction.get_all(keys))

        keys, observed_values = [self.seat, self.create_key("other")], []
        self.client.run_transaction(read_around_other_commit)
        self.assertNotIn([None, b"sold"], observed_values)

    def test_keeps_expiry_after_failed_put(self):
        def put_twice(transaction):
            transaction.put(self.seat, "held", expiry_time)
            self.assertRaises(TypeError, transaction.put, self.seat, None)

        expiry_time = datetime(2100, 1, 1, tzinfo=timezone.utc)
        self.client.run_transaction(put_twice)
        self.assertEqual(self.client.get_records([self.seat])[0].expiry_time, expiry_time)

    def test_scans_several_pages_and_own_writes(self):
        keys = [self.create_key(f"row/{index:04}") for index in range(1005)]
        self.client.run_transaction(lambda tx: [tx.put(key, "free") for key in keys + [self.seat]])
        self.assertEqual([record.key for record in self.client.scan("python-test", self.partition, "row/")], keys)

        def scan_after_writes(tx):
            tx.delete(keys[0])
            tx.put(keys[2], "held")
            tx.put(self.create_key("row/9"), "new")
            return tx.scan("python-test", self.partition, "row/", limit=3)

        values = self.client.run_transaction(scan_after_writes).value
        self.assertEqual(list(values.items()), [(keys[1], b"free"), (keys[2], b"held"), (keys[3], b"free")])

    def test_repeats_only_after_write_in_scanned_range(self):
        self.put_value(self.create_key("b"), "")
        concurrent_writes = ["c", "a"]

        def scan_first_record(tx):
            (key,) = tx.scan("python-test", self.partition, limit=1)
            self.put_value(self.create_key(concurrent_writes.pop()), "")
            tx.put(self.seat, "held")
            return key.sort_key

        self.assertEqual(self.client.run_transaction(scan_first_record).value, b"a")

    def read_around_transfer(self, tx):
        """Returns the values of two keys. Between the two reads, another transaction moves their one record."""
        source, target = self.create_key("source"), self.create_key("target")
        self.client.run_transaction(lambda other: (other.put(source, "80"), other.delete(target)))
        source_value = tx.get(source)
        self.client.run_transaction(lambda other: (other.delete(source), other.put(target, "80")))
        return source_value, tx.get(target)

    def test_passes_on_exception_of_one_snapshot_without_its_writes(self):
        def raise_values(tx):
            tx.put(self.counter, "discarded")
            raise KeyError(self.read_around_transfer(tx))

        with self.assertRaises(KeyError) as failure:
            self.client.run_transaction(raise_values)
        self.assertEqual(failure.exception.args, ((b"80", None),))
        self.assertEqual(self.client.get_records([self.counter]), [None])

    def test_returns_one_current_snapshot_from_function_without_writes(self):
        self.assertEqual(self.client.run_transaction(self.read_around_transfer).value, (b"80", None))

    def test_passes_on_any_type_of_exception_from_one_snapshot(self):
        for error, expected_type in (
            (NotAppliedError("conflict", ""), NotAppliedError),
            (OutcomeUnknownError(), NotAppliedError),
            (SystemExit(), SystemExit),
        ):

            def raise_after_reads(tx):
                self.assertEqual(self.read_around_transfer(tx), (b"80", None))
                raise error

            with self.assertRaises(expected_type) as failure:
                self.client.run_transaction(raise_after_reads)
            self.assertIs(failure.exception.__cause__ if isinstance(error, OutcomeUnknownError) else failure.exception, error)

    def test_commits_nothing_on_hold_that_expires_after_its_read(self):
        reads = (lambda tx: tx.get(self.seat), lambda tx: tx.scan("python-test", self.partition))
        for read_hold in reads:

            def buy_held_seat(tx):
                observed_holds.append(bool(read_hold(tx)))
                if observed_holds[-1]:
                    while self.client.get_records([self.seat]) != [None]:
                        time.sleep(0.05)
                    tx.add_to_counter(self.counter, 1)

            observed_holds = []
            while True not in observed_holds:
                self.client.run_transaction(lambda tx: tx.put(self.seat, "held", timedelta(milliseconds=500)))
                self.client.run_transaction(buy_held_seat)
            self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_scans_table_at_one_snapshot(self):
        keys = [Key(self.partition, str(index)) for index in range(60)]
        self.client.run_transaction(lambda tx: [tx.put(key, bytes(100_000)) for key in keys])
        records = self.client.scan_table(self.partition)
        first_record = next(records)
        self.client.run_transaction(lambda tx: [tx.delete(key) for key in keys])
        self.assertCountEqual([record.key for record in (first_record, *records)], keys)

    def test_reports_position_of_table_scan_even_without_records(self):
        key = Key(self.partition, "seat")
        scan = self.client.scan_table(self.partition)
        empty_position = scan.position
        put_position = self.client.run_transaction(lambda tx: tx.put(key, "sold")).position
        self.assertEqual(list(scan), [])
        scan = self.client.scan_table(self.partition)
        self.assertEqual([record.key for record in scan], [key])
        delete_position = self.client.run_transaction(lambda tx: tx.delete(key)).position
        self.assertTrue(empty_position < put_position <= scan.position < delete_position)

    def test_passes_on_interruption_despite_outdated_read(self):
        def read_until_interruption(tx):
            if tx.get(self.seat) is None:
                self.put_value(self.seat, "current")
                tx.get(self.counter)
                interrupt_function()

        def cancel_task():
            raise asyncio.CancelledError()

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, lambda *_: sys.exit(143)))
        interruptions = {SystemExit: lambda: signal.raise_signal(signal.SIGUSR1), asyncio.CancelledError: cancel_task}
        for error_type, interrupt_function in interruptions.items():
            self.delete_record(self.seat)
            self.assertRaises(error_type, self.client.run_transaction, read_until_interruption)

    def test_reports_invalid_write(self):
        with self.assertRaisesRegex(NotAppliedError, "invalid_request"):
            self.put_value(self.counter, bytes(1_100_000))

    def test_reads_and_writes_maximum_key_count(self):
        keys = [self.create_key(str(index)) for index in range(20_000)]

        def rewrite_records(tx):
            for start in range(0, len(keys), 1000):
                tx.get_all(keys[start : start + 1000])
            for key in keys:
                tx.put(key, "free", timedelta(hours=1))

        position = self.client.run_transaction(rewrite_records).position
        self.assertEqual(self.client.get_records(keys[-1:])[0].version, position)

    def test_validates_maximum_read_count_with_idempotency_key(self):
        keys = [self.create_key(str(index)) for index in range(20_000)]
        self.client.run_transaction(
            lambda tx: [tx.get_all(keys[start : start + 1000]) for start in range(0, len(keys), 1000)],
            idempotency_key=IdempotencyKey(self.partition),
        )

    def read_absent_keys(self, tx, key_count, sort_key_size=5):
        for start in range(0, key_count, 1000):
            tx.get_all([self.create_key(f"{index:0{sort_key_size}}") for index in range(start, start + 1000)])

    def test_reads_more_keys_than_commit_allows_at_one_snapshot(self):
        def read_many_keys(tx):
            values = self.read_around_transfer(tx)
            self.read_absent_keys(tx, 21_000)
            return values

        for key in (None, IdempotencyKey(self.partition)):
            self.assertEqual(self.client.run_transaction(read_many_keys, idempotency_key=key).value, (b"80", None))
        self.client.run_transaction(lambda tx: tx.delete(self.seat), idempotency_key=key)
        self.assertTrue(self.client.run_transaction(read_many_keys, idempotency_key=key).is_duplicate)
        with self.assertRaisesRegex(NotAppliedError, "invalid_request"):
            self.client.run_transaction(lambda tx: (read_many_keys(tx), tx.put(self.seat, "")))

    def test_reads_larger_keys_than_request_allows(self):
        self.client.run_transaction(lambda tx: self.read_absent_keys(tx, 12_000, sort_key_size=1024))

    def test_scans_several_pages_with_read_only_access(self):
        self.fill_partition(1001)
        client = self.connect_with_faults(itertools.repeat(lambda _: create_refusal(403, "permission_denied")))
        self.assertEqual(len(client.run_transaction(lambda tx: tx.scan("python-test", self.partition)).value), 1001)

    def test_reads_expiry_time_after_year_9999(self):
        last_time = datetime.max.replace(tzinfo=timezone.utc)
        self.client.run_transaction(lambda tx: tx.put(self.seat, "held", last_time))
        key = {"table": "python-test", "partitionKey": self.partition}
        put = {"key": key, "value": "", "expiryTimeMillis": str(2**63 - 1)}
        self.assertEqual(forward_request("/v1/commit", json.dumps({"puts": [put]}).encode())[0], 200)
        records = self.client.scan("python-test", self.partition)
        self.assertEqual([record.expiry_time for record in records], [last_time] * 2)

    def test_names_counter_that_is_out_of_bounds(self):
        with self.assertRaises(NotAppliedError) as failure:
            self.client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 7, maximum=6))
        self.assertEqual((failure.exception.reason, failure.exception.key), ("out_of_bounds", self.counter))

    def test_returns_stored_result_to_repeat_that_writes_nothing(self):
        def buy_ticket(tx):
            tx.set_stored_result("ticket 1")
            return self.sell_seat(tx)

        key = IdempotencyKey(self.partition, fingerprint="80 EUR")
        first, repeat = (self.client.run_transaction(buy_ticket, idempotency_key=key) for _ in range(2))
        self.assertEqual((first.value, first.is_duplicate, first.stored_result), (True, False, b"ticket 1"))
        self.assertEqual((repeat.is_duplicate, repeat.stored_result), (True, b"ticket 1"))
        self.assertEqual(repeat.position, first.position)
        self.assertRaises(ValueError, lambda: repeat.value)
        with self.assertRaisesRegex(NotAppliedError, "idempotency_key_reused"):
            self.client.run_transaction(buy_ticket, idempotency_key=IdempotencyKey(self.partition, "90 EUR"))

    def test_compares_fingerprints_only_if_both_calls_have_one(self):
        for name, fingerprints in (("/a", ("80 EUR", None)), ("/b", (None, "80 EUR")), ("/c", (None, None))):
            first, repeat = (
                self.client.run_transaction(
                    lambda tx: tx.put(self.seat, uuid.uuid4().hex),
                    idempotency_key=IdempotencyKey(self.partition + name, fingerprint),
                )
                for fingerprint in fingerprints
            )
            self.assertEqual((repeat.is_duplicate, repeat.position), (True, first.position))

    def test_keeps_key_of_transaction_without_writes(self):
        key = IdempotencyKey(self.partition)
        self.assertIsNone(self.client.run_transaction(lambda tx: None, idempotency_key=key).value)
        self.assertIsNone(self.client.run_transaction(lambda tx: tx.get(self.seat), idempotency_key=key).value)
        self.assertTrue(self.client.run_transaction(self.sell_seat, idempotency_key=key).value)

    def test_commits_once_after_lost_reply(self):
        client = self.connect_with_faults([drop_reply, lambda forward: (502, b"Bad Gateway")])
        self.assertTrue(client.run_transaction(self.sell_seat).value)
        self.assertEqual(self.client.get_counter(self.counter), 1)

    def test_cancels_delayed_commit_before_it_reports_no_effect(self):
        delayed_commits = []
        client = self.connect_with_faults([self.delay_commit_behind_conflict(delayed_commits)])
        self.assertFalse(client.run_transaction(self.sell_seat).value)
        self.delete_record(self.seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_reports_delayed_commit_that_precedes_cancellation(self):
        delayed_commits = []

        def deliver_before_cancellation(forward):
            statuses.append(delayed_commits[0]()[0])
            return forward()

        client, statuses = self.connect_with_faults([delayed_commits.append, deliver_before_cancellation]), []
        self.assertTrue(client.run_transaction(self.sell_seat).value)
        self.assertEqual(statuses, [200])
        self.assertEqual(self.client.get_counter(self.counter), 1)

    def test_cancels_delayed_commit_with_key_before_it_reports_no_effect(self):
        delayed_commits = []
        client = self.connect_with_faults([self.delay_commit_behind_conflict(delayed_commits)])
        self.assertFalse(client.run_transaction(self.sell_seat, idempotency_key=IdempotencyKey(self.partition)).value)
        self.delete_record(self.seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def increment_seat(self, tx):
        tx.put(self.seat, str(int(tx.get(self.seat) or 0) + 1))
        return "done"

    def test_commits_once_if_proxy_repeats_request(self):
        for count, key in enumerate([None, IdempotencyKey(self.partition)], 1):
            client = self.connect_with_faults([lambda forward: drop_reply(forward) or forward()])
            self.assertEqual(client.run_transaction(self.increment_seat, idempotency_key=key).value, "done")
            self.assertEqual(int(self.client.get_records([self.seat])[0].value), count)

    def test_commits_once_if_repeat_of_proxy_is_refused_for_overload(self):
        client = self.connect_with_faults([lambda forward: drop_reply(forward) or create_refusal(429, "overloaded")])
        client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 1))
        self.assertEqual(self.client.get_counter(self.counter), 1)

    def test_reports_commit_whose_repeat_by_proxy_is_refused_for_capacity(self):
        client = self.connect_with_faults([lambda forward: drop_reply(forward) or create_refusal(507, "memory_full")])
        self.assertTrue(client.run_transaction(self.sell_seat).value)

    def test_cancels_delayed_copy_before_it_reports_refusal_for_capacity(self):
        delayed_commits = []
        client = self.connect_with_faults([lambda forward: delayed_commits.append(forward) or create_refusal(507, "disk_full")])
        self.assertRaisesRegex(NotAppliedError, "disk_full", client.run_transaction, self.sell_seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_reports_unknown_outcome_if_overload_after_repeat_by_proxy_lasts(self):
        refusal = create_refusal(503, "overloaded")
        client = self.connect_with_faults(itertools.chain([lambda forward: drop_reply(forward) or refusal], itertools.repeat(lambda _: refusal)))
        self.assertRaises(OutcomeUnknownError, client.run_transaction, self.sell_seat, timeout_seconds=5)

    def test_cancels_delayed_copy_of_refused_request(self):
        delayed_commits = []

        def delay_first_copy(forward):
            self.delay_commit_behind_conflict(delayed_commits)(forward)
            return forward()

        self.assertFalse(self.connect_with_faults([delay_first_copy]).run_transaction(self.sell_seat).value)
        self.delete_record(self.seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_cancels_commit_with_unknown_outcome_before_its_repeat(self):
        delayed_commits, key = [], IdempotencyKey(self.partition)
        client, _ = self.sell_seat_with_unknown_outcome(self.delay_commit_behind_conflict(delayed_commits), key)
        self.assertFalse(client.run_transaction(self.sell_seat, idempotency_key=key).value)
        self.delete_record(self.seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_cancels_commit_with_unknown_outcome_before_repeat_of_client_without_its_id(self):
        delayed_commits, key = [], IdempotencyKey(self.partition)
        self.sell_seat_with_unknown_outcome(self.delay_commit_behind_conflict(delayed_commits), key)
        self.assertFalse(self.client.run_transaction(self.sell_seat, idempotency_key=key).value)
        self.delete_record(self.seat)
        delayed_commits[0]()
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_cancels_commit_with_current_reads_before_repeat_without_writes(self):
        for is_same_client in (False, True):
            delayed_commits, key = [], IdempotencyKey(f"{self.partition}/{is_same_client}")
            client, _ = self.sell_seat_with_unknown_outcome(delayed_commits.append, key)
            result = (client if is_same_client else self.client).run_transaction(lambda tx: "refused", idempotency_key=key)
            self.assertEqual((result.value, delayed_commits[0]()[0]), ("refused", 409))

    def test_resolves_unknown_outcome_in_another_client(self):
        delayed_commits = []
        _, error = self.sell_seat_with_unknown_outcome(delayed_commits.append, None)
        self.assertIsNone(self.client.resolve_outcome(error.transaction_id))
        delayed_commits[0]()
        _, error = self.sell_seat_with_unknown_outcome(drop_reply, None)
        position = self.client.resolve_outcome(error.transaction_id)
        self.assertEqual(position, self.client.get_records([self.seat])[0].version)
        self.assertEqual(self.client.get_counter(self.counter), 1)

    def test_rejects_malformed_transaction_id(self):
        self.assertRaises(ValueError, self.client.resolve_outcome, "malformed")

    def test_rejects_transaction_id_that_is_no_string(self):
        self.assertRaises(ValueError, self.client.resolve_outcome, None)

    def test_keeps_outcome_unknown_if_refusal_does_not_name_transaction_id(self):
        client = self.connect_with_faults([lambda _: create_refusal(400, "invalid_request")])
        self.assertRaises(OutcomeUnknownError, client.resolve_outcome, "unchecked")

    def test_repeats_attempt_whose_reads_are_of_former_log(self):
        def forward_from_former_log(path, body, forward=forward_request):
            status, reply_bytes = forward(path, body)
            reply = json.loads(reply_bytes)
            if "retryToken" in reply and len(runs) == 1:
                # A token is the CRC-32C of its format and fields, and the fields, which start with the log id.
                fields = (1).to_bytes(8, "big") + base64.urlsafe_b64decode(reply["retryToken"] + "==")[12:]
                checksum = compute_crc32c(b"\1" + fields).to_bytes(4, "big")
                reply["retryToken"] = base64.urlsafe_b64encode(checksum + fields).decode()
            return status, json.dumps(reply).encode()

        def ignore_failed_read(tx):
            with contextlib.suppress(NotAppliedError):
                tx.get(self.seat)

        for last_step in (lambda tx: tx.scan("python-test", self.partition), ignore_failed_read, lambda tx: tx.put(self.seat, "")):
            runs = []
            with mock.patch("cluster_case.forward_request", forward_from_former_log):
                self.connect_with_faults([]).run_transaction(lambda tx: (runs.append(tx), tx.get(self.counter), last_step(tx)))
            self.assertEqual(len(runs), 2)

    def test_reports_size_limit_of_proxy(self):
        client = self.connect_with_faults([lambda _: (413, b"<html>413 Request Entity Too Large</html>")])
        self.assertRaisesRegex(NotAppliedError, "body_too_large.*proxy", client.run_transaction, self.sell_seat)

    def test_sends_deletions_that_another_log_refuses(self):
        client = self.connect_with_faults([])
        client.delete_range("python-test", self.partition)
        client.delete_idempotency_keys(self.partition)
        client.delete_idempotency_key(self.partition)
        key = IdempotencyKey(self.partition)
        position = self.client.run_transaction(self.sell_seat, idempotency_key=key).position
        statuses = []
        for path, body in self.server.requests:
            if path in WRITE_PATHS:
                former_bound = {"throughPosition": str(position), "logId": str(int(body["logId"]) ^ 2)}
                statuses.append(forward_request(path, json.dumps(body | former_bound).encode())[0])
        self.assertEqual(statuses, [400] * 3)
        self.assertEqual(len(self.client.scan("python-test", self.partition)), 1)
        self.assertTrue(self.client.run_transaction(self.sell_seat, idempotency_key=key).is_duplicate)

    def test_commits_once_if_idempotency_keys_are_deleted_before_delayed_commit(self):
        delayed_commits = []
        for key, prefix in ((IdempotencyKey(self.partition), self.partition), (None, "python/")):
            client = self.connect_with_faults([delayed_commits.append])
            client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 1), idempotency_key=key)
            self.client.delete_idempotency_keys(prefix)
            delayed_commits.pop()()
        self.assertEqual(self.client.get_counter(self.counter), 2)

    def test_commits_once_if_idempotency_key_is_forgotten_after_lost_reply(self):
        def drop_reply_and_key(forward):
            forward()
            self.assertTrue(self.client.delete_idempotency_key(self.partition))

        self.connect_with_faults([drop_reply_and_key]).run_transaction(
            lambda tx: tx.add_to_counter(self.counter, 1), idempotency_key=IdempotencyKey(self.partition)
        )
        self.assertEqual(self.client.get_counter(self.counter), 1)

    def test_returns_value_and_stored_result_after_lost_reply(self):
        def buy_ticket(tx):
            tx.set_stored_result("ticket 1")
            return self.sell_seat(tx)

        client = self.connect_with_faults([drop_reply])
        result = client.run_transaction(buy_ticket, idempotency_key=IdempotencyKey(self.partition))
        self.assertEqual((result.value, result.stored_result), (True, b"ticket 1"))
        self.assertEqual(result.position, self.client.get_records([self.seat])[0].version)

    def test_commits_only_writes_of_function(self):
        """Another write would take memory and disk space, which may be full, or appear in the change feed."""
        client = self.connect_with_faults([self.delay_commit_behind_conflict([])])
        client.run_transaction(lambda tx: (tx.get(self.seat), tx.delete(self.counter)))
        commits = [body for path, body in self.server.requests if path == "/v1/commit"]
        self.assertEqual(len(commits), 3)  # The delayed one, its refused repetition, and the second attempt.
        for commit in commits:
            self.assertNotIn("idempotencyKey", commit)
            self.assertEqual((commit["puts"], [key["table"] for key in commit["deletes"]]), ([], ["python-test"]))

    def test_reports_unknown_outcome_at_deadline(self):
        client = self.connect_with_faults(iter(lambda: drop_reply, None))
        with self.assertRaises(OutcomeUnknownError):
            client.run_transaction(lambda tx: tx.delete(self.seat), timeout_seconds=1)

    def fill_partition(self, record_count):
        keys = [self.create_key(f"row/{index:04}") for index in range(record_count)]
        self.client.run_transaction(lambda tx: [(tx.put(key, ""), tx.add_to_counter(key, 2)) for key in keys])
        return keys

    def test_lists_counters_and_deletes_range_in_pages(self):
        keys = self.fill_partition(2100)
        self.put_value(self.seat, "sold")
        counters = self.client.scan_counters("python-test", self.partition, "row/")
        self.assertEqual(list(counters.items()), [(key, 2) for key in keys])
        self.assertEqual(self.client.delete_range("python-test", self.partition, "row/"), 2100)
        self.assertEqual([record.key for record in self.client.scan("python-test", self.partition)], [self.seat])

    def test_reports_unknown_outcome_of_interrupted_deletion(self):
        refusal = create_refusal(507, "disk_full")
        for faults in ([drop_reply, deny_request], [lambda forward: forward(), lambda _: refusal]):
            self.fill_partition(2100)
            with self.assertRaises(OutcomeUnknownError):
                self.connect_with_faults(faults).delete_range("python-test", self.partition)
            self.assertEqual(len(self.client.scan("python-test", self.partition)), 2100 - 2048)

    def test_counts_records_of_deletion_whose_request_or_reply_is_lost(self):
        for faults in ([drop_reply], [None, drop_reply], [lambda _: None], [drop_reply, None, drop_reply]):
            self.fill_partition(2100)
            self.assertEqual(self.connect_with_faults(faults).delete_range("python-test", self.partition), 2100)
            self.assertEqual(self.client.scan("python-test", self.partition), [])

    def test_deletes_all_old_records_in_repeat_after_new_records_have_filled_its_page(self):
        def put_new_records(_):
            self.client.run_transaction(lambda tx: [tx.put(key, "new") for key in new_keys])

        # The new records precede and follow the old ones.
        new_keys = [self.create_key(f"{prefix}{index:04}") for prefix in "!~" for index in range(500)]
        for old_count in (2000, 2100):
            self.client.delete_range("python-test", self.partition)
            self.fill_partition(old_count)
            self.assertEqual(self.connect_with_faults([put_new_records]).delete_range("python-test", self.partition), old_count)
            self.assertEqual(len(self.client.scan("python-test", self.partition)), len(new_keys))

            self.client.delete_range("python-test", self.partition)
            self.fill_partition(old_count)
            options = {"atPosition": post_request("position", {})[1]["position"]}
            put_new_records(None)
            request, deleted_count = {"table": "python-test", "partitionKey": self.partition, "reverse": True, "options": options}, 0
            while request is not None:
                _, page = post_request("delete-range", request)
                request, deleted_count = page.get("next"), deleted_count + page["deletedCount"]
            self.assertEqual((deleted_count, len(self.client.scan("python-test", self.partition))), (old_count, len(new_keys)))

    def test_counts_idempotency_keys_of_deletion_whose_reply_is_lost(self):
        for name in ("/a1", "/a2", "/b"):
            self.client.run_transaction(self.increment_seat, idempotency_key=IdempotencyKey(self.partition + name))
        client = self.connect_with_faults(itertools.cycle([drop_reply, None]))
        self.assertEqual([client.delete_idempotency_keys(self.partition + "/a") for _ in range(2)], [2, 0])
        self.assertEqual([client.delete_idempotency_key(self.partition + "/b") for _ in range(2)], [True, False])

    def test_reports_unknown_outcome_of_deletion_whose_repeat_by_proxy_is_refused(self):
        for refusal in (create_refusal(507, "disk_full"), create_refusal(503, "overloaded")):
            self.put_value(self.seat, "sold")
            delayed_deletions = []
            client = self.connect_with_faults(itertools.repeat(lambda forward: delayed_deletions.append(forward) or refusal))
            # The second backoff finds that the timeout has passed.
            with mock.patch.object(Deadline, "wait_for_retry", side_effect=[None, NotAppliedError("timeout", "")]):
                self.assertRaises(OutcomeUnknownError, client.delete_range, "python-test", self.partition)
            delayed_deletions[0]()
            self.assertEqual(self.client.get_records([self.seat]), [None])

    def test_reports_invalid_deletion_as_not_applied(self):
        client = self.connect_with_faults([lambda _: create_refusal(400, "invalid_request")])
        self.assertRaises(NotAppliedError, client.delete_idempotency_key, self.partition)

    def test_deletes_idempotency_keys(self):
        def add_once(name):
            key = IdempotencyKey(self.partition + name)
            self.client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 1), idempotency_key=key)

        names = ("/a1", "/a2", "/b", "/c")
        list(map(add_once, names))
        self.assertEqual(self.client.delete_idempotency_keys(self.partition + "/a"), 2)
        self.assertTrue(self.client.delete_idempotency_key(self.partition + "/b"))
        self.assertFalse(self.client.delete_idempotency_key(self.partition + "/b"))
        list(map(add_once, names))
        self.assertEqual(self.client.get_counter(self.counter), 7)

    def test_keeps_later_writes_from_delayed_deletions(self):
        def sell_seat_once():
            return self.client.run_transaction(self.sell_seat, idempotency_key=IdempotencyKey(self.partition))

        deletions = (
            lambda client: client.delete_range("python-test", self.partition),
            lambda client: client.delete_idempotency_keys(self.partition),
            lambda client: client.delete_idempotency_key(self.partition),
        )
        delayed_deletions = []
        sell_seat_once()
        for delete_data in deletions:
            client = self.connect_with_faults([delayed_deletions.append, deny_request])
            self.assertRaises(OutcomeUnknownError, delete_data, client)
            delete_data(client)
        self.assertTrue(sell_seat_once().value)
        self.assertEqual([forward()[0] for forward in delayed_deletions], [200] * 3)
        self.assertEqual(len(self.client.scan("python-test", self.partition)), 1)
        self.assertTrue(sell_seat_once().is_duplicate)

    def test_skips_gateway_that_refuses_connections(self):
        with socket.socket() as unused_socket:
            unused_socket.bind(("127.0.0.1", 0))
            closed_url = f"http://127.0.0.1:{unused_socket.getsockname()[1]}"
            for _ in range(8):
                with Client([closed_url, URL], timeout_seconds=TIMEOUT_SECONDS) as client:
                    client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 1))
            with self.assertRaisesRegex(NotAppliedError, "reason=timeout.*cannot connect"):
                Client(closed_url).run_transaction(lambda tx: tx.delete(self.seat), timeout_seconds=0.5)
        self.assertEqual(self.client.get_counter(self.counter), 8)

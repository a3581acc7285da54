"""Tests of repeated calls with an idempotency key."""

import itertools
import json
import time
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from unittest import mock

from cluster_case import FORGOTTEN_REPLY, ClusterCase, compute_crc32c, create_refusal, deny_request, drop_reply, forward_request, post_request
from sealstore import IdempotencyKey, NotAppliedError, OutcomeUnknownError

SHORT_LIFETIME = timedelta(seconds=1)


class PaymentCase(ClusterCase):
    def add_payment(self, client, receipt="receipt", key=None, **options):
        return client.run_transaction(
            lambda tx: (tx.add_to_counter(self.counter, 80), tx.set_stored_result(receipt)),
            idempotency_key=key or self.key,
            **options,
        )

    def pay_with_unknown_outcome(self, client, **options):
        with self.assertRaises(OutcomeUnknownError) as failure:
            self.add_payment(client, **options)
        return failure.exception

    def wait_for_expiry(self, expiry=SHORT_LIFETIME):
        """Returns once a record with expiry has expired, and so has each one that expires before it."""
        marker = self.create_key("marker")
        self.client.run_transaction(lambda tx: tx.put(marker, "", expiry))
        while self.client.get_records([marker]) != [None]:
            time.sleep(0.05)

    def assert_single_payment(self, result):
        self.assertEqual((result.is_duplicate, result.stored_result), (True, b"receipt"))
        self.assertEqual(self.client.get_counter(self.counter), 80)


class DeadlineKeyTest(PaymentCase):
    def setUp(self):
        super().setUp()
        self.key = self.create_deadline_key()

    def create_deadline_key(self, suffix="", duration=timedelta(hours=1)):
        return IdempotencyKey(self.partition + suffix, deadline=datetime.now(timezone.utc) + duration)

    def test_pays_once_after_lost_reply(self):
        self.assert_single_payment(self.add_payment(self.connect_with_faults([drop_reply])))

    def test_runs_function_again_after_conflict(self):
        def copy_value(tx):
            value = tx.get(self.seat)
            if value is None:
                self.put_value(self.seat, "current")
            tx.put(self.counter, value or "")
            return value

        self.assertEqual(self.client.run_transaction(copy_value, idempotency_key=self.key).value, b"current")

    def test_leaves_key_unused_after_read_is_refused_for_quota_or_grant(self):
        for status, reason, error_type in ((429, "quota_exceeded", OutcomeUnknownError), (403, "permission_denied", NotAppliedError)):
            key = self.create_deadline_key(reason)

            def refuse_read(path, body):
                return create_refusal(status, reason) if path == "/v1/read" else forward_request(path, body)

            with mock.patch("cluster_case.forward_request", refuse_read), self.assertRaises(error_type):
                self.connect_with_faults([]).run_transaction(self.sell_seat, idempotency_key=key)
            self.delete_record(self.seat)
            self.assertTrue(self.client.run_transaction(self.sell_seat, idempotency_key=key).value)

    def test_keeps_refusal_for_delayed_commit_and_later_calls(self):
        delayed_commits = []
        self.pay_with_unknown_outcome(self.connect_with_faults([delayed_commits.append, deny_request]))
        self.client.run_transaction(lambda tx: tx.set_stored_result("sold out"), idempotency_key=self.key)
        self.assertEqual(delayed_commits[0]()[0], 409)
        with self.assertRaises(NotAppliedError) as failure:
            self.add_payment(self.client)
        self.assertEqual((failure.exception.reason, failure.exception.stored_result), ("already_refused", b"sold out"))
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_stores_exception_bound_and_invalid_write_as_refusals(self):
        functions = (
            lambda tx: 1 / 0,
            lambda tx: tx.add_to_counter(self.counter, 7, maximum=6),
            lambda tx: tx.put(self.seat, bytes(1_100_000)),
        )
        for index, function in enumerate(functions):
            key = self.create_deadline_key(f"/{index}")
            self.assertRaises((ZeroDivisionError, NotAppliedError), self.client.run_transaction, function, idempotency_key=key)
            self.assertRaisesRegex(NotAppliedError, "already_refused", self.add_payment, self.client, key=key)

    def test_resolves_timeout_of_call_that_reached_no_gateway(self):
        client = self.connect_with_faults(itertools.repeat(lambda _: create_refusal(503, "overloaded")))
        for is_paid in (False, True):
            self.key = self.create_deadline_key(f"/{is_paid}")
            position = self.add_payment(self.client).position if is_paid else None
            transaction_id = self.pay_with_unknown_outcome(client, timeout_seconds=0.1).transaction_id
            self.assertEqual([self.client.resolve_outcome(transaction_id) for _ in range(2)], [position] * 2)
            self.assertRaises(ValueError, self.client.resolve_outcome, transaction_id[:-2])

    def test_reports_invalid_key_only_without_unanswered_copy(self):
        rejections = itertools.repeat(lambda _: create_refusal(400, "invalid_request"))
        self.assertRaisesRegex(NotAppliedError, "invalid_request", self.add_payment, self.connect_with_faults(rejections))
        self.pay_with_unknown_outcome(self.connect_with_faults(itertools.chain([drop_reply], rejections)))

    def test_returns_commit_to_repeat_whose_stored_result_is_too_large(self):
        self.add_payment(self.client)
        self.assert_single_payment(self.client.run_transaction(lambda tx: tx.set_stored_result(bytes(70_000)), idempotency_key=self.key))

    def test_sends_request_beyond_quota_once(self):
        reply = json.dumps({"error": "outcome_unknown", "outcome": "unknown", "cause": "quota_exceeded"}).encode()
        self.pay_with_unknown_outcome(self.connect_with_faults([lambda _: (504, reply)]))

    def test_commits_nothing_after_deadline(self):
        self.key = self.create_deadline_key(duration=SHORT_LIFETIME)
        self.wait_for_expiry(self.key.deadline)
        self.assertTrue(self.pay_with_unknown_outcome(self.client).is_forgotten)
        self.assertEqual(self.client.get_counter(self.counter), 0)

    def test_rejects_deadline_that_is_no_absolute_time(self):
        for deadline in (datetime(2100, 1, 1), timedelta(hours=1)):
            self.assertRaises(ValueError, IdempotencyKey, "name", deadline=deadline)


class ExpiredKeyTest(PaymentCase):
    def setUp(self):
        super().setUp()
        self.key = IdempotencyKey(self.partition, "sale", SHORT_LIFETIME)
        # A fault that waits for an expiry must not look like a silent gateway.
        patcher = mock.patch("sealstore._gateways.REQUEST_TIMEOUT_SECONDS", 60)
        patcher.start()
        self.addCleanup(patcher.stop)

    def test_commits_once_if_outage_outlasts_lifetime_of_key(self):
        client = self.connect_with_faults([drop_reply, deny_request, deny_request])
        for _ in range(2):
            self.pay_with_unknown_outcome(client)
            self.wait_for_expiry()
        self.assert_single_payment(self.add_payment(client))

    def test_returns_own_result_although_other_request_has_reused_its_expired_key(self):
        for fingerprint in ("other", None):
            client = self.connect_with_faults([drop_reply, deny_request])
            self.client.delete_idempotency_key(self.partition)
            position = self.client.resolve_outcome(self.pay_with_unknown_outcome(client).transaction_id)
            self.wait_for_expiry()
            self.assertFalse(self.add_payment(self.client, "other", IdempotencyKey(self.partition, fingerprint)).is_duplicate)
            result = self.add_payment(client)
            self.assertEqual((result.is_duplicate, result.stored_result, result.position), (True, b"receipt", position))

    def test_remembers_unknown_commit_during_repeat_beside_other_call(self):
        def run_other_call_after_lifetime(forward):
            self.wait_for_expiry()
            client.run_transaction(lambda tx: tx.put(self.seat, ""), idempotency_key=IdempotencyKey(self.partition + "/other"))
            return deny_request(forward)

        client = self.connect_with_faults([drop_reply, deny_request, run_other_call_after_lifetime])
        for _ in range(2):
            self.pay_with_unknown_outcome(client)
        self.assert_single_payment(self.add_payment(client))

    def test_remembers_commit_during_long_repeat_after_short_repeat(self):
        def repeat_twice(forward):
            self.pay_with_unknown_outcome(client)
            self.wait_for_expiry()
            self.add_payment(client)
            return forward()

        client = self.connect_with_faults([drop_reply, deny_request, repeat_twice, deny_request])
        self.pay_with_unknown_outcome(client)
        self.assert_single_payment(self.add_payment(client))

    def test_remembers_commit_until_each_overlapping_caller_has_answer(self):
        def answer_overlapping_caller(_):
            self.pay_with_unknown_outcome(client)
            self.add_payment(client)
            self.wait_for_expiry()
            self.server.faults = iter([deny_request])

        client = self.connect_with_faults([answer_overlapping_caller, drop_reply, deny_request])
        self.pay_with_unknown_outcome(client)
        self.assert_single_payment(self.add_payment(client))

    def test_returns_no_result_of_later_request_to_repeat_of_forgotten_commit(self):
        client = self.connect_with_faults([drop_reply, deny_request] + [lambda _: FORGOTTEN_REPLY, None] * 2)
        self.pay_with_unknown_outcome(client)
        self.wait_for_expiry()
        self.add_payment(self.client, "other", IdempotencyKey(self.partition))
        self.assertTrue(self.pay_with_unknown_outcome(client).is_forgotten)
        self.assertEqual(self.client.get_counter(self.counter), 160)

    def test_commits_new_request_long_after_refused_repeat(self):
        self.key = IdempotencyKey(self.partition, lifetime=5 * SHORT_LIFETIME)
        client = self.connect_with_faults([lambda _: None, deny_request])
        self.pay_with_unknown_outcome(client)
        with self.assertRaisesRegex(NotAppliedError, "out_of_bounds"):
            client.run_transaction(lambda tx: tx.add_to_counter(self.counter, 7, maximum=6), idempotency_key=self.key)
        self.wait_for_expiry(self.key.lifetime)
        self.assertFalse(self.add_payment(client).is_duplicate)

    def test_commits_new_request_long_after_deletion_of_key_with_unknown_outcome(self):
        self.key = IdempotencyKey(self.partition, lifetime=2 * SHORT_LIFETIME)
        client = self.connect_with_faults([drop_reply, deny_request])
        self.pay_with_unknown_outcome(client)
        client.delete_idempotency_key(self.partition)
        self.wait_for_expiry(self.key.lifetime)
        self.assertFalse(self.add_payment(client).is_duplicate)
        self.assertEqual(self.client.get_counter(self.counter), 160)

    def test_commits_new_request_with_expired_key_although_lookup_fails(self):
        def deny_lookup(forward):
            return forward() if self.server.requests[-1][0] == "/v1/commit" else deny_request(forward)

        client = self.connect_with_faults(itertools.chain([drop_reply], itertools.repeat(deny_lookup)))
        self.key = IdempotencyKey(self.partition, lifetime=2 * SHORT_LIFETIME)
        self.pay_with_unknown_outcome(client)
        self.wait_for_expiry(self.key.lifetime)
        # The key names the first request until that has an answer, which a failed lookup must not invent.
        self.pay_with_unknown_outcome(client)
        self.server.faults = iter(())
        self.assert_single_payment(self.add_payment(client))
        self.wait_for_expiry(self.key.lifetime)
        self.server.faults = itertools.repeat(deny_lookup)
        self.assertFalse(self.add_payment(client).is_duplicate)
        self.assertEqual(self.client.get_counter(self.counter), 160)

    def test_commits_no_repeat_beside_call_that_outlasts_lifetime(self):
        def repeat_after_lifetime(forward):
            forward()
            self.wait_for_expiry()
            with suppress(OutcomeUnknownError):
                self.add_payment(client)

        client = self.connect_with_faults([repeat_after_lifetime])
        self.add_payment(client)
        self.assertEqual(self.client.get_counter(self.counter), 80)

    def test_commits_no_delayed_request_without_id_after_forgotten_repeat(self):
        key_fields = {"idempotencyKey": self.partition, "idempotencyLifetimeMillis": 1000}
        payment = key_fields | {"additions": [{"key": {"table": "python-test", "partitionKey": self.partition}, "delta": 80}]}
        key_id = post_request("transaction-id", key_fields)[1]["idempotencyKeyId"]
        self.wait_for_expiry()
        repeat_id = post_request("transaction-id", {})[1]["transactionId"]
        for request in (payment | {"idempotencyKeyId": key_id, "transactionId": repeat_id}, payment):
            self.assertTrue(post_request("commit", request)[1].get("forgotten"))

    def test_commits_no_repeat_after_lifetime_but_later_request(self):
        client = self.connect_with_faults([lambda _: None, deny_request])
        self.pay_with_unknown_outcome(client)
        self.wait_for_expiry()
        self.assertTrue(self.pay_with_unknown_outcome(client).is_forgotten)
        self.assertEqual(self.client.get_counter(self.counter), 0)
        self.wait_for_expiry()
        self.assertFalse(self.add_payment(client).is_duplicate)


class LifetimeKeyTest(PaymentCase):
    def setUp(self):
        super().setUp()
        self.key = IdempotencyKey(self.partition)

    def test_reports_no_refusal_to_repeat_of_commit_that_may_have_applied(self):
        key = IdempotencyKey(self.partition)
        client, _ = self.sell_seat_with_unknown_outcome(drop_reply, key)
        self.server.faults = iter([lambda _: FORGOTTEN_REPLY, lambda _: create_refusal(507, "disk_full")])
        with self.assertRaisesRegex(OutcomeUnknownError, "disk_full"):
            client.run_transaction(self.sell_seat, idempotency_key=key)
        self.server.faults = iter([lambda forward: forward(), lambda _: create_refusal(507, "disk_full")])
        with self.assertRaisesRegex(OutcomeUnknownError, "disk_full"):
            client.run_transaction(self.sell_seat, idempotency_key=key)
        self.assertTrue(client.run_transaction(self.sell_seat, idempotency_key=key).is_duplicate)

    def test_resolves_commit_of_concurrent_call_by_id_of_first_call(self):
        _, error = self.sell_seat_with_unknown_outcome(lambda _: None, self.key)
        position = self.client.run_transaction(self.sell_seat, idempotency_key=self.key).position
        self.assertEqual(self.client.resolve_outcome(error.transaction_id), position)

    def test_refuses_repeat_if_other_request_has_reused_its_deleted_key(self):
        key, other_key = (IdempotencyKey(self.partition, fingerprint=value) for value in ("sale", "other"))
        client, _ = self.sell_seat_with_unknown_outcome(drop_reply, key)
        self.client.delete_idempotency_key(key.name)
        self.client.run_transaction(lambda tx: tx.delete(self.create_key("other")), idempotency_key=other_key)
        with self.assertRaisesRegex(NotAppliedError, "idempotency_key_reused"):
            client.run_transaction(self.sell_seat, idempotency_key=key)

    def test_resolves_all_overlapping_calls_by_id_of_repeat(self):
        def sell_seat_after_overlapping_call(tx):
            self.assertRaises(OutcomeUnknownError, client.run_transaction, self.sell_seat, idempotency_key=key)
            return self.sell_seat(tx)

        def refuse_lookup(_):
            return create_refusal(403, "permission_denied")

        key = IdempotencyKey(self.partition)
        client = self.connect_with_faults([lambda _: None, refuse_lookup, drop_reply, refuse_lookup, refuse_lookup])
        self.assertRaises(OutcomeUnknownError, client.run_transaction, sell_seat_after_overlapping_call, idempotency_key=key)
        with self.assertRaises(OutcomeUnknownError) as failure:
            client.run_transaction(self.sell_seat, idempotency_key=key)
        position = self.client.resolve_outcome(failure.exception.transaction_id)
        self.assertEqual(position, self.client.get_records([self.seat])[0].version)

    def test_resolves_running_call_by_id_of_repeat(self):
        def sell_seat_after_overlapping_call(tx):
            self.assertRaises(OutcomeUnknownError, client.run_transaction, self.sell_seat, idempotency_key=key)
            return self.sell_seat(tx)

        def refuse_lookup(_):
            return create_refusal(403, "permission_denied")

        def repeat_during_commit(forward):
            forward()
            try:
                client.run_transaction(self.sell_seat, idempotency_key=key)
            except OutcomeUnknownError as error:
                repeat_ids.append(error.transaction_id)

        key, repeat_ids = IdempotencyKey(self.partition), []
        client = self.connect_with_faults([lambda _: None, refuse_lookup, repeat_during_commit, refuse_lookup, refuse_lookup])
        self.assertRaises(OutcomeUnknownError, client.run_transaction, sell_seat_after_overlapping_call, idempotency_key=key)
        self.assertEqual(self.client.resolve_outcome(repeat_ids[0]), self.client.get_records([self.seat])[0].version)

    def test_resolves_successful_overlapping_call_by_id_of_repeat(self):
        results = []
        client = self.connect_with_faults([lambda _: results.append(self.add_payment(client)), None, deny_request, deny_request])
        self.assertRaises(OutcomeUnknownError, self.add_payment, client)
        with self.assertRaises(OutcomeUnknownError) as failure:
            self.add_payment(client)
        self.assertEqual(self.client.resolve_outcome(failure.exception.transaction_id), results[0].position)

    def test_commits_new_request_with_deleted_key_after_abandoned_call(self):
        def run_abandoned_call(_):
            self.assertRaises(OutcomeUnknownError, self.add_payment, client)

        client = self.connect_with_faults([run_abandoned_call, drop_reply] + [deny_request] * 6)
        for _ in range(5):
            self.assertRaises(OutcomeUnknownError, self.add_payment, client)
        self.assertTrue(self.add_payment(client).is_duplicate)
        client.delete_idempotency_key(self.partition)
        self.assertFalse(self.add_payment(client).is_duplicate)
        self.assertEqual(self.client.get_counter(self.counter), 160)

    def test_commits_again_after_deletion_of_key_with_unknown_outcome(self):
        key = IdempotencyKey(self.partition)
        client, _ = self.sell_seat_with_unknown_outcome(drop_reply, key)
        self.client.delete_idempotency_key(key.name)
        self.delete_record(self.seat)
        self.assertTrue(client.run_transaction(self.sell_seat, idempotency_key=key).value)

    def test_omits_commit_with_deleted_key_from_id_of_new_request(self):
        def run_overlapping_call(_):
            self.add_payment(client)

        client = self.connect_with_faults([run_overlapping_call, None, deny_request, lambda _: None, deny_request])
        self.pay_with_unknown_outcome(client)
        self.server.faults = itertools.chain([None], self.server.faults)
        client.delete_idempotency_key(self.partition)
        self.assertIsNone(self.client.resolve_outcome(self.pay_with_unknown_outcome(client).transaction_id))

    def test_trusts_no_absent_key_of_cluster_that_was_created_anew(self):
        def forward_from_former_log(path, body, forward=forward_request):
            status, reply_bytes = forward(path, body)
            reply = json.loads(reply_bytes)
            if "idempotencyKeyId" in reply:
                # A key id ends with the log id and a CRC-32C.
                fields = bytes.fromhex(reply["idempotencyKeyId"])[:-12] + (1).to_bytes(8, "big")
                reply["idempotencyKeyId"] = (fields + compute_crc32c(fields).to_bytes(4, "big")).hex()
            return status, json.dumps(reply).encode()

        client = self.connect_with_faults([lambda _: None, lambda _: FORGOTTEN_REPLY, lambda _: FORGOTTEN_REPLY])
        with mock.patch("cluster_case.forward_request", forward_from_former_log):
            self.pay_with_unknown_outcome(client)
        with self.assertRaisesRegex(OutcomeUnknownError, "created anew"):
            client.run_transaction(lambda tx: "refused", idempotency_key=self.key)

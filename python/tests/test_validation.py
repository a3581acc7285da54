"""Tests of the reads that an attempt's result, exception or commit depends on."""

from cluster_case import ClusterCase
from sealstore import IdempotencyKey, Key, NotAppliedError, Transaction

MAX_READ_COUNT = 20_000


class ValidationTest(ClusterCase):
    def read_absent_keys(self, tx: Transaction, key_count: int) -> None:
        keys = [self.create_key(str(index)) for index in range(key_count)]
        for start in range(0, key_count, 1000):
            tx.get_all(keys[start : start + 1000])

    def test_repeats_attempt_with_writes_whose_last_read_is_outdated(self) -> None:
        def copy_value(tx: Transaction) -> None:
            self.read_absent_keys(tx, key_count)
            observed_values.append(tx.get(self.seat))
            if len(observed_values) == 1:
                self.put_value(self.seat, "current")
            tx.put(self.counter, observed_values[-1] or b"outdated")

        for key_count in (1, MAX_READ_COUNT - 1):
            for key in (None, IdempotencyKey(f"{self.partition}/{key_count}")):
                with self.subTest(key_count=key_count, key=key):
                    observed_values: list[bytes | None] = []
                    self.delete_record(self.seat)
                    self.client.run_transaction(copy_value, idempotency_key=key)
                    self.assertEqual(observed_values, [None, b"current"])
                    self.assertEqual(self.client.get_records([self.counter])[0].value, b"current")

    def test_reads_one_snapshot_although_record_moves_around_many_reads(self) -> None:
        def move_record(source: Key, target: Key) -> None:
            self.client.run_transaction(lambda tx: (tx.delete(source), tx.put(target, "sold")))

        def read_both_keys(tx: Transaction) -> list[bytes | None]:
            first_value = tx.get(first_key)
            self.read_absent_keys(tx, MAX_READ_COUNT + 1000)
            move_record(last_key, first_key)
            last_value = tx.get(last_key)
            move_record(first_key, last_key)
            return [first_value, last_value]

        first_key, last_key = self.create_key("first"), self.create_key("last")
        self.put_value(last_key, "sold")
        self.assertEqual(self.client.run_transaction(read_both_keys).value, [None, b"sold"])

    def test_reports_invalid_write_only_of_snapshot_that_was_current_during_call(self) -> None:
        def put_value_of_read_size(tx: Transaction) -> None:
            is_absent = tx.get(self.seat) is None
            self.put_value(self.seat, "current")
            self.assertEqual(tx.scan("python-test", self.partition) == {}, is_absent)
            tx.put(self.counter, bytes(1_100_000 if is_absent else 1))

        with self.assertRaisesRegex(NotAppliedError, "invalid_request"):
            self.client.run_transaction(put_value_of_read_size)
        self.assertEqual(self.client.get_records([self.counter]), [None])

    def test_returns_value_of_function_without_reads_and_writes(self) -> None:
        result = self.client.run_transaction(lambda tx: 7, idempotency_key=IdempotencyKey(self.partition))
        self.assertEqual((result.value, result.is_duplicate), (7, False))

"""One attempt of a transaction: its write buffer and its read set."""

from collections.abc import Sequence
from datetime import datetime, timedelta

from ._attempt import Attempt
from ._reads import check_limit, encode_closed_range, encode_range, read_records, scan_records
from ._values import EPOCH, Json, Key, Record, convert_to_bytes, convert_to_millis, encode_bytes, encode_key


class Transaction:
    """The argument of a transaction's function. It reads its own writes, and is not thread-safe."""

    def __init__(self, attempt: Attempt) -> None:
        self._attempt = attempt
        self._records: dict[Key, Record | None] = {}
        self._read_ranges: list[Json] = []
        self._written_values: dict[Key, bytes | None] = {}
        self._expiry_fields: dict[Key, Json] = {}
        self._additions: list[Json] = []
        self._stored_result: bytes | None = None

    def get(self, key: Key) -> bytes | None:
        """Returns the value, or None if there is no record."""
        return self.get_all([key])[0]

    def get_all(self, keys: Sequence[Key]) -> list[bytes | None]:
        """Reads up to 1,000 keys with one request."""
        missing_keys = [key for key in keys if key not in self._records and key not in self._written_values]
        self._records.update(zip(missing_keys, read_records(self._attempt.send_read, missing_keys)))
        return [self._get_known_value(key) for key in keys]

    def scan(
        self, table: str, partition_key: str | bytes, prefix: str | bytes = b"", limit: int | None = None
    ) -> dict[Key, bytes]:
        """Returns values in the order of their sort keys. Any write in the covered range is a conflict."""
        check_limit(limit)
        start = Key(table, partition_key, prefix)
        own_values = {
            key: value
            for key, value in self._written_values.items()
            if (key.table, key.partition_key) == (table, start.partition_key)
            and key.sort_key.startswith(start.sort_key)
        }
        # Each own delete can hide one stored record.
        stored_limit = limit and limit + list(own_values.values()).count(None)
        records = scan_records(self._attempt.send_read, start, stored_limit)
        is_limited = len(records) == stored_limit
        self._read_ranges.append(encode_closed_range(start, records[-1].key) if is_limited else encode_range(start))
        values = {record.key: record.value for record in records} | own_values
        items = [(key, value) for key, value in values.items() if value is not None]
        return dict(sorted(items, key=lambda item: item[0].sort_key)[:limit])

    def put(self, key: Key, value: str | bytes, expiry: timedelta | datetime | None = None) -> None:
        """Writes a record. expiry is a time to live, or a time with a time zone."""
        value_bytes = convert_to_bytes(value)
        if isinstance(expiry, datetime):
            self._expiry_fields[key] = {"expiryTimeMillis": str(convert_to_millis(expiry - EPOCH))}
        else:
            self._expiry_fields[key] = {} if expiry is None else {"timeToLiveMillis": str(convert_to_millis(expiry))}
        self._written_values[key] = value_bytes

    def delete(self, key: Key) -> None:
        self._written_values[key] = None

    def add_to_counter(self, key: Key, delta: int, minimum: int | None = None, maximum: int | None = None) -> None:
        """Never conflicts. A sum outside the bounds fails the transaction with the reason out_of_bounds."""
        numbers = {"delta": delta, "minimum": minimum, "maximum": maximum}
        self._additions.append(
            {"key": encode_key(key), **{name: str(number) for name, number in numbers.items() if number is not None}}
        )

    def set_stored_result(self, result: str | bytes) -> None:
        """Stores up to 64 KiB with the idempotency key, for every repeat of the transaction."""
        self._stored_result = convert_to_bytes(result)

    def _get_known_value(self, key: Key) -> bytes | None:
        if key in self._written_values:
            return self._written_values[key]
        record = self._records[key]
        return None if record is None else record.value

    def _encode_read_set(self) -> Json:
        if self._attempt.position is None:
            return {}
        keys = [encode_key(key) for key in self._records]
        return {"readSet": {"position": self._attempt.position, "keys": keys, "ranges": self._read_ranges}}

    def _encode_accesses(self) -> Json:
        """Returns the body of /v1/retry."""
        return self._encode_read_set() | {
            "keys": [encode_key(key) for key in self._written_values],
            "counters": [addition["key"] for addition in self._additions],
        }

    def _encode_writes(self) -> Json:
        """Returns an empty object if there are no writes."""
        if not self._written_values and not self._additions:
            return {}
        writes: Json = {"puts": [], "deletes": [], "additions": self._additions}
        for key, value in self._written_values.items():
            if value is None:
                writes["deletes"].append(encode_key(key))
            else:
                put = {"key": encode_key(key), "value": encode_bytes(value)}
                writes["puts"].append(put | self._expiry_fields[key])
        return writes

    def _encode_stored_result(self) -> Json:
        return {} if self._stored_result is None else {"storedResult": encode_bytes(self._stored_result)}

"""One attempt of a transaction: its reads become the conditions of its commit."""

from collections.abc import Container, Sequence
from datetime import datetime, timedelta

from ._gateways import Deadline, Gateways
from ._log import KnownLog
from ._reads import check_limit, encode_closed_range, encode_range, read_records, scan_records
from ._values import EPOCH, Json, Key, Record, convert_to_bytes, convert_to_millis, encode_bytes, encode_key

# The cluster considers no more written keys of a reservation.
MAX_CLAIMED_WRITE_COUNT = 32

# The largest ranges of one page stay below 4 MiB, the limit of a request with a heap of 128 MiB.
CONDITION_PAGE_SIZE = 500


class Transaction:
    """The argument of a transaction's function. It reads its own writes, and is not thread-safe."""

    def __init__(
        self, gateways: Gateways, known_log: KnownLog, deadline: Deadline, conflict_keys: Container[Key | None] = ()
    ) -> None:
        """conflict_keys are those on which attempts of the same call have lost."""
        self._conflict_keys = conflict_keys
        self._gateways = gateways
        self._known_log = known_log
        self._log_id: str | None = None
        self._deadline = deadline
        self._records: dict[Key, Record | None] = {}
        self._read_positions: dict[Key, int] = {}
        self._snapshot_count = 0
        self._has_paged_validation = False
        self._range_conditions: list[Json] = []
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
        if missing_keys:
            self._record_log_id()
        records, position = read_records(self._gateways, missing_keys, self._deadline)
        self._records.update(zip(missing_keys, records))
        self._read_positions.update(dict.fromkeys(missing_keys, position))
        self._snapshot_count += 1 if missing_keys else 0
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
        self._record_log_id()
        records, positions = scan_records(self._gateways, start, stored_limit, self._deadline)
        self._snapshot_count += len(positions)
        is_limited = len(records) == stored_limit
        covered_range = encode_closed_range(start, records[-1].key) if is_limited else encode_range(start)
        self._range_conditions.append({"range": covered_range, "unchangedSince": str(min(positions))})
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

    def _record_log_id(self) -> None:
        self._log_id = self._log_id or self._known_log.get_id(self._deadline)

    def _get_known_value(self, key: Key) -> bytes | None:
        if key in self._written_values:
            return self._written_values[key]
        record = self._records[key]
        return None if record is None else record.value

    def _encode_conditions(self) -> list[Json]:
        return self._range_conditions + [self._encode_version(key) for key in self._records]

    def _encode_interval_conditions(self) -> list[Json]:
        """Returns conditions that fail after any write since their read. Version 0 holds again after a put and a delete."""
        # Only the first page is reserved, and it ends the turn of a call with an idempotency key.
        contended = [self._encode_unchanged_key(key) for key in self._records if key in self._conflict_keys]
        others = [self._encode_unchanged_key(key) for key in self._records if key not in self._conflict_keys]
        return contended + self._range_conditions + others

    def _encode_version(self, key: Key) -> Json:
        record = self._records[key]
        return {"key": encode_key(key), "version": str(record.version if record else 0)}

    def _encode_unchanged_key(self, key: Key) -> Json:
        if self._records[key] is not None:
            return self._encode_version(key)
        return {"range": encode_closed_range(key, key), "unchangedSince": str(self._read_positions[key])}

    def _find_last_read(self) -> tuple[Key, int] | None:
        """Returns the key and the version of the last condition, unless that is a range."""
        for key, record in reversed(self._records.items()):
            return key, record.version if record else 0
        return None

    def _encode_claim(self, conflict_key: Key | None) -> Json:
        """Returns the fields of a reservation for an attempt like this one."""
        written_keys = sorted(self._written_values, key=lambda key: key != conflict_key)
        if self._has_paged_validation:
            conditions = self._encode_interval_conditions()[:CONDITION_PAGE_SIZE]
        else:
            conditions = self._encode_conditions()
        return {
            "conditions": conditions,
            "keys": [encode_key(key) for key in written_keys[:MAX_CLAIMED_WRITE_COUNT]],
            "counters": [addition["key"] for addition in self._additions[:MAX_CLAIMED_WRITE_COUNT]],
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
        if self._stored_result is not None:
            writes["storedResult"] = encode_bytes(self._stored_result)
        return writes

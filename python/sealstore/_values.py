"""The value types and their JSON forms."""

import base64
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from typing import Any, Generic, TypeVar

Json = dict[str, Any]
T = TypeVar("T")

EPOCH = datetime.fromtimestamp(0, timezone.utc)
MAX_TIME = datetime.max.replace(tzinfo=timezone.utc)


@dataclass(frozen=True, init=False)
class Key:
    """The key of a record or of a counter. A str stands for its UTF-8 bytes."""

    table: str
    partition_key: bytes
    sort_key: bytes

    def __init__(self, table: str, partition_key: str | bytes, sort_key: str | bytes = b"") -> None:
        object.__setattr__(self, "table", table)
        object.__setattr__(self, "partition_key", convert_to_bytes(partition_key))
        object.__setattr__(self, "sort_key", convert_to_bytes(sort_key))


@dataclass(frozen=True)
class Record:
    """A stored record. Its version is the position of the commit that wrote it."""

    key: Key
    value: bytes
    version: int
    expiry_time: datetime | None = None


@dataclass(frozen=True)
class IdempotencyKey:
    """Of all transactions with this name, at most one commits writes.

    With a deadline, a time with a time zone that every repeat must have too, the first outcome is final, even
    a refusal, and nothing commits later. Otherwise the key is remembered for the lifetime after its commit.

    A repeat fails with the reason idempotency_key_reused if both calls have a fingerprint and they differ.
    """

    name: str
    fingerprint: str | bytes | None = None
    lifetime: timedelta = timedelta(hours=24)
    deadline: datetime | None = None

    def __post_init__(self) -> None:
        if self.deadline is not None and (not isinstance(self.deadline, datetime) or self.deadline.utcoffset() is None):
            raise ValueError(f"deadline={self.deadline!r} is not a datetime with a time zone")


@dataclass(frozen=True)
class Result(Generic[T]):
    """The outcome of Client.run_transaction. The position is that of the commit, or None without writes."""

    position: int | None
    is_duplicate: bool
    stored_result: bytes | None
    _value: T

    @property
    def value(self) -> T:
        """What the function returned. A duplicate has only the first commit's stored_result."""
        if self.is_duplicate:
            raise ValueError(f"the duplicate of the commit at position={self.position} has no value")
        return self._value


def convert_to_bytes(value: str | bytes) -> bytes:
    if isinstance(value, str):
        return value.encode()
    if isinstance(value, bytes):
        return value
    raise TypeError(f"value={value!r} is neither str nor bytes")


def convert_to_millis(duration: timedelta) -> int:
    """Rounds up, so that nothing expires early."""
    return -(-duration // timedelta(milliseconds=1))


def encode_bytes(value: str | bytes) -> Json:
    return {"base64": base64.b64encode(convert_to_bytes(value)).decode()}


def decode_bytes(value: str | Json) -> bytes:
    return value.encode() if isinstance(value, str) else base64.b64decode(value["base64"])


def encode_key(key: Key) -> Json:
    return {"table": key.table, "partitionKey": encode_bytes(key.partition_key), "sortKey": encode_bytes(key.sort_key)}


def decode_key(key: Json) -> Key:
    return Key(key["table"], decode_bytes(key["partitionKey"]), decode_bytes(key.get("sortKey", "")))


def encode_idempotency_key(key: IdempotencyKey | None) -> Json:
    if key is None:
        return {}
    fields: Json = {"idempotencyKey": key.name}
    if key.deadline is None:
        fields["idempotencyLifetimeMillis"] = str(convert_to_millis(key.lifetime))
    else:
        # Rounds down, as the Java client does.
        fields["idempotencyDeadlineMillis"] = str((key.deadline - EPOCH) // timedelta(milliseconds=1))
    if key.fingerprint is None:
        # The default fingerprint is the writes, which can differ between the runs of a function.
        return fields | {"omitFingerprint": True}
    return fields | {"idempotencyFingerprint": encode_bytes(key.fingerprint)}


def decode_stored_result(reply: Json) -> bytes | None:
    return decode_bytes(reply["storedResult"]) if "storedResult" in reply else None


def decode_result(reply: Json, value: T) -> Result[T]:
    return Result(int(reply["position"]), reply["duplicate"], decode_stored_result(reply), value)


def decode_time(time_millis: int) -> datetime:
    """A time after the year 9999 becomes the last that a datetime can hold."""
    if time_millis >= convert_to_millis(MAX_TIME - EPOCH):
        return MAX_TIME
    return EPOCH + timedelta(milliseconds=time_millis)


def decode_record(record: Json, key: Key | None = None) -> Record:
    expiry_millis = record.get("expiryTimeMillis")
    expiry_time = None if expiry_millis is None else decode_time(int(expiry_millis))
    return Record(key or decode_key(record["key"]), decode_bytes(record["value"]), int(record["version"]), expiry_time)

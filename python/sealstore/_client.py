"""The client and its retry loop."""

import os
import uuid
from collections.abc import Callable, Sequence
from datetime import timedelta
from pathlib import Path
from typing import cast

from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import Deadline, Gateways, RefusedAfterLostReply, create_tls_context
from ._reads import MAX_PAGE_SIZE, encode_range, read_records, scan_records
from ._transaction import Transaction
from ._values import IdempotencyKey, Json, Key, Record, Result, T
from ._values import convert_to_millis, decode_bytes, decode_key, encode_bytes, encode_key

CONFLICT_REASONS = ("condition_failed", "conflict")

# Added to the timeout. A request that a paused gateway holds for longer could take effect twice.
GENERATED_KEY_LIFETIME = timedelta(minutes=10)

# The largest keys of one page stay below the size limit of a transaction.
DELETION_PAGE_SIZE = 2048

# A commit needs a write, and this key never has a record.
ABSENT_KEY = encode_key(Key("sealstore-python", ""))


class Client:
    """A thread-safe client. A process needs only one.

    urls are those of the gateways' HTTP listeners, as a list or comma-separated. With TLS,
    credentials_directory holds ca.crt and the identity's .pem file. Without TLS, only loopback
    addresses are accepted, unless allow_insecure is true. timeout_seconds limits each call, with
    all of its retries.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        credentials_directory: str | os.PathLike[str] | None = None,
        *,
        identity: str = "read-write",
        timeout_seconds: float = 10,
        allow_insecure: bool = False,
    ) -> None:
        tls_context = None
        if credentials_directory is not None:
            tls_context = create_tls_context(Path(credentials_directory), identity)
        self._gateways = Gateways(urls.split(",") if isinstance(urls, str) else urls, tls_context, allow_insecure)
        self._timeout_seconds = timeout_seconds

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections."""
        self._gateways.close_connections()

    def get_records(self, keys: Sequence[Key]) -> list[Record | None]:
        """Reads up to 1,000 keys at one current snapshot. None stands for an absent record."""
        return read_records(self._gateways, keys, Deadline(self._timeout_seconds))

    def get_counter(self, key: Key) -> int:
        reply = self._gateways.send_request("read", {"counters": [encode_key(key)]}, Deadline(self._timeout_seconds))
        return int(reply["counters"][0]["value"])

    def scan(
        self, table: str, partition_key: str | bytes, prefix: str | bytes = b"", limit: int | None = None
    ) -> list[Record]:
        """Returns records in the order of their sort keys. Each page of 1,000 has a snapshot of its own."""
        deadline = Deadline(self._timeout_seconds)
        return scan_records(self._gateways, Key(table, partition_key, prefix), limit, deadline)[0]

    def scan_counters(self, table: str, partition_key: str | bytes, prefix: str | bytes = b"") -> dict[Key, int]:
        """Returns the counters that are not 0, in the order of their sort keys, in pages like scan."""
        deadline = Deadline(self._timeout_seconds)
        counters: dict[Key, int] = {}
        request: Json | None = encode_range(Key(table, partition_key, prefix)) | {"limit": MAX_PAGE_SIZE}
        while request is not None:
            page = self._gateways.send_request("scan-counters", request, deadline)
            counters |= {decode_key(counter["key"]): int(counter["value"]) for counter in page["counters"]}
            request = page.get("next")
        return counters

    def delete_range(self, table: str, partition_key: str | bytes, prefix: str | bytes = b"") -> int:
        """Deletes the records that scan would return, and returns their number.

        Each page is a transaction with its own timeout. A failure after the first raises
        OutcomeUnknownError, and repeating the call is safe.
        """
        deleted_count = 0
        request: Json | None = encode_range(Key(table, partition_key, prefix)) | {"limit": DELETION_PAGE_SIZE}
        while request is not None:
            try:
                page = self._gateways.send_deletion("delete-range", request, Deadline(self._timeout_seconds))
            except NotAppliedError as error:
                if deleted_count == 0:
                    raise
                raise OutcomeUnknownError(f"the deletion stopped after deleted_count={deleted_count}: {error}") from error
            deleted_count += page["deletedCount"]
            request = page.get("next")
        return deleted_count

    def delete_idempotency_key(self, name: str) -> bool:
        """Forgets an idempotency key, so that it can commit again, and returns whether it existed."""
        return self._delete_idempotency_keys({"key": name}) > 0

    def delete_idempotency_keys(self, prefix: str) -> int:
        """Forgets the idempotency keys whose names start with prefix, and returns their number."""
        return self._delete_idempotency_keys({"prefix": prefix})

    def run_transaction(
        self,
        function: Callable[[Transaction], T],
        *,
        idempotency_key: IdempotencyKey | None = None,
        timeout_seconds: float | None = None,
    ) -> Result[T]:
        """Runs function and commits its writes atomically and at most once.

        After a conflict the function runs again, so it should have no other side effects. Its reads
        can come from different snapshots, but its result or exception is passed on only if all of
        them were current at one moment. Raises NotAppliedError or OutcomeUnknownError.
        """
        deadline = Deadline(self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        while True:
            transaction = Transaction(self._gateways, deadline)
            value, function_error = cast(T, None), None
            try:
                value = function(transaction)
            except KeyboardInterrupt:
                raise
            except BaseException as error:
                # Even the failure of a read can result from outdated ones, which selected its keys.
                function_error = error
            writes = transaction._encode_writes() if function_error is None else {}
            if "storedResult" in writes and idempotency_key is None:
                raise ValueError("set_stored_result needs an idempotency_key")
            try:
                if writes:
                    reply: Json | None = self._commit_writes(transaction, writes, idempotency_key, deadline)
                else:
                    reply = self._validate_reads(transaction, idempotency_key, deadline)
            except NotAppliedError as error:
                if error.reason not in CONFLICT_REASONS:
                    raise
                deadline.wait_for_retry(error)
                continue
            if reply is None:
                if function_error is not None:
                    raise function_error
                return Result(None, False, None, value)
            stored_result = decode_bytes(reply["storedResult"]) if "storedResult" in reply else None
            is_duplicate = idempotency_key is not None and reply["duplicate"]
            return Result(int(reply["position"]), is_duplicate, stored_result, value)

    def _delete_idempotency_keys(self, request: Json) -> int:
        reply = self._gateways.send_deletion("delete-idempotency-keys", request, Deadline(self._timeout_seconds))
        return int(reply["deletedCount"])

    def _validate_reads(self, transaction: Transaction, key: IdempotencyKey | None, deadline: Deadline) -> Json | None:
        """Raises NotAppliedError if a read is outdated. Returns the reply of the commit that used key, if any."""
        if key is None and transaction._snapshot_count <= 1:
            return None
        # The last condition always fails, so nothing is written, and the error lists any other that fails.
        conditions = transaction._encode_conditions() + [{"key": ABSENT_KEY, "exists": True}]
        request = {"conditions": conditions, "deletes": [ABSENT_KEY], **(encode_idempotency_key(key) if key else {})}
        try:
            return self._gateways.send_request("commit", request, deadline)
        except NotAppliedError as error:
            if error.failed_condition_count != 1 or error.key != decode_key(ABSENT_KEY):
                raise
            return None

    def _commit_writes(
        self, transaction: Transaction, writes: Json, key: IdempotencyKey | None, deadline: Deadline
    ) -> Json:
        request = {"conditions": transaction._encode_conditions(), **writes}
        if key is not None:
            request |= encode_idempotency_key(key)
            try:
                return self._gateways.send_request("commit", request, deadline, has_writes=True)
            except RefusedAfterLostReply as error:
                raise OutcomeUnknownError(f"{error}; repeat the call with idempotency_key={key.name}") from error
        name = f"python/{uuid.uuid4().hex}"
        lifetime = GENERATED_KEY_LIFETIME + timedelta(seconds=deadline.get_remaining_seconds())
        key_fields = encode_idempotency_key(IdempotencyKey(name, lifetime=lifetime))
        try:
            return self._gateways.send_request("commit", request | key_fields, deadline, has_writes=True)
        except RefusedAfterLostReply as error:
            return self._cancel_commit(key_fields, error.refusal, deadline)

    def _cancel_commit(self, key_fields: Json, refusal: NotAppliedError, deadline: Deadline) -> Json:
        """Uses up the commit's key and raises refusal, or returns the reply of the commit if that was first."""
        request = key_fields | {"deletes": [ABSENT_KEY], "storedResult": "cancelled"}
        try:
            reply = self._gateways.send_request("commit", request, deadline)
        except NotAppliedError as error:
            raise OutcomeUnknownError(f"the reply to a commit was lost, and then: {error}") from error
        if "storedResult" in reply:
            raise refusal
        return reply


def encode_idempotency_key(key: IdempotencyKey) -> Json:
    # The default fingerprint is the writes, which can differ between the runs of a function.
    return {
        "idempotencyKey": key.name,
        "idempotencyFingerprint": encode_bytes(key.name if key.fingerprint is None else key.fingerprint),
        "idempotencyLifetimeMillis": str(convert_to_millis(key.lifetime)),
    }

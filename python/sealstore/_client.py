"""The client and its retry loop."""

import os
import time
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import cast

from ._attempt import Attempt
from ._commits import Call, Committer
from ._errors import NotAppliedError, OutcomeUnknownError, SealstoreError
from ._gateways import Deadline, Gateways, create_tls_context
from ._reads import MAX_PAGE_SIZE, ReadSender, encode_range, read_records, scan_records
from ._transaction import Transaction
from ._values import IdempotencyKey, Json, Key, Record, Result, T
from ._values import convert_to_millis, decode_bytes, decode_key, decode_record, encode_bytes, encode_key

# The gateway gives these before it compares the reads.
INVALID_WRITE_REASONS = ("invalid_request", "body_too_large")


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
        self._committer = Committer(self._gateways)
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
        return read_records(self._create_read_sender(), keys)

    def get_counter(self, key: Key) -> int:
        reply = self._gateways.send_request("read", {"counters": [encode_key(key)]}, Deadline(self._timeout_seconds))
        return int(reply["counters"][0]["value"])

    def scan(
        self, table: str, partition_key: str | bytes, prefix: str | bytes = b"", limit: int | None = None
    ) -> list[Record]:
        """Returns records in the order of their sort keys. Each page of 1,000 has a snapshot of its own."""
        return scan_records(self._create_read_sender(), Key(table, partition_key, prefix), limit)

    def scan_table(self, table: str) -> Iterator[Record]:
        """Yields all records of table at one snapshot, in no order. Each page has its own timeout."""
        request: Json | None = {"table": table}
        while request is not None:
            page = self._gateways.send_request("scan-table", request, Deadline(self._timeout_seconds))
            yield from map(decode_record, page["records"])
            request = page.get("next")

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

        A record that is written after the call has started may remain. Each page is a transaction
        with its own timeout. A failure after the first raises OutcomeUnknownError, and repeating the
        call is safe.
        """
        deleted_count = 0
        deadline = Deadline(self._timeout_seconds)
        key_range = encode_range(Key(table, partition_key, prefix))
        bound = self._fetch_deletion_bound(deadline)
        position = bound["throughPosition"]
        request: Json | None = key_range | bound
        while request is not None:
            try:
                page = self._gateways.send_deletion("delete-range", request, position, deadline)
            except NotAppliedError as error:
                if deleted_count == 0:
                    raise
                raise OutcomeUnknownError(f"the deletion stopped after deleted_count={deleted_count}: {error}") from error
            deleted_count += page["deletedCount"]
            deadline = Deadline(self._timeout_seconds)
            request, position = page.get("next"), page["position"]
        return deleted_count

    def delete_idempotency_key(self, name: str) -> bool:
        """Forgets an idempotency key, so that it can commit again, and returns whether it existed."""
        return self._delete_idempotency_keys({"key": name}, None) > 0

    def delete_idempotency_keys(self, prefix: str) -> int:
        """Forgets the idempotency keys whose names start with prefix, and returns their number."""
        # One request deletes any number of keys, so its silence does not soon indicate a failure.
        return self._delete_idempotency_keys({"prefix": prefix}, self._timeout_seconds / 2)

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

        A call first ends each commit of this client with the same idempotency_key whose outcome was
        unknown, so its answer holds for those too.
        """
        deadline = Deadline(self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        with self._committer.register_call(idempotency_key) as call:
            if idempotency_key is not None:
                reply = self._committer.resolve_earlier_commits(
                    call, idempotency_key, deadline, lambda: self._roll_back(encode_idempotency_key(call.key), deadline)
                )
                if reply is not None:
                    return decode_result(reply, cast(T, None))
            outcome = self._run_attempts(function, call, deadline)
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome

    def resolve_outcome(self, transaction_id: str) -> int | None:
        """Returns the position of the commit that an OutcomeUnknownError names, or None if it has had no effect.

        Both answers are final: a commit that is still undecided is cancelled. Any client can call
        this. Raises OutcomeUnknownError if there is no answer, and ValueError if transaction_id is malformed.
        """
        if not isinstance(transaction_id, str):
            raise ValueError(f"transaction_id={transaction_id!r} is not a str")
        try:
            return self._committer.resolve_outcome(transaction_id, Deadline(self._timeout_seconds))
        except OutcomeUnknownError as error:
            cause = error.__cause__
            # A restore is also refused with invalid_request, but its message names no field.
            if isinstance(cause, NotAppliedError) and cause.reason == "invalid_request" and "transactionId=" in cause.message:
                raise ValueError(cause.message) from None
            raise

    def _create_read_sender(self) -> ReadSender:
        return partial(self._gateways.send_request, deadline=Deadline(self._timeout_seconds))

    def _run_attempts(
        self, function: Callable[[Transaction], T], call: Call, deadline: Deadline
    ) -> Result[T] | BaseException:
        """Returns the result, or the function's exception. The gateway decides whether and when an attempt follows."""
        retry_token, has_queued = None, False
        while True:
            transaction = Transaction(Attempt(self._gateways, deadline, retry_token))
            try:
                return self._run_attempt(function, transaction, has_queued, call, deadline)
            except NotAppliedError as error:
                if error.retry is None:
                    raise
                deadline.record_failure(error)
                retry = error.retry
            has_queued = retry["queued"]
            while retry["queued"]:
                request = transaction._encode_accesses() | {"options": {"retryToken": retry["retryToken"]}}
                retry = self._gateways.send_request("retry", request | {"idempotencyKey": call.key and call.key.name}, deadline)
            time.sleep(min(retry["delayMillis"] / 1000, deadline.get_remaining_seconds()))
            retry_token = retry["retryToken"]

    def _run_attempt(
        self, function: Callable[[Transaction], T], transaction: Transaction, has_queued: bool, call: Call, deadline: Deadline
    ) -> Result[T] | BaseException:
        value, failure = cast(T, None), None
        try:
            value = function(transaction)
        except BaseException as error:
            if is_interruption(error):
                raise
            failure = error
        if transaction._attempt.read_conflict is not None:
            raise transaction._attempt.read_conflict
        fields = encode_idempotency_key(call.key) | transaction._attempt.encode_options()
        writes = transaction._encode_writes() if failure is None else {}
        if "storedResult" in writes and call.key is None:
            raise ValueError("set_stored_result needs an idempotency_key")
        if writes:
            try:
                request = transaction._encode_read_set() | writes | fields
                return decode_result(self._committer.commit_writes(request, call, deadline), value)
            except NotAppliedError as error:
                if error.reason not in INVALID_WRITE_REASONS:
                    raise
                failure = error
        if call.key is not None:
            if reply := self._roll_back(fields, deadline):
                return decode_result(reply, value)
        elif has_queued:
            # After a failure, the lease ends the turn.
            with suppress(SealstoreError):
                self._gateways.send_once("rollback", fields, deadline)
        return Result(None, False, None, value) if failure is None else failure

    def _roll_back(self, fields: Json, deadline: Deadline) -> Json | None:
        """Ends a transaction without writes. Returns the reply of the commit that has used its key, if any."""
        reply = self._gateways.send_request("rollback", fields, deadline)
        return reply if reply["duplicate"] else None

    def _fetch_deletion_bound(self, deadline: Deadline) -> Json:
        """Returns the fields that keep a delayed deletion from deleting what is written after this call."""
        reply = self._gateways.send_request("position", {}, deadline)
        return {"throughPosition": reply["position"], "logId": reply["logId"]}

    def _delete_idempotency_keys(self, request: Json, request_timeout_seconds: float | None) -> int:
        deadline = Deadline(self._timeout_seconds)
        bound = self._fetch_deletion_bound(deadline)
        reply = self._gateways.send_deletion(
            "delete-idempotency-keys", request | bound, bound["throughPosition"], deadline, request_timeout_seconds
        )
        return int(reply["deletedCount"])


def is_interruption(error: BaseException) -> bool:
    """Returns whether error comes from outside the function, and so does not depend on its reads."""
    if not isinstance(error, SystemExit):
        return not isinstance(error, Exception)
    # A signal handler gets the frame that it has interrupted as an argument, possibly in *args.
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return any(
        argument is caller
        for caller, frame in zip(frames, frames[1:])
        for value in frame.f_locals.values()
        for argument in (value if isinstance(value, tuple) else (value,))
    )


def decode_result(reply: Json, value: T) -> Result[T]:
    stored_result = decode_bytes(reply["storedResult"]) if "storedResult" in reply else None
    return Result(int(reply["position"]), reply["duplicate"], stored_result, value)


def encode_idempotency_key(key: IdempotencyKey | None) -> Json:
    if key is None:
        return {}
    fields: Json = {"idempotencyKey": key.name, "idempotencyLifetimeMillis": str(convert_to_millis(key.lifetime))}
    if key.fingerprint is None:
        # The default fingerprint is the writes, which can differ between the runs of a function.
        return fields | {"omitFingerprint": True}
    return fields | {"idempotencyFingerprint": encode_bytes(key.fingerprint)}

"""The client and its retry loop."""

import os
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import cast

from ._commits import Call, Committer
from ._contention import Contender, is_queue_refusal
from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import Deadline, Gateways, create_tls_context
from ._log import KnownLog
from ._reads import MAX_PAGE_SIZE, encode_range, read_records, scan_records
from ._transaction import CONDITION_PAGE_SIZE, Transaction
from ._values import IdempotencyKey, Json, Key, Record, Result, T
from ._values import convert_to_millis, decode_bytes, decode_key, encode_bytes, encode_key

CONFLICT_REASONS = ("condition_failed", "conflict")

# The gateway gives these before it compares the conditions.
INVALID_WRITE_REASONS = ("invalid_request", "body_too_large")

# A gateway refuses a commit with more.
MAX_CONDITION_COUNT = 20_000

# The largest keys of one page stay below the size limit of a transaction.
DELETION_PAGE_SIZE = 2048

# A commit needs a write. This key's is never applied, because no commit has the position FAILING_VERSION.
ABSENT_KEY = Key("sealstore-python", "")
FAILING_VERSION = "1"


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
        self._known_log = KnownLog(self._gateways)
        self._committer = Committer(self._gateways, self._known_log)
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
        return read_records(self._gateways, keys, Deadline(self._timeout_seconds))[0]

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

        A record that is written after the call has started may remain. Each page is a transaction
        with its own timeout. A failure after the first raises OutcomeUnknownError, and repeating the
        call is safe.
        """
        deleted_count = 0
        deadline = Deadline(self._timeout_seconds)
        key_range = encode_range(Key(table, partition_key, prefix))
        request: Json | None = key_range | {"limit": DELETION_PAGE_SIZE} | self._fetch_deletion_bound(deadline)
        while request is not None:
            try:
                page = self._gateways.send_deletion("delete-range", request, deadline)
            except NotAppliedError as error:
                if deleted_count == 0:
                    raise
                raise OutcomeUnknownError(f"the deletion stopped after deleted_count={deleted_count}: {error}") from error
            deleted_count += page["deletedCount"]
            deadline = Deadline(self._timeout_seconds)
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

        A call first ends each commit of this client with the same idempotency_key whose outcome was
        unknown, so its answer holds for those too.
        """
        deadline = Deadline(self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        with self._committer.register_call(idempotency_key) as call:
            if idempotency_key is not None:
                key, empty_attempt = idempotency_key, Transaction(self._gateways, self._known_log, deadline)
                reply = self._committer.resolve_earlier_commits(
                    call, key, deadline, lambda: self._validate_reads(empty_attempt, key, {}, deadline)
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
        try:
            return self._committer.resolve_outcome(transaction_id, Deadline(self._timeout_seconds))
        except OutcomeUnknownError as error:
            cause = error.__cause__
            # A restore is also refused with invalid_request, but its message names no field.
            if isinstance(cause, NotAppliedError) and cause.reason == "invalid_request" and "transactionId=" in cause.message:
                raise ValueError(cause.message) from None
            raise

    def _run_attempts(
        self, function: Callable[[Transaction], T], call: Call, deadline: Deadline
    ) -> Result[T] | BaseException:
        """Returns the result, or the exception that follows from current reads."""
        contender = Contender(self._gateways, deadline, call.key)
        conflict_keys: set[Key | None] = set()
        while True:
            transaction = Transaction(self._gateways, self._known_log, deadline, conflict_keys)
            try:
                return self._run_attempt(function, transaction, contender, call, deadline)
            except NotAppliedError as error:
                if error.reason not in CONFLICT_REASONS and not is_queue_refusal(error):
                    raise
                conflict_keys.add(error.key)
                contender.wait_for_retry(transaction, error)

    def _run_attempt(
        self,
        function: Callable[[Transaction], T],
        transaction: Transaction,
        contender: Contender,
        call: Call,
        deadline: Deadline,
    ) -> Result[T] | BaseException:
        key, start_time = call.key, time.monotonic()
        value, failure, reply = cast(T, None), None, None
        try:
            value = function(transaction)
        except BaseException as error:
            if is_interruption(error):
                raise
            # Even the failure of a read can result from outdated ones, which selected its keys.
            failure = error
        contender.record_attempt(time.monotonic() - start_time)
        writes = transaction._encode_writes() if failure is None else {}
        if "storedResult" in writes and key is None:
            raise ValueError("set_stored_result needs an idempotency_key")
        if writes:
            request = {"conditions": transaction._encode_conditions(), **writes, **encode_idempotency_key(key)}
            try:
                request |= contender.encode_reservation()
                reply = self._committer.commit_writes(request, transaction._log_id, call, deadline)
            except NotAppliedError as error:
                if error.reason not in INVALID_WRITE_REASONS:
                    raise
                failure = error
        if reply is None:
            try:
                # The fence of a key would wait for the turn, which has reserved that key too.
                turn_field = {} if key is None else contender.encode_reservation()
                reply = self._validate_reads(transaction, key, turn_field, deadline)
            finally:
                contender.decline_turn()
        if reply is None:
            return Result(None, False, None, value) if failure is None else failure
        return decode_result(reply, value)

    def _fetch_deletion_bound(self, deadline: Deadline) -> Json:
        """Returns the fields that keep a delayed deletion from deleting what is written after this call."""
        reply = self._gateways.send_request("position", {}, deadline)
        return {"throughPosition": reply["position"], "logId": reply["logId"]}

    def _delete_idempotency_keys(self, request: Json) -> int:
        deadline = Deadline(self._timeout_seconds)
        request = request | self._fetch_deletion_bound(deadline)
        return int(self._gateways.send_deletion("delete-idempotency-keys", request, deadline)["deletedCount"])

    def _validate_reads(
        self, transaction: Transaction, key: IdempotencyKey | None, turn_field: Json, deadline: Deadline
    ) -> Json | None:
        """Raises NotAppliedError if a read is outdated. Returns the reply of the commit that used key, if any."""
        if key is None and transaction._snapshot_count <= 1:
            return None
        conditions, fields, reply = transaction._encode_conditions(), encode_idempotency_key(key) | turn_field, None
        needs_pages = len(conditions) > MAX_CONDITION_COUNT
        if not needs_pages:
            try:
                reply = self._compare_conditions(conditions, transaction._find_last_read(), fields, deadline)
            except NotAppliedError as error:
                if error.reason not in INVALID_WRITE_REASONS or len(conditions) <= CONDITION_PAGE_SIZE:
                    raise
                needs_pages = True
        if needs_pages:
            reply = self._validate_pages(transaction, fields, deadline)
        if reply is None and transaction._snapshot_count > 1:
            self._known_log.check_id(transaction._log_id, self._known_log.fetch_id(deadline))
        return reply

    def _validate_pages(self, transaction: Transaction, key_fields: Json, deadline: Deadline) -> Json | None:
        """Each condition holds from its read until its page, so all of them hold at the first page."""
        transaction._has_paged_validation = True
        conditions = transaction._encode_interval_conditions()
        reply = self._compare_conditions(conditions[:CONDITION_PAGE_SIZE], None, key_fields, deadline)
        if reply is None:
            for start in range(CONDITION_PAGE_SIZE, len(conditions), CONDITION_PAGE_SIZE):
                self._compare_conditions(conditions[start : start + CONDITION_PAGE_SIZE], None, {}, deadline)
        return reply

    def _compare_conditions(
        self, conditions: list[Json], last_read: tuple[Key, int] | None, key_fields: Json, deadline: Deadline
    ) -> Json | None:
        """Raises NotAppliedError if a condition fails. last_read, if any, has the key and version of the last one."""
        # The last condition always fails, so nothing is written. The error has its key's version, and any other that fails.
        last_key, last_version = last_read or (ABSENT_KEY, None)
        failing_condition = {"key": encode_key(last_key), "version": FAILING_VERSION}
        conditions = (conditions if last_read is None else conditions[:-1]) + [failing_condition]
        request = {"conditions": conditions, "deletes": [encode_key(ABSENT_KEY)], **key_fields}
        try:
            return self._gateways.send_request("commit", request, deadline)
        except NotAppliedError as error:
            if error.key != last_key or len(error.failed_versions) != 1 or last_version not in (None, *error.failed_versions):
                raise
        return None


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

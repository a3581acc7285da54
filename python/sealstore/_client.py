"""The public calls."""

import os
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from ._commits import Call, DeadlineCall, resolve_outcome
from ._errors import NotAppliedError, OutcomeUnknownError
from ._feeds import NamedFeed
from ._gateways import Deadline, Gateways, create_tls_context
from ._reads import MAX_PAGE_SIZE, ReadSender, TableScan, encode_range, read_records, scan_records
from ._repeats import LifetimeCall, RequestHistories
from ._runner import run_attempts
from ._transaction import Transaction
from ._values import IdempotencyKey, Json, Key, Record, Result, T, decode_key, encode_key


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
        self._histories = RequestHistories()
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

    def scan_table(self, table: str) -> TableScan:
        """Returns an iterator over all records of table at one snapshot, which also has the position of that."""
        return TableScan(lambda request: self._create_read_sender()("scan-table", request), table)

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
        return self._delete_idempotency_keys({"key": name}, name.__eq__, None) > 0

    def delete_idempotency_keys(self, prefix: str) -> int:
        """Forgets the idempotency keys whose names start with prefix, and returns their number."""
        # One request deletes any number of keys, so its silence does not soon indicate a failure.
        return self._delete_idempotency_keys({"prefix": prefix}, lambda name: name.startswith(prefix), self._timeout_seconds / 2)

    def run_transaction(
        self,
        function: Callable[[Transaction], T],
        *,
        idempotency_key: IdempotencyKey | None = None,
        timeout_seconds: float | None = None,
    ) -> Result[T]:
        """Runs function and commits its writes atomically and at most once.

        After a conflict the function runs again, so it should have no other side effects. All reads of
        one run have one current snapshot. Raises NotAppliedError or OutcomeUnknownError.

        The answer to a call with an idempotency_key also holds for the earlier calls with that key.
        """
        deadline = Deadline(self._timeout_seconds if timeout_seconds is None else timeout_seconds)
        if idempotency_key is None:
            outcome = run_attempts(function, Call(self._gateways, deadline, None))
        elif idempotency_key.deadline is None:
            with self._histories.open_history(idempotency_key) as (history, is_late):
                lifetime_call = LifetimeCall(self._gateways, deadline, idempotency_key, history, is_late)
                outcome = lifetime_call.run_tracked(lambda: run_attempts(function, lifetime_call))
                if isinstance(outcome, Result) and outcome.position is not None:
                    self._histories.record_answer(idempotency_key)
        else:
            deadline_call = DeadlineCall(self._gateways, deadline, idempotency_key)
            try:
                outcome = run_attempts(function, deadline_call)
            except (NotAppliedError, OutcomeUnknownError) as error:
                raise deadline_call.convert_failure(error)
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
            return resolve_outcome(self._gateways, transaction_id, Deadline(self._timeout_seconds))
        except OutcomeUnknownError as error:
            cause = error.__cause__
            # A restore is also refused with invalid_request, but its message names no field.
            if isinstance(cause, NotAppliedError) and cause.reason == "invalid_request" and "transactionId=" in cause.message:
                raise ValueError(cause.message) from None
            raise

    def open_named_feed(self, name: str) -> NamedFeed:
        """Returns the feed that `sealstore feed create` has named. Its first call fails if there is none."""
        return NamedFeed(name, self._gateways, self._timeout_seconds)

    def _create_read_sender(self) -> ReadSender:
        return partial(self._gateways.send_request, deadline=Deadline(self._timeout_seconds))

    def _fetch_deletion_bound(self, deadline: Deadline) -> Json:
        """Returns the fields that keep a delayed deletion from deleting what is written after this call."""
        reply = self._gateways.send_request("position", {}, deadline)
        return {"throughPosition": reply["position"], "logId": reply["logId"]}

    def _delete_idempotency_keys(
        self, request: Json, is_deleted: Callable[[str], bool], request_timeout_seconds: float | None
    ) -> int:
        deadline = Deadline(self._timeout_seconds)
        bound = self._fetch_deletion_bound(deadline)
        reply = self._gateways.send_deletion(
            "delete-idempotency-keys", request | bound, bound["throughPosition"], deadline, request_timeout_seconds
        )
        self._histories.record_deletion(is_deleted, int(bound["throughPosition"]))
        return int(reply["deletedCount"])

"""Keeps a client's repeat of its own unknown call from committing again after a key with a lifetime has expired."""

import math
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import cast

from ._attempt import MAX_ID_AGE_SECONDS
from ._commits import CLOSED_KEY_REASONS, Call, create_unknown_error, resolve_outcome, select_stored_result
from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import Deadline, Gateways
from ._values import IdempotencyKey, Json, Result, T, convert_to_bytes, decode_result, encode_idempotency_key

# A gateway resolves joined ids as one, which has committed if one of its parts has.
ID_SEPARATOR = "-"

HISTORY_LOCK = threading.RLock()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=HISTORY_LOCK.acquire, after_in_parent=HISTORY_LOCK.release, after_in_child=HISTORY_LOCK.release)


class RequestHistory:
    """What overlapping and repeated calls of one request share."""

    def __init__(self, key: IdempotencyKey) -> None:
        self.key = key
        self.running_count = 0
        # Those running calls that are not late. Late ones could keep the request open without end.
        self.timely_call_count = 0
        self.start_request()

    def start_request(self) -> None:
        # The id with which the log refuses a repeat once the key may have expired, and when that is.
        self.key_id: str | None = None
        self.limit_time = math.inf
        self.log_id: str | None = None
        self.stored_results_by_unknown_id: dict[str, Json] = {}
        self.applied_result: Result[None] | None = None
        self.has_unknown_report = False
        self.is_answered = False
        # The position through which this client has deleted the key, or 0.
        self.deleted_position = 0
        self.has_commit_after_deletion = False
        # That of the last unknown report, or else of the first call.
        self.report_time = time.monotonic()

    def is_open(self) -> bool:
        """A running call without a result can still end as unknown."""
        return self.is_current() or (self.timely_call_count > 0 and self.applied_result is None)

    def is_current(self) -> bool:
        """A repeat does not show its caller, so the answer to one caller leaves the others a lifetime for theirs."""
        is_recent = time.monotonic() - self.report_time < self.key.lifetime.total_seconds()
        return is_recent or (self.has_unknown_report and not self.is_answered)

    def is_deleted(self) -> bool:
        """Returns whether this client's deletion has ended the request, whose commits are resolved."""
        if self.applied_result is None:
            return self.deleted_position != 0 and not self.has_commit_after_deletion
        return (self.applied_result.position or 0) <= self.deleted_position

    def matches_fingerprint(self, key: IdempotencyKey) -> bool:
        return len({convert_to_bytes(value) for value in (key.fingerprint, self.key.fingerprint) if value is not None}) < 2

    def record_unknown_report(self, is_forgotten: bool) -> None:
        self.has_unknown_report, self.is_answered, self.report_time = True, is_forgotten, time.monotonic()

    def record_refusal(self) -> None:
        """A repeat has been told that the request has not applied."""
        with HISTORY_LOCK:
            if not self.stored_results_by_unknown_id:
                self.is_answered = True
                self.has_unknown_report &= self.applied_result is not None or self.running_count > 1


class RequestHistories:
    """The histories of one client's running calls, and of those that have left a caller without the outcome."""

    def __init__(self) -> None:
        self._histories_by_name: dict[str, list[RequestHistory]] = {}

    @contextmanager
    def open_history(self, key: IdempotencyKey) -> Iterator[tuple[RequestHistory, bool]]:
        """Also yields whether the call is late: only a running call, which has sent a commit, keeps its history open."""
        with HISTORY_LOCK:
            histories = self._histories_by_name.setdefault(key.name, [])
            history = next((other for other in histories if other.is_open() and other.matches_fingerprint(key)), None)
            if history is None:
                histories.append(history := RequestHistory(key))
            is_late = history.key_id is not None and not history.is_current()
            history.running_count += 1
            history.timely_call_count += not is_late
        try:
            yield history, is_late
        finally:
            with HISTORY_LOCK:
                history.running_count -= 1
                history.timely_call_count -= not is_late
                # Each call also checks the name that has waited for longest.
                for name in (next(iter(self._histories_by_name)), key.name):
                    self._remove_ended_histories(name)

    def record_deletion(self, is_deleted: Callable[[str], bool], through_position: int) -> None:
        """The next call with a key that this client has deleted is a new request."""
        with HISTORY_LOCK:
            for name in filter(is_deleted, self._histories_by_name):
                for history in self._histories_by_name[name]:
                    history.deleted_position = max(history.deleted_position, through_position)
                    history.has_commit_after_deletion = False
                    if history.applied_result and history.is_deleted():
                        history.start_request()

    def record_answer(self, key: IdempotencyKey) -> None:
        """A call with key has a result, which also answers the key's earlier histories."""
        with HISTORY_LOCK:
            for history in self._histories_by_name[key.name]:
                history.is_answered |= history.matches_fingerprint(key)

    def _remove_ended_histories(self, name: str) -> None:
        histories = [
            history
            for history in self._histories_by_name.pop(name, ())
            if history.running_count > 0 or (history.has_unknown_report and history.is_open())
        ]
        if histories:
            self._histories_by_name[name] = histories


class LifetimeCall(Call):
    """A call whose key has a lifetime."""

    def __init__(self, gateways: Gateways, deadline: Deadline, key: IdempotencyKey, history: RequestHistory, is_late: bool) -> None:
        super().__init__(gateways, deadline, key)
        self._lifetime_seconds = key.lifetime.total_seconds()
        self._history = history
        self._is_late = is_late
        # The id with which the call began, and until a commit uses it, its time and reply.
        self._first_id: str | None = None
        self._unused_ids: tuple[float, Json] | None = None

    def encode_key(self) -> Json:
        """A running call becomes a repeat once an overlapping one has applied, or may have."""
        is_repeat = self._is_late or self._history.has_unknown_report or self._history.applied_result is not None
        return super().encode_key() | ({"idempotencyKeyId": self._history.key_id} if is_repeat else {})

    def run_tracked(self, run_attempts: Callable[[], Result[T] | BaseException]) -> Result[T] | BaseException:
        """Calls run_attempts if no earlier call has applied or can, so that its answer is final."""
        history = self._history
        is_repeat = history.has_unknown_report
        try:
            try:
                duplicate = self._resolve_earlier_calls() if is_repeat else None
                if duplicate is None:
                    # A refusal of another call after this id ends every attempt of this one.
                    self._unused_ids = self._fetch_ids()
                    self._first_id = self._unused_ids[1]["transactionId"]
                outcome = run_attempts() if duplicate is None else cast(Result[T], duplicate)
            except OutcomeUnknownError as error:
                if not error.is_forgotten or not (history.has_unknown_report or history.applied_result):
                    raise
                is_repeat = True
                outcome = cast(Result[T], self._find_earlier_result(error))
        except OutcomeUnknownError as error:
            if history.key_id is None:
                raise
            history.record_unknown_report(error.is_forgotten)
            joined_id = ID_SEPARATOR.join([*history.stored_results_by_unknown_id.copy(), history.key_id])
            raise create_unknown_error(joined_id, error) from error
        except NotAppliedError:
            if is_repeat:
                history.record_refusal()
            raise
        with HISTORY_LOCK:
            if isinstance(outcome, Result) and outcome.position is not None:
                history.applied_result = Result(outcome.position, True, outcome.stored_result, None)
                history.stored_results_by_unknown_id.clear()
            elif is_repeat:
                history.record_refusal()
        return outcome

    def _fetch_ids(self) -> tuple[float, Json]:
        return time.monotonic(), self.gateways.send_request("transaction-id", encode_idempotency_key(self.key), self.deadline)

    def _fetch_transaction_id(self) -> str:
        ids, self._unused_ids = self._unused_ids, None
        fetch_time, reply = ids if ids and time.monotonic() - ids[0] < MAX_ID_AGE_SECONDS else self._fetch_ids()
        limit_time = fetch_time + self._lifetime_seconds
        with HISTORY_LOCK:
            if limit_time < self._history.limit_time:
                self._history.key_id, self._history.log_id = reply["idempotencyKeyId"], reply["logId"]
                self._history.limit_time = limit_time
        return str(reply["transactionId"])

    def _send_commit(self, request: Json) -> Json:
        if request["transactionId"] != self._first_id:
            request = request | {"firstTransactionId": self._first_id}
        try:
            return super()._send_commit(request)
        except NotAppliedError:
            raise
        except BaseException as error:
            self._history.stored_results_by_unknown_id[request["transactionId"]] = select_stored_result(request)
            self._history.has_commit_after_deletion = True
            if not isinstance(error, OutcomeUnknownError):
                self._history.record_unknown_report(is_forgotten=False)
            raise

    def _resolve_earlier_calls(self) -> Result[None] | None:
        """Returns the duplicate, or None if this call may run."""
        history = self._history
        earlier_ids = history.stored_results_by_unknown_id.copy()
        self._resolve_commits()
        with HISTORY_LOCK:
            if history.is_deleted():
                history.start_request()
                return None
        earlier_result, key_id = history.applied_result, history.key_id
        try:
            if reply := self.roll_back({}):
                return decode_result(reply, None)
        except NotAppliedError as error:
            if error.reason in CLOSED_KEY_REASONS:
                raise
            raise OutcomeUnknownError(f"the idempotency key of an earlier call cannot be read: {error}") from error
        if key_id is not None:
            # This fails if the cluster was created anew, because a restore may still bring the key.
            resolve_outcome(self.gateways, key_id, self.deadline)
        with HISTORY_LOCK:
            # A key that is absent before its limit was never written, or was deleted on purpose.
            for transaction_id in earlier_ids:
                history.stored_results_by_unknown_id.pop(transaction_id, None)
            if earlier_result is not None and earlier_result is history.applied_result:
                history.start_request()
        return None

    def _resolve_commits(self) -> None:
        """Cancels the unknown commits or learns their result. Fails if one can still apply."""
        for transaction_id, stored_result in self._history.stored_results_by_unknown_id.copy().items():
            try:
                position = resolve_outcome(self.gateways, transaction_id, self.deadline)
            except OutcomeUnknownError as error:
                if not error.is_forgotten:
                    raise
                continue
            if position is None:
                self._history.stored_results_by_unknown_id.pop(transaction_id, None)
            elif transaction_id in self._history.stored_results_by_unknown_id:
                self._history.applied_result = decode_result({"position": position, "duplicate": True} | stored_result, None)

    def _find_earlier_result(self, forgotten_error: OutcomeUnknownError) -> Result[None]:
        """A result of another log may have been lost with that log."""
        self._resolve_commits()
        result = self._history.applied_result
        try:
            if result is not None and self.gateways.send_request("position", {}, self.deadline)["logId"] == self._history.log_id:
                return result
        except NotAppliedError as error:
            raise OutcomeUnknownError(f"the log of an earlier call cannot be checked: {error}") from error
        raise forgotten_error

"""Commits under ids that the client knows beforehand, so that it can resolve a lost reply."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import TRANSIENT_REASONS, Deadline, Gateways, is_single_copy_refusal
from ._values import IdempotencyKey, Json

# A gateway resolves joined ids as one, which has committed if one of its parts has.
ID_SEPARATOR = "-"

# Only a restored log has positions above this.
MIN_RESTORED_POSITION = 2**53


@dataclass(eq=False)
class Call:
    """A call of run_transaction. A failed repeat of its request names both ids.

    open_id is that of its own commit, unless that is known to have no effect. overlapping_commit_id
    is the one with which another call of the same request has committed meanwhile.
    """

    key: IdempotencyKey | None
    open_id: str | None = None
    overlapping_commit_id: str | None = None

    def is_of_request(self, key: IdempotencyKey) -> bool:
        if self.key is None or key.name != self.key.name:
            return False
        values = (key.fingerprint, self.key.fingerprint)
        return len({value.encode() if isinstance(value, str) else value for value in values if value is not None}) < 2


@dataclass
class UnknownCommit:
    """A commit with an idempotency key.

    report_times_by_call has one entry for each caller without an answer: the time at which its last
    call reported an unknown outcome, or infinity while that call is a running repeat.
    """

    call: Call
    key: IdempotencyKey
    log_id: str
    stored_result_field: Json
    start_time: float
    report_times_by_call: dict[Call, float]

    def record_repeat(self, call: Call) -> None:
        """A repeat does not show its caller, so it replaces the oldest report."""
        self.report_times_by_call[call] = math.inf
        for other_call, report_time in sorted(self.report_times_by_call.copy().items(), key=lambda item: item[1]):
            if report_time < math.inf and self.report_times_by_call.pop(other_call, None) is not None:
                return

    def get_last_report_time(self) -> float:
        return max(self.report_times_by_call.copy().values(), default=-math.inf)

    def has_lifetime_passed(self, since_time: float, now_time: float) -> bool:
        return now_time - since_time >= self.key.lifetime.total_seconds()


class Committer:
    """Uses a new id only after the cluster has confirmed that no copy with the previous one can take effect.

    It is thread-safe without a lock, which a forked process could inherit in the locked state.
    """

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._unknown_commits_by_id: dict[str, UnknownCommit] = {}
        self._running_calls: set[Call] = set()

    @contextmanager
    def register_call(self, key: IdempotencyKey | None) -> Iterator[Call]:
        call = Call(key)
        try:
            self._running_calls.add(call)
            yield call
        finally:
            self._running_calls.discard(call)

    def commit_writes(self, request: Json, call: Call, deadline: Deadline) -> Json:
        key = call.key
        while True:
            start_time = time.monotonic()
            id_reply = self._gateways.send_request("transaction-id", {}, deadline)
            transaction_id = call.open_id = str(id_reply["transactionId"])
            try:
                reply = self._send_commit(request | {"transactionId": transaction_id}, deadline)
                if key is not None and not reply["duplicate"]:
                    for other_call in self._list_calls(key):
                        other_call.overlapping_commit_id = transaction_id
                return reply
            except NotAppliedError as error:
                call.open_id = None
                if error.reason not in TRANSIENT_REASONS or error.retry is not None:
                    raise
                deadline.wait_for_retry(error)
            except BaseException:
                if key is not None:
                    report_times = {call: time.monotonic()}
                    commit = UnknownCommit(call, key, id_reply["logId"], select_stored_result(request), start_time, report_times)
                    self._unknown_commits_by_id[transaction_id] = commit
                raise

    def resolve_outcome(self, transaction_id: str, deadline: Deadline) -> int | None:
        """Returns the position of the commit, or None if it has had no effect and never will."""
        try:
            reply = self._gateways.send_request("outcome", {"transactionId": transaction_id}, deadline)
        except (NotAppliedError, OutcomeUnknownError) as error:
            message = f"the outcome of transaction_id={transaction_id} is unknown: {error}"
            is_forgotten = isinstance(error, OutcomeUnknownError) and error.is_forgotten
            raise OutcomeUnknownError(message, transaction_id, is_forgotten) from error
        return int(reply["position"]) if reply["committed"] else None

    def resolve_earlier_commits(
        self, call: Call, key: IdempotencyKey, deadline: Deadline, find_duplicate: Callable[[], Json | None]
    ) -> Json | None:
        """Ends the commits with key whose outcomes were unknown. Returns the reply of a duplicate, if the call is one.

        find_duplicate reads the key. Raises OutcomeUnknownError rather than deny or repeat a commit that may have applied.
        """
        start_time = time.monotonic()
        commits, outdated_ids = {}, []
        for transaction_id, commit in self._unknown_commits_by_id.copy().items():
            if commit.has_lifetime_passed(commit.get_last_report_time(), start_time):
                # This call is a new request, so the outcome of that commit is not its answer.
                self._unknown_commits_by_id.pop(transaction_id, None)
                if commit.call.is_of_request(key):
                    outdated_ids.append(transaction_id)
            elif commit.call.is_of_request(key):
                commits[transaction_id] = commit
                # A concurrent call must not discard what this one is resolving.
                commit.record_repeat(call)
        try:
            for transaction_id in outdated_ids:
                with suppress(OutcomeUnknownError):
                    self.resolve_outcome(transaction_id, deadline)
            reply = self._find_earlier_reply(commits, deadline, find_duplicate)
        except BaseException as error:
            for commit in commits.values():
                commit.report_times_by_call[call] = time.monotonic()
            self._unknown_commits_by_id.update(commits)
            if isinstance(error, OutcomeUnknownError):
                joined_id = self._join_open_ids(error, key, commits)
                if joined_id != error.transaction_id:
                    raise OutcomeUnknownError(str(error), joined_id) from error
            raise
        for transaction_id in commits:
            self._unknown_commits_by_id.pop(transaction_id, None)
        return reply

    def _list_calls(self, key: IdempotencyKey) -> list[Call]:
        """Returns the running calls of the request, and those with an unknown outcome, which a call gets before it ends."""
        calls = [*self._running_calls.copy(), *(commit.call for commit in self._unknown_commits_by_id.copy().values())]
        return [call for call in calls if call.is_of_request(key)]

    def _join_open_ids(self, error: OutcomeUnknownError, key: IdempotencyKey, commits: dict[str, UnknownCommit]) -> str:
        """error names those of commits that may have applied. The calls that overlap with them add their ids."""
        other_ids = {
            transaction_id
            for call in self._list_calls(key)
            for transaction_id in (call.open_id, call.overlapping_commit_id)
            if transaction_id is not None and transaction_id not in commits
        }
        return ID_SEPARATOR.join([str(error.transaction_id), *sorted(other_ids)])

    def _find_earlier_reply(
        self,
        commits: dict[str, UnknownCommit],
        deadline: Deadline,
        find_duplicate: Callable[[], Json | None],
    ) -> Json | None:
        committed_reply, open_ids = None, list(commits)
        for transaction_id, commit in commits.items():
            try:
                position = self.resolve_outcome(transaction_id, deadline)
                if position is None:
                    open_ids.remove(transaction_id)
                    continue
                committed_reply = {"position": position, "duplicate": True, **commit.stored_result_field}
            except OutcomeUnknownError as error:
                if not error.is_forgotten:
                    raise OutcomeUnknownError(str(error), ID_SEPARATOR.join(open_ids)) from error
        if not open_ids:
            return None
        try:
            log_id, is_restored = self._fetch_log_state(deadline)
            try:
                reply = find_duplicate()
            except NotAppliedError as error:
                if error.reason != "idempotency_key_reused":
                    raise
                # The record of another request shows no more than an absent key does.
                reply = None
            if reply is None:
                if self._fetch_log_state(deadline)[0] != log_id:
                    raise NotAppliedError("conflict", "the cluster was created anew or restored")
                if not is_restored and any(commits[open_id].log_id != log_id for open_id in open_ids):
                    raise NotAppliedError("conflict", "the cluster was created anew, and a restore may still bring the key")
            # A key that is absent within its lifetime was never written, or was deleted on purpose.
            if not any(
                commit.has_lifetime_passed(commit.start_time, time.monotonic())
                for commit in map(commits.__getitem__, open_ids)
            ):
                return reply
            # After the key's expiry, its record may be that of a later request.
            if committed_reply is not None:
                return committed_reply
            if reply is not None:
                return reply
            detail = "its idempotency key may have expired"
        except NotAppliedError as error:
            # The key may have been deleted on purpose, which would make this call a new request.
            detail = f"its idempotency key cannot be read: {error}"
        state = "is forgotten" if committed_reply is None else "has applied"
        message = f"an earlier commit with this idempotency_key {state}, and {detail}"
        raise OutcomeUnknownError(message, ID_SEPARATOR.join(open_ids), is_forgotten=committed_reply is None)

    def _fetch_log_state(self, deadline: Deadline) -> tuple[str, bool]:
        """Returns the id of the log, and whether a restore into it has begun."""
        reply = self._gateways.send_request("position", {}, deadline)
        return reply["logId"], int(reply["position"]) >= MIN_RESTORED_POSITION

    def _send_commit(self, request: Json, deadline: Deadline) -> Json:
        """Raises NotAppliedError only if no copy of the request can take effect."""
        try:
            return self._gateways.send_once("commit", request, deadline)
        except NotAppliedError as error:
            if not is_single_copy_refusal(error):
                raise
            failure = error
        except OutcomeUnknownError as error:
            failure = NotAppliedError("unavailable", f"the commit had no effect: {error}")
        position = self.resolve_outcome(request["transactionId"], deadline)
        if position is None:
            raise failure
        return {"position": position, "duplicate": False, **select_stored_result(request)}


def select_stored_result(request: Json) -> Json:
    return {"storedResult": request["storedResult"]} if "storedResult" in request else {}

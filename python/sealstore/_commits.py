"""Commits under ids that the client knows beforehand, so that it can resolve a lost reply."""

import os
import time
from collections import deque
from contextlib import suppress

from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import TRANSIENT_REASONS, Deadline, Gateways
from ._values import IdempotencyKey, Json


class Committer:
    """Never sends a commit again before the cluster has confirmed that its first copy cannot take effect.

    It is thread-safe without a lock, which a forked process could inherit in the locked state.
    """

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        # Ids whose outcomes are known, with their process ids. Continuing one reuses its row in the cluster.
        self._finished_ids: deque[tuple[str, int]] = deque()
        # For each commit with an idempotency key and an unknown outcome: the key's name and the end of its lifetime.
        self._unresolved_keys_by_id: dict[str, tuple[str, float]] = {}

    def commit_writes(self, request: Json, key: IdempotencyKey | None, deadline: Deadline) -> Json:
        while True:
            transaction_id = self._create_transaction_id(deadline)
            try:
                reply = self._send_commit(request, transaction_id, deadline)
            except NotAppliedError as error:
                self._finished_ids.append((transaction_id, os.getpid()))
                if error.reason not in TRANSIENT_REASONS:
                    raise
                deadline.wait_for_retry(error)
            except BaseException:
                if key is not None:
                    end_time = time.monotonic() + key.lifetime.total_seconds()
                    self._unresolved_keys_by_id[transaction_id] = (key.name, end_time)
                raise
            else:
                self._finished_ids.append((transaction_id, os.getpid()))
                return reply

    def resolve_outcome(self, transaction_id: str, deadline: Deadline) -> int | None:
        """Returns the position of the commit, or None if it has had no effect and never will."""
        try:
            reply = self._gateways.send_request("outcome", {"transactionId": transaction_id}, deadline)
        except (NotAppliedError, OutcomeUnknownError) as error:
            message = f"the outcome of transaction_id={transaction_id} is unknown: {error}"
            is_forgotten = isinstance(error, OutcomeUnknownError) and error.is_forgotten
            raise OutcomeUnknownError(message, transaction_id, is_forgotten) from error
        return int(reply["position"]) if reply["committed"] else None

    def resolve_earlier_commits(self, key: IdempotencyKey, deadline: Deadline) -> list[str]:
        """Ends the commits with key whose outcomes were unknown. Returns the ids of those that may have applied."""
        transaction_ids = []
        for transaction_id, (name, end_time) in self._unresolved_keys_by_id.copy().items():
            if name == key.name and self._may_have_applied(transaction_id, deadline):
                transaction_ids.append(transaction_id)
            elif name == key.name or end_time < time.monotonic():
                self.discard_commits([transaction_id])
        return transaction_ids

    def discard_commits(self, transaction_ids: list[str]) -> None:
        for transaction_id in transaction_ids:
            self._unresolved_keys_by_id.pop(transaction_id, None)

    def _may_have_applied(self, transaction_id: str, deadline: Deadline) -> bool:
        try:
            return self.resolve_outcome(transaction_id, deadline) is not None
        except OutcomeUnknownError as error:
            if not error.is_forgotten:
                raise
            return True

    def _create_transaction_id(self, deadline: Deadline) -> str:
        request: Json = {}
        with suppress(IndexError):
            previous_id, process_id = self._finished_ids.pop()
            # After a fork, the id belongs to the parent.
            if process_id == os.getpid():
                request["previousTransactionId"] = previous_id
        return str(self._gateways.send_request("transaction-id", request, deadline)["transactionId"])

    def _send_commit(self, request: Json, transaction_id: str, deadline: Deadline) -> Json:
        try:
            return self._gateways.send_once("commit", request | {"transactionId": transaction_id}, deadline)
        except OutcomeUnknownError as error:
            position = self.resolve_outcome(transaction_id, deadline)
            if position is None:
                raise NotAppliedError("unavailable", f"the commit had no effect: {error}") from error
            stored_result = {"storedResult": request["storedResult"]} if "storedResult" in request else {}
            return {"position": position, "duplicate": False, **stored_result}

"""Takes turns with other transactions on contended keys."""

import secrets
from contextlib import suppress

from ._errors import NotAppliedError, SealstoreError
from ._gateways import Deadline, Gateways
from ._transaction import Transaction
from ._values import IdempotencyKey, Json

# These are the Java client's thresholds. With fewer losses, a retry is likely to end without delaying anybody.
STARVATION_LOSS_COUNT = 12
STARVATION_TIMEOUT_FRACTION = 0.25
SLOW_STARVATION_LOSS_COUNT = 4
SLOW_STARVATION_SECONDS = 0.5

# A lease that has ended too early is extended within these bounds.
MIN_EXTENDED_ATTEMPT_SECONDS = 0.25
MAX_EXTENDED_ATTEMPT_SECONDS = 2.0

MAX_MILLIS = 2**31 - 1


class Contender:
    """Decides when a call that has lost an attempt queues for a reservation, and holds it."""

    def __init__(self, gateways: Gateways, deadline: Deadline, key: IdempotencyKey | None) -> None:
        self._gateways = gateways
        self._key_field: Json = {} if key is None else {"idempotencyKey": key.name}
        self._deadline = deadline
        self._starvation_remaining_seconds = deadline.get_remaining_seconds() * (1 - STARVATION_TIMEOUT_FRACTION)
        self._loss_count = 0
        self._lost_seconds = 0.0
        self._attempt_seconds = 0.0
        self._claimed_seconds = 0.0
        self._reservation_id: str | None = None

    def encode_reservation(self) -> Json:
        """Returns the field with which a commit ends the turn, if there is one."""
        return {} if self._reservation_id is None else {"reservationId": self._reservation_id}

    def record_attempt(self, duration_seconds: float) -> None:
        self._attempt_seconds = duration_seconds

    def decline_turn(self) -> None:
        """Ends the turn of an attempt that writes nothing. After a failure, the lease ends it."""
        if self._reservation_id is not None:
            with suppress(SealstoreError):
                self._gateways.send_once("unreserve", self.encode_reservation(), self._deadline)

    def wait_for_retry(self, transaction: Transaction, conflict: NotAppliedError) -> None:
        """Waits for a backoff or, if the call starves, for the turn of an attempt like transaction."""
        self._loss_count += 1
        self._lost_seconds += self._attempt_seconds
        self._deadline.record_failure(conflict)
        if self._is_starving() or is_queue_refusal(conflict):
            self._wait_for_turn(transaction._encode_claim(conflict.key))
        else:
            self._deadline.wait_for_retry(conflict)

    def _is_starving(self) -> bool:
        return (
            self._loss_count >= STARVATION_LOSS_COUNT
            or (self._loss_count >= SLOW_STARVATION_LOSS_COUNT and self._lost_seconds >= SLOW_STARVATION_SECONDS)
            or self._deadline.get_remaining_seconds() <= self._starvation_remaining_seconds
        )

    def _wait_for_turn(self, claim: Json) -> None:
        if self._reservation_id is not None:
            # The last attempt has lost in its turn, so its requests may have outlasted the lease.
            doubled_seconds = max(2 * self._claimed_seconds, MIN_EXTENDED_ATTEMPT_SECONDS)
            self._claimed_seconds = min(doubled_seconds, MAX_EXTENDED_ATTEMPT_SECONDS)
        self._reservation_id = None
        # An application can seed the module random alike in all of its processes.
        reservation_id = str(1 + secrets.randbits(62))
        attempt_millis = limit_millis(max(self._attempt_seconds, self._claimed_seconds))
        request = claim | self._key_field | {"reservationId": reservation_id, "attemptMillis": attempt_millis}
        status = "waiting"
        while status == "waiting":
            request["remainingMillis"] = limit_millis(self._deadline.get_remaining_seconds())
            status = self._gateways.send_request("reserve", request, self._deadline)["status"]
        if status == "granted":
            self._reservation_id = reservation_id


def is_queue_refusal(error: NotAppliedError) -> bool:
    """Returns whether the queue of a key outlasts one request. Only a reservation keeps its rank between requests."""
    return error.reason == "overloaded" and error.key is not None


def limit_millis(seconds: float) -> int:
    return int(min(seconds * 1000, MAX_MILLIS))

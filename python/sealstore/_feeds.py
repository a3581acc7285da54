"""Named feeds."""

import time
from dataclasses import dataclass
from datetime import datetime

from ._gateways import Deadline, Gateways
from ._values import Json, Key, Record, decode_key, decode_record, decode_time

# An acknowledgement is a commit, which ends the next empty page.
IDLE_INTERVAL_SECONDS = 5.0


@dataclass(frozen=True)
class CommittedTransaction:
    """The selected changes of one commit. expired repeats those deletes that expiry caused."""

    position: int
    commit_time: datetime | None
    puts: list[Record]
    deletes: list[Key]
    expired: list[Key]
    counters: dict[Key, int]


@dataclass(frozen=True)
class ChangePage:
    """Is complete through position. At the end of the log, log_time is the time that has expired records."""

    transactions: list[CommittedTransaction]
    position: int
    latest_position: int
    log_time: datetime | None


class NamedFeed:
    """A change feed whose position the cluster stores, for one thread at a time. It needs no closing."""

    def __init__(self, name: str, gateways: Gateways, timeout_seconds: float) -> None:
        self._name = name
        self._gateways = gateways
        self._timeout_seconds = timeout_seconds
        self._page_end: Json = {}
        self._log: Json = {}
        self._has_unacknowledged_changes = False
        self._acknowledgement_time = time.monotonic()

    def read_page(self) -> ChangePage:
        """Returns the next page, at first after the stored position, or an empty one after about a second."""
        request = {"feed": self._name} | self._page_end | self._log
        reply = self._gateways.send_request("read-feed", request, Deadline(self._timeout_seconds))
        page = ChangePage(
            [decode_transaction(event) for event in reply["transactions"]],
            int(reply["position"]),
            int(reply["latestPosition"]),
            decode_optional_time(reply.get("logTimeMillis")),
        )
        self._page_end = {"after": reply["position"]}
        self._log = {"logId": reply["logId"]}
        self._has_unacknowledged_changes |= bool(page.transactions)
        return page

    def acknowledge(self, position: int | None = None) -> None:
        """Raises the stored position, by default past all pages so far. That of empty ones is stored every 5 s.

        Repeat the call after OutcomeUnknownError.
        """
        if position is not None:
            request = {"feed": self._name, "position": str(position)} | self._log
            self._gateways.send_acknowledgement(request, Deadline(self._timeout_seconds))
        elif self._page_end and (
            self._has_unacknowledged_changes or time.monotonic() - self._acknowledgement_time >= IDLE_INTERVAL_SECONDS
        ):
            self.acknowledge(int(self._page_end["after"]))
            self._has_unacknowledged_changes = False
            self._acknowledgement_time = time.monotonic()


def decode_transaction(event: Json) -> CommittedTransaction:
    return CommittedTransaction(
        int(event["position"]),
        decode_optional_time(event.get("commitTimeMillis")),
        [decode_record(put | {"version": event["position"]}) for put in event["puts"]],
        [decode_key(key) for key in event["deletes"]],
        [decode_key(key) for key in event["expired"]],
        {decode_key(counter["key"]): int(counter["value"]) for counter in event["counters"]},
    )


def decode_optional_time(time_millis: str | None) -> datetime | None:
    return None if time_millis is None else decode_time(int(time_millis))

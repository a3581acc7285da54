"""Named feeds."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime

from ._reads import ReadSender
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

    def __init__(self, name: str, create_sender: Callable[[], ReadSender]) -> None:
        self._name = name
        self._create_sender = create_sender
        self._page_end: Json = {}
        self._log: Json = {}
        self._has_unacknowledged_changes = False
        self._acknowledgement_time = time.monotonic()

    def read_page(self) -> ChangePage:
        """Returns the next page, at first after the stored position, or an empty one after about a second."""
        reply = self._create_sender()("read-feed", {"feed": self._name} | self._page_end | self._log)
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
        """Raises the stored position, by default past all pages so far. That of empty ones is stored every 5 s."""
        if position is not None:
            self._create_sender()("acknowledge-feed", {"feed": self._name, "position": str(position)} | self._log)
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

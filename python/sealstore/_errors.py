"""The failures of a call."""

from ._values import Key


class SealstoreError(Exception):
    """The base class of the store's failures."""


class NotAppliedError(SealstoreError):
    """The call has had no effect and never will.

    The reason is an error code of the HTTP API, or "timeout". The key, if there is one, is that of
    the conflicting record or of the counter that is out of bounds.
    """

    def __init__(self, reason: str, message: str, key: Key | None = None, failed_condition_count: int = 0) -> None:
        super().__init__(reason, message, key)
        self.reason = reason
        self.message = message
        self.key = key
        self.failed_condition_count = failed_condition_count

    def __str__(self) -> str:
        return f"reason={self.reason}: {self.message}"


class OutcomeUnknownError(SealstoreError):
    """A commit was sent, and may have taken effect or may still do so."""

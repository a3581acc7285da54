"""The failures of a call."""

from ._values import Json, Key


class SealstoreError(Exception):
    """The base class of the store's failures."""


class NotAppliedError(SealstoreError):
    """The call has had no effect and never will.

    The reason is an error code of the HTTP API, "timeout" or "cancelled". The key, if there is one, is that of
    the conflicting record or of the counter that is out of bounds. With "already_refused",
    stored_result is that of the call that was refused. retry is internal.
    """

    def __init__(
        self, reason: str, message: str, key: Key | None = None, retry: Json | None = None, stored_result: bytes | None = None
    ) -> None:
        super().__init__(reason, message, key)
        self.reason = reason
        self.message = message
        self.key = key
        self.retry = retry
        self.stored_result = stored_result

    def __str__(self) -> str:
        return f"reason={self.reason}: {self.message}"


class UnsentRequestError(NotAppliedError):
    """No connection could be opened, so no copy of the request exists."""


class OutcomeUnknownError(SealstoreError):
    """A commit was sent, and may have taken effect or may still do so.

    transaction_id is the argument of Client.resolve_outcome, or None for a deletion or an
    acknowledgement. If is_forgotten is true, the cluster no longer knows the outcome, and the commit
    can no longer take effect.
    """

    def __init__(self, message: str = "", transaction_id: str | None = None, is_forgotten: bool = False) -> None:
        super().__init__(message)
        self.transaction_id = transaction_id
        self.is_forgotten = is_forgotten


class RefusedCopyError(OutcomeUnknownError):
    """Every gateway would now refuse the request, but an earlier copy may still take effect."""

"""The requests of one run of a transaction's function."""

import time

from ._errors import NotAppliedError
from ._gateways import Deadline, Gateways
from ._values import Json

# The cluster remembers the outcomes of recent ids only.
MAX_ID_AGE_SECONDS = 1.0


class Attempt:
    """Keeps all reads at the snapshot of the first, and returns the gateway's last token with each request."""

    def __init__(self, gateways: Gateways, deadline: Deadline, retry_token: str | None) -> None:
        self._gateways = gateways
        self._deadline = deadline
        self._retry_token = retry_token
        self._start_time = time.monotonic()
        self._transaction_id: str | None = None
        self.position: str | None = None
        self.read_failure: NotAppliedError | None = None

    def get_transaction_id(self) -> str | None:
        """Returns the id that came with the first read, while that is recent."""
        return self._transaction_id if time.monotonic() - self._start_time < MAX_ID_AGE_SECONDS else None

    def encode_options(self) -> Json:
        return {"options": {"retryToken": self._retry_token}}

    def send_read(self, operation: str, body: Json) -> Json:
        options = {"retryToken": self._retry_token, "atPosition": self.position}
        try:
            reply = self._gateways.send_request(operation, body | {"options": options}, self._deadline)
        except NotAppliedError as error:
            if error.retry is not None or error.reason in ("quota_exceeded", "permission_denied"):
                # The attempt is lost even if the function catches the error, and leaves an idempotency key unused.
                self.read_failure = error
            raise
        self.position, self._retry_token = reply["position"], reply["retryToken"]
        self._transaction_id = reply.get("transactionId", self._transaction_id)
        return reply

"""Keeps the reads of one log from deciding a transaction in another, where versions and positions repeat."""

from ._errors import NotAppliedError
from ._gateways import Deadline, Gateways

# Only a restored log has positions above this.
MIN_RESTORED_POSITION = 2**53


class KnownLog:
    """The log that the cluster last had. Reads belong to a log if the cluster has it both before and after them."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._log_id: str | None = None

    def get_id(self, deadline: Deadline) -> str:
        return self._log_id or self.fetch_id(deadline)

    def fetch_id(self, deadline: Deadline) -> str:
        return self.fetch_state(deadline)[0]

    def fetch_state(self, deadline: Deadline) -> tuple[str, bool]:
        """Returns the id of the log, and whether a restore into it has begun."""
        reply = self._gateways.send_request("position", {}, deadline)
        log_id = self._log_id = str(reply["logId"])
        return log_id, int(reply["position"]) >= MIN_RESTORED_POSITION

    def check_id(self, read_log_id: str | None, current_log_id: str) -> None:
        """Raises a conflict unless read_log_id, which preceded the reads of an attempt, is None or current."""
        self._log_id = current_log_id
        if read_log_id not in (None, current_log_id):
            raise NotAppliedError("conflict", "the cluster was created anew or restored")

"""The requests that end a transaction, with or without an idempotency key."""

import json
import zlib

from ._errors import NotAppliedError, OutcomeUnknownError
from ._gateways import Deadline, Gateways, is_gateway_failure, is_single_copy_refusal
from ._values import IdempotencyKey, Json, encode_idempotency_key

# The id of a request with a deadline is its key's fields, so it exists even if no gateway has answered.
DEADLINE_ID_PREFIX = "key:"

# The idempotency key has another outcome than a commit of this request.
CLOSED_KEY_REASONS = ("already_refused", "idempotency_key_reused")


class Call:
    """One call of run_transaction. It commits under ids that it knows beforehand, so it can resolve a lost reply."""

    def __init__(self, gateways: Gateways, deadline: Deadline, key: IdempotencyKey | None) -> None:
        self.gateways = gateways
        self.deadline = deadline
        self.key = key

    def encode_key(self) -> Json:
        return encode_idempotency_key(self.key)

    def commit_writes(self, request: Json, read_id: str | None) -> Json:
        """Uses a new id only after the cluster has confirmed that no copy with the previous one can take effect."""
        # The id of a read can precede the fence of a call that has already ended.
        transaction_id = read_id if self.key is None else None
        while True:
            transaction_id = transaction_id or self._fetch_transaction_id()
            try:
                return self._send_commit(request | self.encode_key() | {"transactionId": transaction_id})
            except NotAppliedError as error:
                if not is_gateway_failure(error):
                    raise
                self.deadline.wait_for_retry(error)
                transaction_id = None

    def roll_back(self, request: Json) -> Json | None:
        """Ends a call with a key and without writes. Returns the reply of the commit that has used the key, if any."""
        reply = self.gateways.send_request("rollback", request | self.encode_key(), self.deadline)
        return reply if reply["duplicate"] else None

    def _fetch_transaction_id(self) -> str:
        return str(self.gateways.send_request("transaction-id", {}, self.deadline)["transactionId"])

    def _send_commit(self, request: Json) -> Json:
        """Raises NotAppliedError only if no copy of the request can take effect."""
        failure: Exception
        try:
            return self.gateways.send_once("commit", request, self.deadline)
        except NotAppliedError as error:
            if not is_single_copy_refusal(error):
                raise
            failure = error
        except OutcomeUnknownError as error:
            failure = error if error.is_forgotten else NotAppliedError("unavailable", f"the commit had no effect: {error}")
        position = resolve_outcome(self.gateways, request["transactionId"], self.deadline)
        if position is None:
            raise failure
        return {"position": position, "duplicate": False, **select_stored_result(request)}


class DeadlineCall(Call):
    """A call whose key has a deadline. The log decides among all of its requests, so each can be repeated."""

    _is_key_invalid = False

    def commit_writes(self, request: Json, read_id: str | None) -> Json:
        return self.gateways.send_request("commit", request | self.encode_key(), self.deadline)

    def roll_back(self, request: Json) -> Json | None:
        try:
            return super().roll_back(request)
        except NotAppliedError as error:
            self._is_key_invalid = error.reason == "invalid_request" and "storedResult" not in request
            raise

    def convert_failure(self, error: NotAppliedError | OutcomeUnknownError) -> Exception:
        """Only an outcome that the key stores holds for every call. A denial or an invalid key holds for this one."""
        if isinstance(error, NotAppliedError):
            is_rejected = self._is_key_invalid or error.reason == "permission_denied"
            # The gateway of an unanswered copy may have accepted it.
            if error.reason in (*CLOSED_KEY_REASONS, "out_of_bounds") or (is_rejected and not self.deadline.may_have_copy):
                return error
        return create_unknown_error(encode_deadline_id(self.encode_key()), error)


def resolve_outcome(gateways: Gateways, transaction_id: str, deadline: Deadline) -> int | None:
    """Returns the position of the commit, or None if it has had no effect and never will."""
    operation, request = "outcome", {"transactionId": transaction_id}
    if transaction_id.startswith(DEADLINE_ID_PREFIX):
        operation, request = "rollback", decode_deadline_id(transaction_id)
    try:
        reply = gateways.send_request(operation, request, deadline)
    except (NotAppliedError, OutcomeUnknownError) as error:
        if isinstance(error, NotAppliedError) and error.reason in CLOSED_KEY_REASONS:
            return None
        raise create_unknown_error(transaction_id, error) from error
    return int(reply["position"]) if "position" in reply else None


def create_unknown_error(transaction_id: str, cause: Exception) -> OutcomeUnknownError:
    is_forgotten = isinstance(cause, OutcomeUnknownError) and cause.is_forgotten
    return OutcomeUnknownError(f"the outcome of transaction_id={transaction_id} is unknown: {cause}", transaction_id, is_forgotten)


def encode_deadline_id(key_fields: Json) -> str:
    data = json.dumps(key_fields, separators=(",", ":")).encode()
    return DEADLINE_ID_PREFIX + zlib.compress(data).hex()


def decode_deadline_id(transaction_id: str) -> Json:
    """The checksum of zlib keeps a mistyped id from closing another key."""
    try:
        return dict(json.loads(zlib.decompress(bytes.fromhex(transaction_id.removeprefix(DEADLINE_ID_PREFIX)))))
    except (ValueError, zlib.error):
        raise ValueError(f"transaction_id={transaction_id!r} has a wrong syntax or checksum") from None


def select_stored_result(request: Json) -> Json:
    return {"storedResult": request["storedResult"]} if "storedResult" in request else {}

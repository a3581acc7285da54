"""The retry loop of a transaction. The gateway decides whether and when an attempt follows."""

import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from typing import cast

from ._attempt import Attempt
from ._commits import CLOSED_KEY_REASONS, Call
from ._errors import NotAppliedError, OutcomeUnknownError, SealstoreError
from ._transaction import Transaction
from ._values import Result, T, decode_result

# The gateway gives these before it sends the commit.
INVALID_WRITE_REASONS = ("invalid_request", "body_too_large")


def run_attempts(function: Callable[[Transaction], T], call: Call) -> Result[T] | BaseException:
    """Returns the result, or the exception of a function that has had no effect."""
    retry_token, has_queued = None, False
    while True:
        transaction = Transaction(Attempt(call.gateways, call.deadline, retry_token))
        try:
            return run_attempt(function, transaction, has_queued, call)
        except NotAppliedError as error:
            if error.retry is None:
                raise
            call.deadline.record_failure(error)
            retry = error.retry
        has_queued = retry["queued"]
        while retry["queued"]:
            fields = {"idempotencyKey": call.key and call.key.name, "options": {"retryToken": retry["retryToken"]}}
            retry = call.gateways.send_request("retry", transaction._encode_accesses() | fields, call.deadline)
        time.sleep(min(retry["delayMillis"] / 1000, call.deadline.get_remaining_seconds()))
        retry_token = retry["retryToken"]


def run_attempt(
    function: Callable[[Transaction], T], transaction: Transaction, has_queued: bool, call: Call
) -> Result[T] | BaseException:
    value, failure = cast(T, None), None
    try:
        value = function(transaction)
    except BaseException as error:
        if is_interruption(error):
            raise
        failure = wrap_outcome_of_other_call(error)
    if transaction._attempt.read_failure is not None:
        raise transaction._attempt.read_failure
    options = transaction._attempt.encode_options()
    stored_result = transaction._encode_stored_result()
    if failure is None and (writes := transaction._encode_writes()):
        if stored_result and call.key is None:
            raise ValueError("set_stored_result needs an idempotency_key")
        try:
            request = transaction._encode_read_set() | writes | stored_result | options
            return decode_result(call.commit_writes(request, transaction._attempt.get_transaction_id()), value)
        except NotAppliedError as error:
            if error.reason not in INVALID_WRITE_REASONS:
                raise
            failure = error
    if call.key is not None:
        stored_result = stored_result if failure is None and call.key.deadline is not None else {}
        try:
            reply = call.roll_back(options | stored_result)
        except NotAppliedError as error:
            if not stored_result or error.reason not in INVALID_WRITE_REASONS:
                raise
            failure, reply = error, call.roll_back(options)
        if reply:
            return decode_result(reply, value)
    elif has_queued:
        # After a failure, the lease ends the turn.
        with suppress(SealstoreError):
            call.gateways.send_once("rollback", options, call.deadline)
    return Result(None, False, None, value) if failure is None else failure


def wrap_outcome_of_other_call(error: BaseException) -> BaseException:
    """A caller would take the id or the key's outcome of a call that the function has made for that of its own."""
    if not (isinstance(error, OutcomeUnknownError) or isinstance(error, NotAppliedError) and error.reason in CLOSED_KEY_REASONS):
        return error
    failure = NotAppliedError("cancelled", f"the function has raised the failure of another call: {error}")
    failure.__cause__ = error
    return failure


def is_interruption(error: BaseException) -> bool:
    """Returns whether error comes from outside the function, and so does not depend on its reads."""
    if not isinstance(error, SystemExit):
        return not isinstance(error, Exception)
    # A signal handler gets the frame that it has interrupted as an argument, possibly in *args.
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return any(
        argument is caller
        for caller, frame in zip(frames, frames[1:])
        for value in frame.f_locals.values()
        for argument in (value if isinstance(value, tuple) else (value,))
    )

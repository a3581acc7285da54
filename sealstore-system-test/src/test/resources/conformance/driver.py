"""Runs each argument after the partition as a transaction of cases.txt, and prints its result."""

import os
import sys
import time
from datetime import datetime, timedelta, timezone
from urllib.parse import unquote_to_bytes

from sealstore import Client, IdempotencyKey, Key, NotAppliedError, OutcomeUnknownError

TABLE = "conformance"
PARTITION = sys.argv[1]
DEADLINE = datetime.now(timezone.utc) + timedelta(hours=1)
CLIENT = Client(os.environ["SEALSTORE_URL"], timeout_seconds=120)


class CallerError(Exception):
    pass


def decode_token(token):
    return b"" if token == "~" else unquote_to_bytes(token)


def encode_token(value):
    if value is None:
        return "-"
    return "".join(chr(byte) if bytes([byte]).isalnum() else f"%{byte:02X}" for byte in value) or "~"


def create_key(token):
    return Key(TABLE, PARTITION, decode_token(token))


def run_operation(tx, is_first_attempt, name, *arguments):
    """Returns what the operation has read."""
    if name == "get":
        return map(encode_token, tx.get_all([create_key(token) for token in arguments]))
    if name == "scan":
        values_by_key = tx.scan(TABLE, PARTITION, decode_token(arguments[0]), int(arguments[1]))
        return [f"{encode_token(key.sort_key)}={encode_token(value)}" for key, value in values_by_key.items()]
    if name == "counter":
        return [str(CLIENT.get_counter(create_key(arguments[0])))]
    if name == "put":
        expiry = timedelta(milliseconds=int(arguments[2])) if len(arguments) > 2 else None
        tx.put(create_key(arguments[0]), decode_token(arguments[1]), expiry)
    elif name == "delete":
        tx.delete(create_key(arguments[0]))
    elif name == "add":
        tx.add_to_counter(create_key(arguments[0]), *map(int, arguments[1:]))
    elif name == "result":
        tx.set_stored_result(decode_token(arguments[0]))
    elif name == "interfere" and is_first_attempt:
        run_case(" ".join(["put", *arguments]))
    elif name == "call" and is_first_attempt:
        run_transaction(" ".join(arguments).replace(",", ";"))
    elif name == "sleep":
        time.sleep(int(arguments[0]) / 1000)
    elif name == "throw":
        raise CallerError
    return []


def create_idempotency_key(name, fingerprint, kind=None):
    deadline = {None: DEADLINE, "later": DEADLINE + timedelta(seconds=60), "lifetime": None}[kind]
    return IdempotencyKey(PARTITION + name, fingerprint, deadline=deadline)


def run_case(line):
    try:
        return run_transaction(line)
    except NotAppliedError as error:
        return error.reason
    except OutcomeUnknownError:
        return "unknown"
    except CallerError:
        return "thrown"


def run_transaction(line):
    operations = [operation.split() for operation in line.split(";")]
    first = operations[0]
    key = create_idempotency_key(*first[1:]) if first[0] == "key" else None
    attempt_count = 0

    def run_attempt(tx):
        nonlocal attempt_count
        attempt_count += 1
        return [read for operation in operations for read in run_operation(tx, attempt_count == 1, *operation)]

    result = CLIENT.run_transaction(run_attempt, idempotency_key=key)
    return f"duplicate {encode_token(result.stored_result)}" if result.is_duplicate else " ".join([*result.value, "ok"])


for case in sys.argv[2:]:
    print(run_case(case))

"""Runs one transaction program per input line through the Python client, and prints what each attempt read."""

import json
import sys
from datetime import datetime, timedelta, timezone

from sealstore import Client, IdempotencyKey, Key, NotAppliedError, OutcomeUnknownError


class FunctionError(Exception):
    pass


def create_key(fields):
    return Key(fields[0], fields[1], fields[2].encode("latin-1"))


def decode_value(value):
    return None if value is None else value.decode("latin-1")


def run_program(request, attempts, tx):
    attempt_id = f"{request['id']}.{len(attempts)}"
    results = []
    attempts.append(results)
    for index, step in enumerate(request["steps"]):
        result = None
        if step["kind"] == "GET":
            result = [
                decode_value(value)
                for value in tx.get_all([create_key(key) for key in step["keys"]])
            ]
        elif step["kind"] == "SCAN":
            start = create_key(step["keys"][0])
            rows = tx.scan(start.table, start.partition_key, start.sort_key, step.get("limit"))
            result = [
                [decode_value(key.sort_key), decode_value(value)] for key, value in rows.items()
            ]
        elif step["kind"] == "PUT":
            tx.put(
                create_key(step["keys"][0]),
                f"{attempt_id}:{index}",
                timedelta(milliseconds=step["ttl"]) if step["ttl"] else None,
            )
        elif step["kind"] == "DELETE":
            tx.delete(create_key(step["keys"][0]))
        elif step["kind"] == "ADD":
            tx.add_to_counter(
                create_key(step["keys"][0]), step["delta"], step.get("minimum"), step.get("maximum")
            )
        elif step["kind"] == "THROW":
            raise FunctionError()
        results.append(result)
    if request["hasWrites"]:
        tx.put(Key("mark", request["markerPartition"], attempt_id), b"")
    if "key" in request and (request["hasWrites"] or request["deadline"]):
        tx.set_stored_result(attempt_id)


def create_idempotency_key(request):
    if "key" not in request:
        return None
    if request["deadline"]:
        return IdempotencyKey(
            request["key"],
            request["fingerprint"],
            deadline=datetime.fromtimestamp(0, timezone.utc)
            + timedelta(milliseconds=request["deadline"]),
        )
    return IdempotencyKey(
        request["key"], request["fingerprint"], timedelta(milliseconds=request["lifetime"])
    )


client = Client(sys.argv[1], sys.argv[2] or None)
print("ready", flush=True)
for line in sys.stdin:
    request, attempts = json.loads(line), []
    key = create_idempotency_key(request)
    try:
        if "resolve" in request:
            print(
                json.dumps({"position": client.resolve_outcome(request["resolve"]) or 0}),
                flush=True,
            )
            continue
        result = client.run_transaction(
            lambda tx: run_program(request, attempts, tx),
            idempotency_key=key,
            timeout_seconds=request["timeout"] / 1000,
        )
        outcome = (
            "DUPLICATE"
            if result.is_duplicate
            else "READ_ONLY"
            if result.position is None
            else "COMMITTED"
        )
        reply = {
            "outcome": outcome,
            "position": result.position or 0,
            "storedResult": decode_value(result.stored_result),
        }
    except FunctionError:
        reply = {"outcome": "THROWN"}
    except NotAppliedError as error:
        reply = {
            "outcome": "ERROR" if error.reason == "invalid_request" else "NOT_APPLIED",
            "reason": error.reason.upper(),
            "message": str(error),
            "storedResult": decode_value(error.stored_result),
        }
        if error.key:
            reply["key"] = [
                error.key.table,
                decode_value(error.key.partition_key),
                decode_value(error.key.sort_key),
            ]
    except OutcomeUnknownError as error:
        reply = {
            "outcome": "UNKNOWN",
            "message": str(error),
            "transactionId": error.transaction_id,
            "isForgotten": error.is_forgotten,
        }
    except Exception as error:
        reply = {"outcome": "ERROR", "message": repr(error)}
    print(json.dumps(reply | {"attempts": attempts}), flush=True)

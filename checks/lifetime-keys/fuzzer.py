"""Prints one line for each call with a lifetime key. Arguments: gateway URLs, end time in seconds, label."""

import random
import sys
import threading
import time
import uuid
from datetime import timedelta

from sealstore import Client, IdempotencyKey, Key, NotAppliedError, OutcomeUnknownError

get_millis = lambda: int(time.time() * 1000)


def run_calls():
    client = Client(sys.argv[1])
    while time.time() < int(sys.argv[2]):
        time.sleep(random.random() / 5)
        start_millis, read_millis = get_millis(), []
        name, call_id, is_refusal = (
            f"k{start_millis // 700}-{random.randrange(4)}",
            uuid.uuid4().hex,
            random.random() < 0.5,
        )

        def purchase(tx):
            hot = Key("hot", f"h{random.randrange(3)}")
            tx.get(hot)
            read_millis.append(get_millis())
            if is_refusal:
                return "refused"
            time.sleep(1.2 if random.random() < 0.125 else random.random() / 10)
            tx.put(hot, call_id)
            tx.put(Key("effect", name, call_id), "1")
            return "committed"

        try:
            result = client.run_transaction(
                purchase,
                idempotency_key=IdempotencyKey(name, lifetime=timedelta(hours=1), fingerprint="f"),
            )
            outcome = "duplicate" if result.is_duplicate else result.value
        except NotAppliedError as error:
            outcome = error.reason
        except OutcomeUnknownError:
            outcome = "unknown"
        sys.stdout.write(
            f"{sys.argv[3]} {name} {call_id} {start_millis} {(read_millis or [0])[0]} {get_millis()} {outcome}\n"
        )


for _ in range(4):
    threading.Thread(target=run_calls).start()

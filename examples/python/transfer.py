#!/usr/bin/env python3
"""Runs concurrent transfers between two accounts with the Python client.

Usage: transfer.py URL [CREDENTIALS_DIRECTORY]
"""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

from sealstore import Client, IdempotencyKey, Key, OutcomeUnknownError, Transaction

SOURCE, TARGET = (Key("account", str(uuid.uuid4())) for _ in range(2))


def open_accounts(tx: Transaction) -> None:
    tx.put(SOURCE, "100")
    tx.put(TARGET, "100")


def read_balances(tx: Transaction) -> list[int]:
    return [int(value or 0) for value in tx.get_all([SOURCE, TARGET])]


def transfer_unit(tx: Transaction) -> None:
    source_balance, target_balance = read_balances(tx)
    tx.put(SOURCE, str(source_balance - 1))
    tx.put(TARGET, str(target_balance + 1))


def transfer_once(client: Client) -> None:
    """Every repeat has the same key and deadline, so at most one of them takes effect."""
    deadline = datetime.now(timezone.utc) + timedelta(minutes=10)
    key = IdempotencyKey(f"transfer/{uuid.uuid4()}", deadline=deadline)
    while True:
        try:
            client.run_transaction(transfer_unit, idempotency_key=key)
            return
        except OutcomeUnknownError as error:
            if error.is_forgotten or datetime.now(timezone.utc) > deadline:
                raise
            print(f"Repeating a transfer: {error}", file=sys.stderr)
            time.sleep(1)


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    with Client(*sys.argv[1:], timeout_seconds=60) as client:
        client.run_transaction(open_accounts)
        with ThreadPoolExecutor(max_workers=4) as executor:
            list(executor.map(transfer_once, [client] * 20))
        print("Balances:", *client.run_transaction(read_balances).value)


if __name__ == "__main__":
    main()

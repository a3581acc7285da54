#!/usr/bin/env python3
"""Runs concurrent transfers between two accounts over the HTTP API, with the standard library only.

Usage: transfer.py URL [CREDENTIALS_DIRECTORY]
"""

import http.client
import json
import ssl
import sys
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor

TIMEOUT_SECONDS = 60
RETRY_DELAY_SECONDS = 0.1


class ConditionFailed(Exception):
    """A record has changed since it was read."""


class Client:
    def __init__(self, url, credentials_directory=None):
        self.url = url
        self.tls_context = None
        if credentials_directory:
            self.tls_context = ssl.create_default_context(cafile=f"{credentials_directory}/ca.crt")
            self.tls_context.load_cert_chain(f"{credentials_directory}/read-write.pem")

    def read_records(self, keys):
        return self._post_request("read", {"keys": keys})["records"]

    def commit_writes(self, **transaction):
        # The key makes it safe to send the request again after any failure.
        return self._post_request("commit", {**transaction, "idempotencyKey": str(uuid.uuid4())})

    def _post_request(self, operation, body):
        request = urllib.request.Request(
            f"{self.url}/v1/{operation}", json.dumps(body).encode(), {"Content-Type": "application/json"}
        )
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            try:
                with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS, context=self.tls_context) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                failure = json.load(error)
                if failure["error"] == "condition_failed":
                    raise ConditionFailed(failure["key"]) from None
                if error.code < 500:
                    raise ValueError(failure["message"]) from None
            except (OSError, http.client.HTTPException) as error:
                failure = error
            if time.monotonic() > deadline:
                raise TimeoutError(f"operation={operation} has no definite result: {failure}")
            time.sleep(RETRY_DELAY_SECONDS)


def transfer_amount(client, source_key, target_key, amount):
    while True:
        source, target = client.read_records([source_key, target_key])
        try:
            return client.commit_writes(
                conditions=[{"key": record["key"], "version": record["version"]} for record in (source, target)],
                puts=[
                    {"key": source_key, "value": str(int(source["value"]) - amount)},
                    {"key": target_key, "value": str(int(target["value"]) + amount)},
                ],
            )
        except ConditionFailed:
            continue


def main():
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    client = Client(*sys.argv[1:])
    keys = [{"table": "account", "partitionKey": str(uuid.uuid4())} for _ in range(2)]
    client.commit_writes(puts=[{"key": key, "value": "100"} for key in keys])
    with ThreadPoolExecutor(max_workers=4) as executor:
        list(executor.map(lambda _: transfer_amount(client, *keys, amount=1), range(20)))
    print("Balances:", *(record["value"] for record in client.read_records(keys)))


if __name__ == "__main__":
    main()

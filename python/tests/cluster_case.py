"""The base of tests against a running cluster, whose gateway is at the environment variable SEALSTORE_URL."""

import http.server
import json
import os
import threading
import unittest
import urllib.error
import urllib.request
import uuid

from sealstore import Client, Key, OutcomeUnknownError

URL = os.environ["SEALSTORE_URL"]
TIMEOUT_SECONDS = 120
WRITE_PATHS = ("/v1/commit", "/v1/rollback", "/v1/outcome", "/v1/delete-range", "/v1/delete-idempotency-keys", "/v1/acknowledge-feed")
FORGOTTEN_REPLY = (504, b'{"error": "outcome_unknown", "outcome": "unknown", "forgotten": true}')


def forward_request(path, body):
    request = urllib.request.Request(URL + path, body, {"Content-Type": "application/json"})
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read()


def post_request(operation, body):
    status, reply_bytes = forward_request(f"/v1/{operation}", json.dumps(body).encode())
    return status, json.loads(reply_bytes)


class FaultHandler(http.server.BaseHTTPRequestHandler):
    """Forwards requests. For a write, the server's next fault gets the forwarding function and can drop the reply."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.requests.append((self.path, json.loads(body)))
        fault = next(self.server.faults, None) if self.path in WRITE_PATHS else None
        reply = (fault or (lambda forward: forward()))(lambda: forward_request(self.path, body))
        if reply is not None:
            self.send_response(reply[0])
            self.end_headers()
            self.wfile.write(reply[1])

    def log_message(self, *arguments):
        pass


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def drop_reply(forward):
    forward()


def create_refusal(status, error_code):
    return status, json.dumps({"error": error_code, "outcome": "not_applied", "message": ""}).encode()


def deny_request(_):
    return create_refusal(403, "permission_denied")


class ClusterCase(unittest.TestCase):
    def setUp(self):
        self.client = Client(URL, timeout_seconds=TIMEOUT_SECONDS)
        self.addCleanup(self.client.close)
        self.partition = uuid.uuid4().hex
        self.seat, self.counter = self.create_key("seat"), self.create_key("counter")

    def create_key(self, sort_key):
        return Key("python-test", self.partition, sort_key)

    def put_value(self, key, value):
        self.client.run_transaction(lambda tx: tx.put(key, value))

    def delete_record(self, key):
        self.client.run_transaction(lambda tx: tx.delete(key))

    def connect_with_faults(self, faults):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), FaultHandler)
        server.faults, server.requests = iter(faults), []
        self.server = server
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return Client(f"http://127.0.0.1:{server.server_port}", timeout_seconds=TIMEOUT_SECONDS)

    def sell_seat(self, tx):
        if tx.get(self.seat) is not None:
            return False
        tx.put(self.seat, "sold")
        tx.add_to_counter(self.counter, 1)
        return True

    def delay_commit_behind_conflict(self, delayed_commits):
        def delay_commit(forward):
            delayed_commits.append(forward)
            self.put_value(self.seat, "held")

        return delay_commit

    def sell_seat_with_unknown_outcome(self, fault, key):
        """Applies fault to the commit and refuses the lookup. Returns the client and its error."""
        client = self.connect_with_faults([fault, lambda _: create_refusal(403, "permission_denied")])
        with self.assertRaises(OutcomeUnknownError) as failure:
            client.run_transaction(self.sell_seat, idempotency_key=key)
        return client, failure.exception

"""Tests of the connections, against servers in this process."""

import http.server
import json
import os
import select
import signal
import socket
import threading
import time
import unittest
from unittest import mock

from sealstore import Client, Key, NotAppliedError
from sealstore._gateways import Deadline

KEY = Key("python-test", "")
REPLY = b'{"counters": [{"value": "7"}]}'
TIMEOUT_SECONDS = 120

# Longer than the first two requests of a call.
SCAN_DURATION_MILLIS = 7200


class CounterHandler(http.server.BaseHTTPRequestHandler):
    """Answers each request with the server's status and reply, which its send_body sends."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.answer_request(self.rfile.read(int(self.headers["Content-Length"])))

    def answer_request(self, request_bytes):
        self.server.connections.add(self.connection)
        self.send_response(self.server.status)
        self.send_header("Content-Length", str(len(self.server.reply)))
        self.end_headers()
        try:
            self.server.send_body(self.wfile)
        except OSError:
            self.close_connection = True

    def log_message(self, *arguments):
        pass


class SlowScanHandler(CounterHandler):
    """Answers only if timeoutMillis covers SCAN_DURATION_MILLIS. A repeat gains nothing from an earlier request."""

    def answer_request(self, request_bytes):
        if json.loads(request_bytes)["options"]["timeoutMillis"] >= SCAN_DURATION_MILLIS:
            super().answer_request(request_bytes)


class SilentDeletionHandler(CounterHandler):
    """Keeps the connection of a deletion open without an answer."""

    def answer_request(self, request_bytes):
        if self.path != "/v1/delete-range":
            super().answer_request(request_bytes)


class SilentHandler(CounterHandler):
    """Answers nothing, and records the connections of POST requests."""

    def do_GET(self):
        pass

    def answer_request(self, request_bytes):
        self.server.connections.add(self.connection)


class GatewaysTest(unittest.TestCase):
    def start_server(self, send_body=None, status=200, reply=REPLY, handler_class=CounterHandler):
        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler_class)
        server.send_body = send_body or (lambda output: output.write(reply))
        server.status, server.reply, server.connections = status, reply, set()
        server.handle_error = lambda *arguments: None
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return server

    def create_client(self, *servers, timeout_seconds=TIMEOUT_SECONDS):
        urls = [f"http://127.0.0.1:{server.server_port}" for server in servers]
        with mock.patch("random.shuffle"):
            client = Client(urls, timeout_seconds=timeout_seconds)
        self.addCleanup(client.close)
        return client

    def test_accepts_other_than_loopback_addresses_only_with_allow_insecure(self):
        # A client connects only at its first call.
        for host in ("192.0.2.1", "[2001:db8::1]", "0.0.0.0"):
            with self.assertRaisesRegex(ValueError, "not a loopback address.*allow_insecure"):
                Client(f"http://127.0.0.1:7417,http://{host}:7417")
            Client(f"http://{host}:7417", allow_insecure=True)
        Client("http://127.0.0.2:7417,http://localhost:7417,http://[::1]:7417")

    def test_works_in_process_that_was_forked_while_a_thread_took_a_connection(self):
        client = self.create_client(self.start_server())
        client.get_counter(KEY)
        is_taking_connection, is_forked = threading.Event(), threading.Event()
        thread = threading.Thread(target=client.get_counter, args=(KEY,))
        set_timeout = socket.socket.settimeout

        def wait_for_fork(connection_socket, timeout_seconds):
            if threading.current_thread() is thread:
                is_taking_connection.set()
                is_forked.wait()
            set_timeout(connection_socket, timeout_seconds)

        with mock.patch.object(socket.socket, "settimeout", wait_for_fork):
            thread.start()
            is_taking_connection.wait()
            process_id = os.fork()
            if process_id == 0:
                exit_code = 1
                try:
                    signal.alarm(30)
                    exit_code = client.get_counter(KEY)
                finally:
                    os._exit(exit_code)
            is_forked.set()
            thread.join()
        self.assertEqual(os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1]), 7)

    def test_leaves_node_that_refuses_the_api_unless_all_do(self):
        for status, reason in ((404, "not_found"), (403, "foreign_origin"), (403, "permission_denied")):
            reply = json.dumps({"error": reason, "outcome": "not_applied", "message": ""}).encode()
            node = self.start_server(status=status, reply=reply)
            self.assertEqual(self.create_client(node, node, self.start_server()).get_counter(KEY), 7)
            with self.assertRaisesRegex(NotAppliedError, f"^reason={reason}"):
                self.create_client(node, node).get_counter(KEY)

    def test_reports_denial_while_other_gateway_is_down(self):
        reply = json.dumps({"error": "permission_denied", "outcome": "not_applied", "message": ""}).encode()
        url = f"http://127.0.0.1:{self.start_server(status=403, reply=reply).server_port}"
        with socket.socket() as closed_socket:
            closed_socket.bind(("127.0.0.1", 0))
            client = Client([url, f"http://127.0.0.1:{closed_socket.getsockname()[1]}"], timeout_seconds=TIMEOUT_SECONDS)
            with self.assertRaisesRegex(NotAppliedError, "^reason=permission_denied"):
                client.get_counter(KEY)

    def test_sends_no_deletion_on_connection_that_gateway_has_closed(self):
        server = self.start_server(reply=b'{"deletedCount": 7}')
        client = self.create_client(server)
        deletion = ("delete-range", {}, "4095", Deadline(TIMEOUT_SECONDS))
        for _ in range(2):
            client._gateways.send_deletion(*deletion)
        (connection,) = server.connections
        connection.shutdown(socket.SHUT_RDWR)
        select.select([client._gateways._gateways[0]._idle_connections[0][0].sock], [], [])
        self.assertEqual(client._gateways.send_deletion(*deletion), {"deletedCount": 7})

    def test_waits_longer_for_gateway_that_was_silent(self):
        def send_late(output):
            time.sleep(0.3)
            output.write(REPLY)

        with mock.patch("sealstore._gateways.REQUEST_TIMEOUT_SECONDS", 0.1):
            self.assertEqual(self.create_client(self.start_server(send_late), timeout_seconds=30).get_counter(KEY), 7)

    def assert_slow_scan_completes(self, timeout_seconds):
        server = self.start_server(reply=b'{"records": [], "position": "1"}', handler_class=SlowScanHandler)
        self.assertEqual(self.create_client(server, timeout_seconds=timeout_seconds).scan("hold", "a"), [])

    def test_completes_slow_scan_with_long_timeout(self):
        self.assert_slow_scan_completes(TIMEOUT_SECONDS)

    def test_completes_slow_scan_that_needs_half_of_its_timeout(self):
        self.assert_slow_scan_completes(timeout_seconds=15)

    def test_leaves_gateway_that_is_silent_during_deletion(self):
        reply = b'{"position": "4096", "logId": "1", "deletedCount": 7}'
        silent_server = self.start_server(reply=reply, handler_class=SilentDeletionHandler)
        client = self.create_client(silent_server, self.start_server(reply=reply), timeout_seconds=6)
        self.assertEqual(client.delete_range("python-test", "partition"), 7)

    def test_sends_request_to_only_one_of_several_silent_gateways(self):
        silent_servers = [self.start_server(handler_class=SilentHandler) for _ in range(7)]
        client = self.create_client(*silent_servers, self.start_server())

        self.assertEqual(client.get_counter(KEY), 7)
        self.assertEqual([len(server.connections) for server in silent_servers], [1] + 6 * [0])

    def test_ends_call_at_deadline_while_reply_keeps_arriving(self):
        def send_slowly(output):
            for byte in REPLY:
                output.write(bytes([byte]))
                time.sleep(0.1)

        with self.assertRaisesRegex(NotAppliedError, "reason=timeout"):
            self.create_client(self.start_server(send_slowly), timeout_seconds=1).get_counter(KEY)

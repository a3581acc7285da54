"""Sends requests to one gateway at a time, and repeats them at the next after a failure."""

import http.client
import ipaddress
import json
import os
import queue
import random
import socket
import ssl
import threading
import time
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import cast
from urllib.parse import urlsplit

from ._errors import NotAppliedError, OutcomeUnknownError, RefusedCopyError, UnsentRequestError
from ._tracing import get_trace_headers
from ._values import Json, decode_key, decode_stored_result

# The time after which a silent gateway is left. Within a call, it doubles whenever it passes at that gateway.
REQUEST_TIMEOUT_SECONDS = 3.0

# After a silence, the other gateways are probed at this interval, until one answers.
PROBE_INTERVAL_SECONDS = 0.05

# A socket's timeout covers a whole sendall, so it measures silence only if a body is sent in chunks.
CHUNK_BYTES = 64 << 10

# The longest timeout that a gateway accepts.
MAX_TIMEOUT_SECONDS = 60.0
MAX_MILLIS = 2**31 - 1

# A gateway with many connections closes a connection that has been idle for 30 s.
MAX_IDLE_SECONDS = 20.0

MIN_BACKOFF_SECONDS = 0.002
MAX_BACKOFF_SECONDS = 0.5

TRANSIENT_REASONS = ("overloaded", "unavailable")

# These hold only for one copy of a request, and a proxy may have sent another.
SINGLE_COPY_REASONS = (*TRANSIENT_REASONS, "disk_full", "memory_full", "quota_exceeded")

# A node gives these before it handles the request, for its own roles, host name or credentials.
NODE_REASONS = ("not_found", "foreign_origin", "permission_denied")

# With one of these as its cause, a repeat of the request would have the same unknown outcome.
LASTING_CAUSES = ("quota_exceeded", "already_refused", "idempotency_key_reused")

WRITE_OPERATIONS = ("commit", "rollback", "acknowledge-feed", "delete-range", "delete-idempotency-keys")

PROXY_SIZE_REFUSAL = {"error": "body_too_large", "outcome": "not_applied", "message": "a proxy limits the request size"}


class Deadline:
    """The time limit of one call, and the backoff between its retries."""

    def __init__(self, timeout_seconds: float) -> None:
        if not timeout_seconds > 0:
            raise ValueError(f"timeout_seconds={timeout_seconds} is not positive")
        self._timeout_seconds = timeout_seconds
        self.end_time = time.monotonic() + timeout_seconds
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._last_failure: Exception | None = None
        self.silence_timeouts_by_index: dict[int, float] = {}
        # Whether a write of this call has ended without an answer that holds for all of its copies.
        self.may_have_copy = False

    def get_remaining_seconds(self) -> float:
        """Raises NotAppliedError once no time remains."""
        remaining_seconds = self.end_time - time.monotonic()
        if remaining_seconds <= 0:
            message = f"timeout_seconds={self._timeout_seconds} passed; last_failure={self._last_failure!r}"
            raise NotAppliedError("timeout", message) from self._last_failure
        return remaining_seconds

    def limit_socket_timeout(self, connection_socket: socket.socket, timeout_seconds: float) -> None:
        """Sets the timeout of the socket's next operation. Raises TimeoutError once no time remains."""
        remaining_seconds = self.end_time - time.monotonic()
        if remaining_seconds <= 0:
            raise TimeoutError(f"timeout_seconds={self._timeout_seconds} passed")
        connection_socket.settimeout(min(timeout_seconds, remaining_seconds))

    def record_failure(self, failure: Exception) -> None:
        self._last_failure = failure

    def wait_for_retry(self, failure: Exception) -> None:
        self.record_failure(failure)
        time.sleep(min(self.get_remaining_seconds(), random.uniform(0, self._backoff_seconds)))
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)


class Gateway:
    """The idle connections to one URL."""

    def __init__(self, url: str, tls_context: ssl.SSLContext | None, allow_insecure: bool) -> None:
        parts = urlsplit(url)
        scheme = "https" if tls_context else "http"
        if parts.scheme != scheme or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"url={url} is not {scheme}://host:port; the scheme follows from credentials_directory")
        if tls_context is None and not allow_insecure and not is_loopback(parts.hostname):
            raise ValueError(
                f"url={url} is not a loopback address, and there is no credentials_directory; pass that argument,"
                " or permit connections without encryption and authentication with allow_insecure=True"
            )
        self._url = url
        self._host, self._port = parts.hostname, parts.port
        self._tls_context = tls_context
        # Its operations are atomic. A lock would stay locked in a process that is forked while a thread holds it.
        self._idle_connections: deque[tuple[http.client.HTTPConnection, float, int]] = deque()

    def post_request(self, operation: str, body: Json, timeout_seconds: float, deadline: Deadline) -> Json:
        """timeout_seconds limits each silence, and the gateway's own work. deadline limits the whole request."""
        options = {**body.get("options", {}), "timeoutMillis": max(1, int(timeout_seconds * 1000))}
        if "retryToken" in options:
            options["remainingMillis"] = int(min(max(0.0, deadline.end_time - time.monotonic()) * 1000, MAX_MILLIS))
        request_bytes = json.dumps({**body, "options": options}, separators=(",", ":")).encode()
        headers = {"Content-Type": "application/json", "Content-Length": str(len(request_bytes)), **get_trace_headers()}
        connection = self._take_connection(timeout_seconds)
        connection_socket = connection.sock

        def generate_chunks() -> Iterator[bytes]:
            for offset in range(0, len(request_bytes), CHUNK_BYTES):
                deadline.limit_socket_timeout(connection_socket, timeout_seconds)
                yield request_bytes[offset : offset + CHUNK_BYTES]
            deadline.limit_socket_timeout(connection_socket, timeout_seconds)

        try:
            connection.request("POST", f"/v1/{operation}", generate_chunks(), headers)
            reply_bytes = bytearray()
            with connection.getresponse() as response:
                while chunk := response.read1(CHUNK_BYTES):
                    reply_bytes += chunk
                    if response.length != 0:
                        deadline.limit_socket_timeout(connection_socket, timeout_seconds)
            # A proxy's refusal is no JSON.
            is_proxy_refusal = response.status == 413 and not reply_bytes.startswith(b'{"error"')
            reply: Json = PROXY_SIZE_REFUSAL if is_proxy_refusal else json.loads(reply_bytes)
        except (OSError, http.client.HTTPException, ValueError) as error:
            connection.close()
            # After a restart of the gateway's host, the idle connections would each fail in turn.
            self.close_connections()
            raise OutcomeUnknownError(f"url={self._url}: {error!r}") from error
        if not response.will_close:
            self._idle_connections.append((connection, time.monotonic(), os.getpid()))
        if response.status == 200:
            return reply
        if isinstance(reply, dict) and reply.get("outcome") == "not_applied":
            key = decode_key(reply["key"]) if "key" in reply else None
            raise NotAppliedError(reply["error"], reply["message"], key, reply.get("retry"), decode_stored_result(reply))
        is_forgotten = isinstance(reply, dict) and reply.get("forgotten") is True
        error_type = RefusedCopyError if isinstance(reply, dict) and reply.get("cause") in LASTING_CAUSES else OutcomeUnknownError
        raise error_type(f"url={self._url}: status={response.status}, body={reply}", None, is_forgotten)

    def probe_health(self, timeout_seconds: float) -> bool:
        """Returns whether the gateway answers. A proxy reports a silent one with a status from 502 to 504."""
        with suppress(OSError, http.client.HTTPException, UnsentRequestError):
            with closing(self._open_connection(timeout_seconds)) as connection:
                connection.request("GET", "/ready")
                return connection.getresponse().status not in (502, 503, 504)
        return False

    def close_connections(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop()[0].close()

    def _take_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        with suppress(IndexError):
            while True:
                connection, last_use_time, process_id = self._idle_connections.pop()
                # After a fork, the connection belongs to the parent.
                is_recent = time.monotonic() - last_use_time < MAX_IDLE_SECONDS
                if is_recent and process_id == os.getpid() and is_open(connection):
                    connection.sock.settimeout(timeout_seconds)
                    return connection
                connection.close()
        return self._open_connection(timeout_seconds)

    def _open_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        connection: http.client.HTTPConnection
        if self._tls_context:
            connection = http.client.HTTPSConnection(
                self._host, self._port, timeout=timeout_seconds, context=self._tls_context
            )
        else:
            connection = http.client.HTTPConnection(self._host, self._port, timeout=timeout_seconds)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise UnsentRequestError("unavailable", f"cannot connect to url={self._url}: {error}") from error
        return connection


class Gateways:
    """Starts at a random gateway, so that many processes spread over all of them."""

    def __init__(self, urls: Sequence[str], tls_context: ssl.SSLContext | None, allow_insecure: bool) -> None:
        if not urls:
            raise ValueError("urls is empty")
        self._gateways = [Gateway(url.strip(), tls_context, allow_insecure) for url in urls]
        random.shuffle(self._gateways)
        self._index = 0

    def send_request(self, operation: str, body: Json, deadline: Deadline) -> Json:
        """Repeats the request until it is answered, so a copy that arrives late must be harmless."""
        while True:
            try:
                return self.send_once(operation, body, deadline)
            except (NotAppliedError, OutcomeUnknownError) as error:
                if not is_gateway_failure(error):
                    raise
                deadline.wait_for_retry(error)

    def send_deletion(
        self, operation: str, body: Json, position: str, deadline: Deadline, timeout_seconds: float | None = None
    ) -> Json:
        """A repeat counts the records at position, which precedes the first copy, because that may have deleted them."""
        with report_unknown_copies(operation, deadline):
            while True:
                try:
                    return self.send_once(operation, body, deadline, timeout_seconds)
                except (NotAppliedError, OutcomeUnknownError) as error:
                    if deadline.may_have_copy:
                        body = body | {"options": {"atPosition": position} | body.get("options", {})}
                    if not is_gateway_failure(error):
                        raise
                    deadline.wait_for_retry(error)

    def send_acknowledgement(self, body: Json, deadline: Deadline) -> Json:
        with report_unknown_copies("acknowledge-feed", deadline):
            return self.send_request("acknowledge-feed", body, deadline)

    def send_once(self, operation: str, body: Json, deadline: Deadline, timeout_seconds: float | None = None) -> Json:
        """Sends the request to the first gateway that handles it, and leaves that after a failure or a timeout.

        A denial stands if every other gateway refuses the request too, or cannot be reached.
        """
        index = self._index
        refusal: NotAppliedError | None = None
        for _ in self._gateways:
            try:
                return self._post_request(index, operation, body, deadline, timeout_seconds)
            except NotAppliedError as error:
                is_denied = refusal is not None and refusal.reason == "permission_denied"
                if error.reason not in NODE_REASONS and not (is_denied and isinstance(error, UnsentRequestError)):
                    raise
                refusal = refusal if is_denied else error
            index = self._index = (index + 1) % len(self._gateways)
        raise cast(NotAppliedError, refusal)

    def close_connections(self) -> None:
        for gateway in self._gateways:
            gateway.close_connections()

    def _post_request(
        self, index: int, operation: str, body: Json, deadline: Deadline, timeout_seconds: float | None
    ) -> Json:
        start_time = time.monotonic()
        if timeout_seconds is None:
            timeout_seconds = deadline.silence_timeouts_by_index.get(index, REQUEST_TIMEOUT_SECONDS)
        timeout_seconds = min(timeout_seconds, MAX_TIMEOUT_SECONDS, deadline.get_remaining_seconds())
        try:
            return self._gateways[index].post_request(operation, body, timeout_seconds, deadline)
        except (NotAppliedError, OutcomeUnknownError) as error:
            if operation in WRITE_OPERATIONS and (isinstance(error, OutcomeUnknownError) or is_single_copy_refusal(error)):
                deadline.may_have_copy = True
            is_silent = time.monotonic() - start_time >= timeout_seconds
            if is_silent:
                # At the only gateway, the next request takes all time that would not suffice for two more doublings.
                is_last = len(self._gateways) == 1 and deadline.end_time - time.monotonic() < 6 * timeout_seconds
                deadline.silence_timeouts_by_index[index] = MAX_TIMEOUT_SECONDS if is_last else 2 * timeout_seconds
            if is_gateway_failure(error):
                self._index = (index + 1) % len(self._gateways)
                if is_silent and len(self._gateways) > 2:
                    self._select_responsive_gateway(deadline)
            raise

    def _select_responsive_gateway(self, deadline: Deadline) -> None:
        """Probes the gateways from the current one on, and moves to the first that answers."""
        end_time = min(deadline.end_time, time.monotonic() + REQUEST_TIMEOUT_SECONDS)
        indexes = deque(range(len(self._gateways)))
        indexes.rotate(-self._index)
        responsive_indexes: queue.SimpleQueue[int] = queue.SimpleQueue()

        def probe_gateway(index: int) -> None:
            if self._gateways[index].probe_health(REQUEST_TIMEOUT_SECONDS):
                responsive_indexes.put(index)

        while (remaining_seconds := end_time - time.monotonic()) > 0:
            if indexes:
                threading.Thread(target=probe_gateway, args=(indexes.popleft(),), daemon=True).start()
            with suppress(queue.Empty):
                self._index = responsive_indexes.get(timeout=min(PROBE_INTERVAL_SECONDS, remaining_seconds))
                return


@contextmanager
def report_unknown_copies(operation: str, deadline: Deadline) -> Iterator[None]:
    """Lets NotAppliedError pass only if no copy of the write can take effect."""
    try:
        yield
    except NotAppliedError as error:
        if deadline.may_have_copy:
            raise OutcomeUnknownError(f"operation={operation} has failed, but another copy may take effect: {error}") from error
        raise


def is_gateway_failure(error: NotAppliedError | OutcomeUnknownError) -> bool:
    """Returns whether another gateway, or the same one later, could give another answer."""
    if isinstance(error, NotAppliedError):
        return error.reason in TRANSIENT_REASONS and error.retry is None
    return not (error.is_forgotten or isinstance(error, RefusedCopyError))


def is_single_copy_refusal(error: NotAppliedError) -> bool:
    """Returns whether another copy of the refused request could have taken effect, or still can."""
    return error.reason in SINGLE_COPY_REASONS and not isinstance(error, UnsentRequestError)


def is_open(idle_connection: http.client.HTTPConnection) -> bool:
    """An idle connection has input only if its gateway has closed it."""
    idle_connection.sock.setblocking(False)
    try:
        idle_connection.sock.recv(1)
    except OSError as error:
        return isinstance(error, (BlockingIOError, ssl.SSLWantReadError))
    return False


def is_loopback(host: str) -> bool:
    """Returns whether host resolves, and only to loopback addresses."""
    try:
        addresses = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
    except OSError:
        return False
    return all(ipaddress.ip_address(address[4][0]).is_loopback for address in addresses)


def create_tls_context(credentials_directory: Path, identity: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The authority can be an intermediate.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
    try:
        context.load_verify_locations(credentials_directory / "ca.crt")
        context.load_cert_chain(credentials_directory / f"{identity}.pem")
    except OSError as error:
        raise ValueError(f"cannot use ca.crt and {identity}.pem in {credentials_directory}: {error}") from error
    return context

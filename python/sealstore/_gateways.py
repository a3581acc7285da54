"""Sends requests to one gateway at a time, and repeats them at the next after a failure."""

import http.client
import json
import os
import random
import ssl
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from ._errors import NotAppliedError, OutcomeUnknownError
from ._values import Json, decode_key

# The time after which a silent gateway is left.
REQUEST_TIMEOUT_SECONDS = 3.0

# The longest timeout that a gateway accepts.
MAX_TIMEOUT_SECONDS = 60.0

# A gateway closes a connection that has been idle for 30 s.
MAX_IDLE_SECONDS = 20.0

MIN_BACKOFF_SECONDS = 0.002
MAX_BACKOFF_SECONDS = 0.5

TRANSIENT_REASONS = ("overloaded", "unavailable")


class Deadline:
    """The time limit of one call, and the backoff between its retries."""

    def __init__(self, timeout_seconds: float) -> None:
        if not timeout_seconds > 0:
            raise ValueError(f"timeout_seconds={timeout_seconds} is not positive")
        self._timeout_seconds = timeout_seconds
        self._end_time = time.monotonic() + timeout_seconds
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._last_failure: Exception | None = None

    def get_remaining_seconds(self) -> float:
        """Raises NotAppliedError once no time remains."""
        remaining_seconds = self._end_time - time.monotonic()
        if remaining_seconds <= 0:
            message = f"timeout_seconds={self._timeout_seconds} passed; last_failure={self._last_failure!r}"
            raise NotAppliedError("timeout", message) from self._last_failure
        return remaining_seconds

    def wait_for_retry(self, failure: Exception) -> None:
        self._last_failure = failure
        time.sleep(min(self.get_remaining_seconds(), random.uniform(0, self._backoff_seconds)))
        self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)


class Gateway:
    """The idle connections to one URL."""

    def __init__(self, url: str, tls_context: ssl.SSLContext | None) -> None:
        parts = urlsplit(url)
        scheme = "https" if tls_context else "http"
        if parts.scheme != scheme or not parts.hostname or parts.path.strip("/"):
            raise ValueError(f"url={url} is not {scheme}://host:port; the scheme follows from credentials_directory")
        self._url = url
        self._host, self._port = parts.hostname, parts.port
        self._tls_context = tls_context
        self._lock = threading.Lock()
        self._idle_connections: list[tuple[http.client.HTTPConnection, float, int]] = []

    def post_request(self, operation: str, body: Json, timeout_seconds: float) -> Json:
        options = {"timeoutMillis": max(1, int(timeout_seconds * 1000))}
        request_bytes = json.dumps({**body, "options": options}).encode()
        connection = self._take_connection(timeout_seconds)
        try:
            connection.request("POST", f"/v1/{operation}", request_bytes, {"Content-Type": "application/json"})
            response = connection.getresponse()
            reply: Json = json.load(response)
        except (OSError, http.client.HTTPException, ValueError) as error:
            connection.close()
            raise OutcomeUnknownError(f"url={self._url}: {error!r}") from error
        if not response.will_close:
            with self._lock:
                self._idle_connections.append((connection, time.monotonic(), os.getpid()))
        if response.status == 200:
            return reply
        if isinstance(reply, dict) and reply.get("outcome") == "not_applied":
            key = decode_key(reply["key"]) if "key" in reply else None
            raise NotAppliedError(reply["error"], reply["message"], key, len(reply.get("failedConditions", ())))
        raise OutcomeUnknownError(f"url={self._url}: status={response.status}, body={reply}")

    def close_connections(self) -> None:
        with self._lock:
            while self._idle_connections:
                self._idle_connections.pop()[0].close()

    def _take_connection(self, timeout_seconds: float) -> http.client.HTTPConnection:
        with self._lock:
            while self._idle_connections:
                connection, last_use_time, process_id = self._idle_connections.pop()
                # After a fork, the connection belongs to the parent.
                if time.monotonic() - last_use_time < MAX_IDLE_SECONDS and process_id == os.getpid():
                    connection.sock.settimeout(timeout_seconds)
                    return connection
                connection.close()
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
            raise NotAppliedError("unavailable", f"cannot connect to url={self._url}: {error}") from error
        return connection


class RefusedAfterLostReply(OutcomeUnknownError):
    """A repetition of a commit was refused, but an earlier one can still take effect."""

    def __init__(self, refusal: NotAppliedError) -> None:
        super().__init__(f"the reply to a commit was lost, and then: {refusal}")
        self.refusal = refusal


class Gateways:
    """Starts at a random gateway, so that many processes spread over all of them."""

    def __init__(self, urls: Sequence[str], tls_context: ssl.SSLContext | None) -> None:
        if not urls:
            raise ValueError("urls is empty")
        self._gateways = [Gateway(url.strip(), tls_context) for url in urls]
        random.shuffle(self._gateways)
        self._index = 0

    def send_request(
        self, operation: str, body: Json, deadline: Deadline, has_writes: bool = False, is_repeatable: bool = True
    ) -> Json:
        """Repeats the request until it is answered, so one with writes needs an idempotency key."""
        can_take_effect = False
        try:
            while True:
                timeout_seconds = deadline.get_remaining_seconds()
                timeout_seconds = min(timeout_seconds, REQUEST_TIMEOUT_SECONDS if is_repeatable else MAX_TIMEOUT_SECONDS)
                index = self._index
                try:
                    return self._gateways[index].post_request(operation, body, timeout_seconds)
                except (NotAppliedError, OutcomeUnknownError) as error:
                    if isinstance(error, OutcomeUnknownError):
                        can_take_effect = has_writes
                    elif error.reason not in TRANSIENT_REASONS:
                        raise
                    self._index = (index + 1) % len(self._gateways)
                    if isinstance(error, OutcomeUnknownError) and not is_repeatable:
                        raise
                    deadline.wait_for_retry(error)
        except NotAppliedError as error:
            if can_take_effect:
                raise RefusedAfterLostReply(error) from error
            raise

    def send_deletion(self, operation: str, body: Json, deadline: Deadline) -> Json:
        """Does not repeat a request without a reply, whose first copy could delete a later write."""
        return self.send_request(operation, body, deadline, is_repeatable=False)

    def close_connections(self) -> None:
        for gateway in self._gateways:
            gateway.close_connections()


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

"""The trace id that gateways log with slow requests."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

_TRACE_ID: ContextVar[str | None] = ContextVar("sealstore_trace_id", default=None)


@contextmanager
def use_trace_id(trace_id: str) -> Iterator[None]:
    """Sends trace_id with every request that this thread or task makes within the block."""
    if not re.fullmatch("[!-~]{1,128}", trace_id):
        raise ValueError(f"trace_id={trace_id!r} is not 1 to 128 printable ASCII characters without spaces")
    token = _TRACE_ID.set(trace_id)
    try:
        yield
    finally:
        _TRACE_ID.reset(token)


def get_trace_headers() -> dict[str, str]:
    trace_id = _TRACE_ID.get()
    return {} if trace_id is None else {"X-Request-Id": trace_id}

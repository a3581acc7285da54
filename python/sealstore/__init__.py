"""A client for the HTTP API of Sealstore. Start with Client."""

from ._client import Client
from ._errors import NotAppliedError, OutcomeUnknownError, SealstoreError
from ._feeds import ChangePage, CommittedTransaction, NamedFeed
from ._reads import TableScan
from ._tracing import use_trace_id
from ._transaction import Transaction
from ._values import IdempotencyKey, Key, Record, Result

__all__ = [
    "ChangePage",
    "Client",
    "CommittedTransaction",
    "IdempotencyKey",
    "Key",
    "NamedFeed",
    "NotAppliedError",
    "OutcomeUnknownError",
    "Record",
    "Result",
    "SealstoreError",
    "TableScan",
    "Transaction",
    "use_trace_id",
]

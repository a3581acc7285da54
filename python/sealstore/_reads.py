"""The read requests, for calls inside and outside of a transaction."""

from collections.abc import Callable, Iterator, Sequence

from ._values import Json, Key, Record, decode_record, encode_bytes, encode_key

MAX_PAGE_SIZE = 1000

# Takes an operation and its body, and returns the reply.
ReadSender = Callable[[str, Json], Json]


def read_records(send_read: ReadSender, keys: Sequence[Key]) -> list[Record | None]:
    if not keys:
        return []
    reply = send_read("read", {"keys": [encode_key(key) for key in keys]})
    return [decode_record(record, key) if "value" in record else None for key, record in zip(keys, reply["records"])]


def encode_range(prefix: Key) -> Json:
    """Returns the range of the keys whose sort key starts with that of prefix."""
    return {
        "table": prefix.table,
        "partitionKey": encode_bytes(prefix.partition_key),
        "prefix": encode_bytes(prefix.sort_key),
    }


def encode_closed_range(first_key: Key, last_key: Key) -> Json:
    """Returns the range from first_key through last_key, which are in one partition."""
    return {
        "table": first_key.table,
        "partitionKey": encode_bytes(first_key.partition_key),
        "from": encode_bytes(first_key.sort_key),
        "to": encode_bytes(last_key.sort_key + b"\0"),
    }


def check_limit(limit: int | None) -> None:
    if limit is not None and limit < 1:
        raise ValueError(f"limit={limit} is not positive")


def scan_records(send_read: ReadSender, prefix: Key, limit: int | None) -> list[Record]:
    check_limit(limit)
    records: list[Record] = []
    request: Json | None = encode_range(prefix)
    while request is not None and len(records) != limit:
        page_size = MAX_PAGE_SIZE if limit is None else min(MAX_PAGE_SIZE, limit - len(records))
        page = send_read("scan", {**request, "limit": page_size})
        records += map(decode_record, page["records"])
        request = page.get("next")
    return records


class TableScan(Iterator[Record]):
    """The records of a table at one snapshot, in no order. Each page has its own timeout."""

    def __init__(self, fetch_page: Callable[[Json], Json], table: str) -> None:
        self._fetch_page = fetch_page
        self._next_request: Json | None = {"table": table}
        self._records: Iterator[Record] = iter(())
        self._position: int | None = None

    @property
    def position(self) -> int:
        """The position of the snapshot. A feed that acknowledges it continues with the later changes."""
        return self._read_page() if self._position is None else self._position

    def __next__(self) -> Record:
        while (record := next(self._records, None)) is None:
            if self._next_request is None:
                raise StopIteration
            self._read_page()
        return record

    def close(self) -> None:
        """Ends the iteration, as for a generator. A scan holds nothing in the cluster."""
        self._next_request, self._records = None, iter(())

    def _read_page(self) -> int:
        if self._next_request is None:
            raise ValueError("the scan was closed before its first page")
        page = self._fetch_page(self._next_request)
        self._records = map(decode_record, page["records"])
        self._next_request = page.get("next")
        self._position = int(page["position"])
        return self._position

# python-read-only-function-refused, and python-read-only-scan-refused

**Found by** an independent tester (a model) of the clients. Both are also in 0.2.0.

**How it showed.** A function without writes that read 21,000 keys failed with `invalid_request`. With `read-only` access, one `scan` of 1,000 records failed with `permission_denied`.

**Cause.** Reads from several snapshots are validated by a commit whose last condition fails. That has the limits and the access level of a commit.
Long keys reach the size limits before 20,000.

## The limits: fixed

Conditions that one request cannot hold are compared in pages of 500. Each must hold from its read until its page, so all hold at the first page, which also carries the idempotency key.
A record's version has that property. An absent key is compared as a range with `unchangedSince`. Smaller validations send the same request as before.

**What failed.**

- Version 0 for absent keys: a record that moves between two pages is seen in neither.
- A separate first request for the idempotency key: it ends the turn, so beside a writer the later pages lost until the timeout (2 of 2 calls). Keys on which the call has lost now come first, and it reserves that page.

**Cost.** One request per 500 keys. Like a scan, such an attempt conflicts once its absent keys' snapshot is discarded. A function that writes after too many reads is validated before it gets `invalid_request`.
With over 500 contended keys and ranges, it can time out.

**Tests.** `test_validates_more_reads_than_commit_allows`, `test_validates_larger_reads_than_request_allows`, `test_detects_record_that_is_absent_only_while_its_page_is_validated`
and `test_validates_hot_key_after_more_reads_than_commit_allows`.

## The access level: open

The pages need one snapshot, and the HTTP API has no read at a given one. That new field was not attempted. These were rejected:

- Scanning twice and comparing misses a record that exists only between the two reads of its page, and turns a refusal into a wrong answer.
- Skipping the validation if all pages have one position works only while nobody commits.
- A validation with `read-only` access is a new path too, and loses to writers, because that access cannot reserve.

`test_scans_several_pages_with_read_only_access` is expected to fail.

**Ended by** the rewrite of the Python client on snapshots over HTTP, with retries that the gateway drives. See [the decision](../../decisions/http-snapshots.md).

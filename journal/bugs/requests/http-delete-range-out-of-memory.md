# Concurrent range deletions exhausted a gateway's heap

**Reports.** http-delete-range-out-of-memory. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** 600 requests to `/v1/delete-range` with `"limit": 20000` and long keys ended a gateway with a 2 GiB heap with
`OutOfMemoryError`.

**Cause.** Each deletion collects its keys in the gateway's heap before it commits. The budget counted only the bodies, of 500
bytes each.

**Fix.** `DeletionBudget` reserves the largest size that a deletion's keys can have before it starts, from 1/16 of the heap, and
refuses it with 503 otherwise. A deletion of idempotency keys by prefix reserves one page.

**Cost.** With a 2 GiB heap, about 100 deletions with the default limit run at a time, and 5 with the maximum. Further ones get
503 `overloaded`, even if their ranges are small.

**Tests.** `CommitHandlerTest.refusesDeletionsWhoseKeysExceedTheBudgetUntilOneEnds`.

**Alternatives.** Charging page by page is exact, but deletions that take turns would all be refused halfway.

# client-limited-deletion-repeat, client-limited-deletion-skips-ahead

**Found by** an independent tester (a model) of the clients.

**Symptom.** `client.deleteRange` of the first 5,000 of 10,000 records failed after one page. The repeat that the manual asks for deleted 5,000 more.

**Cause.** A limit counts from the first remaining record, so such a deletion is not idempotent, but it could end partially.

**Fix.** A query with a limit is deleted in one transaction. It never throws `PartialDeletionException`, and `resolveOutcome` decides an unknown outcome.
Refusing every limit would have broken programs that work. Putting the remaining range into the exception would have left the documented repeat wrong.

My first fix caused the second bug, which another independent tester (a model) found. After a conflict it left the rewritten records, as a deletion in pages does, and
deleted as many others behind them. A limited deletion now is exactly `tx.deleteRange` with retries.

**Over HTTP,** each copy of `/v1/delete-range` deleted `limit` further records, and a lost response left nothing to resolve. The request now takes an `idempotencyKey`, whose stored result
gives every copy the first response. A request without one has no identity, like a commit without a key or an id: its copy equals a second call, which must delete further records.
Selecting the records at `throughPosition` would need no key, but fails once that snapshot is discarded, as after the outage that lost the response.

**Cost.** A limited deletion that finds over 20,000 records, or 8 MiB of keys, throws `IllegalArgumentException` and deletes nothing.

**Tests.** In `DeletionTest`, `deletesLimitedQueryInOneTransaction` and `deletesNothingBeyondLimitAfterConflict`; `HttpApiTest.deletesNoFurtherRecordsInRepeatOfLimitedDeletion`.

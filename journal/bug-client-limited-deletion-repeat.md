# client-limited-deletion-repeat

**Found by** an independent tester (a model) of the clients.

**Symptom.** `client.deleteRange` of the first 5,000 of 10,000 records failed after one page. The repeat that the manual asks for deleted 5,000 more.

**Cause.** A limit counts from the first remaining record, so such a deletion is not idempotent, but it could end partially.

**Fix.** A query with a limit is deleted in one transaction. It never throws `PartialDeletionException`, and `resolveOutcome` decides an unknown outcome.
Refusing every limit would have broken programs that work. Putting the remaining range into the exception would have left the documented repeat wrong.

**Cost.** A limited deletion that finds over 20,000 records, or 8 MiB of keys, throws `IllegalArgumentException` and deletes nothing.

**Test.** `DeletionTest.deletesLimitedQueryInOneTransaction`.

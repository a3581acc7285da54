# http-keyed-empty-deletion-not-final

**Found by** an independent tester (a model) of the clients. No release had it.

**Symptom.** A `/v1/delete-range` with an `idempotencyKey` found nothing. A later copy deleted a new record, although the manual gives every copy the first response.

**Cause.** A transaction without writes leaves its key unused.

**Fix.** Such a deletion deletes an absent record of a system table, and so stores its response.

**Cost.** None: the commit replaces that of a fence.

**Test.** `HttpApiTest.deletesNothingInRepeatOfEmptyDeletion`.

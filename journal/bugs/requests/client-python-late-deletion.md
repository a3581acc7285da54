# A timed-out Python deletion later deleted new records

**Reports.** client-python-late-deletion. Found by an independent tester (a model) of the clients.

**Symptom.** `delete_range` and `delete_idempotency_keys` timed out at a paused gateway, and their repeats succeeded elsewhere.
When the gateway resumed, it deleted 500 newer records and a newer key, so a payment applied twice.

**Cause.** The request waited in the socket, and then ran from the start at a new snapshot.

**Fix.** Both deletions take a `throughPosition`, and keep what was committed above it. The Python client fetches it from
`/v1/position` before the first page. A late copy can then delete only what its repeat has deleted too.

The HTTP side of the Java client's deletion bugs: client-late-key-deletion and client-prefix-unpaired-surrogate are fixed in the
library that the gateway calls, and the API already refused the combination of java-prefix-and-range. As in
client-limited-deletion-repeat, each copy of `/v1/delete-range` deletes up to `limit` further records. There the limit is a page
size, so the manual says to bound the range instead. Python has no such limit.

**Cost.** One more request for each deletion. A record that is overwritten during the call remains. An HTTP program that sends no
`throughPosition` stays exposed, because a gateway cannot know how long a request has waited.

**Tests.** `test_keeps_later_writes_from_delayed_deletions` in `python/tests/test_client.py`;
`HttpApiTest.keepsRecordsAboveThroughPositionOnEveryPageOfDeletion` and `namesCauseOfInvalidRequest`.

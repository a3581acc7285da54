# fence-removed-before-lifetime

**Found by** an independent tester (a model) of the fences.

**Symptom.** An id that a 409 had cancelled committed after a refused repeat with a shorter lifetime, or after a deletion of the key that answered `deletedCount=0`.

**Cause.** The [fence](java-payment-repeat-not-held.md) was a record, and the delayed commit expected no record. Once the fence had gone, that held again.
Being a record also made the fence [need capacity](python-keyed-delete-conflict-memory-full.md).

**Fix.** A fence is now a write that stores nothing: it deletes the key's record while that is absent. Replay's conflict table has always counted such a delete.
Readers now keep a tombstone for it, in system tables only, and a conditional commit requires `ABSENT_SINCE` its origin position. When the tombstone is purged, that
snapshot is discarded too, so the condition never holds again. No lifetime or deletion is involved.

| Option | Why not |
|---|---|
| Keep the later expiry time, and skip fences in deletions | Nothing could then free their memory, and a full store would still refuse them. |
| A put that expires at once | Its expiry is a second write, which would cancel the id that the caller fetches after a 409. |
| `UNCHANGED_RANGE` on the key | Every conditional commit with a key would have a range read, and a second condition for the duplicate's record. |
| A second key for fences | One more read in every commit with a key. |

**Cost.** The wire has a new kind of condition. A fixed id with a key fails with `SNAPSHOT_TOO_OLD` once its snapshot is discarded, normally after 60 s. A tombstone takes about
the memory of a key for that time, [within the bound of old versions](fence-tombstones-exceed-memory-limit.md). A fence that an earlier build of format 3 stored still reads as an unused key, and costs a fixed id one 409.

**Tests.** In `RepeatScenarioTest`, the three `keepsIdCancelled...` and the two with a stored fence; `RecordStoreTest.keepsTombstoneOfAbsentSystemRecord...`; `idempotency_model.pml`.
The simulator's `HistoryOracle` now checks in every run that no abandoned call commits after its repeat has ended without a commit.

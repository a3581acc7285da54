# java-delete-range-late-commit, client-late-key-deletion, client-import-late-batch

**Found by** independent testers (models) of the clients.

**Symptom.** A range deletion, a deletion of idempotency keys or an import failed while a commit waited at a paused gateway. Its repeat succeeded, and newer commits followed.
Then the old commit arrived: it deleted 2,048 new records, let 24 payments commit twice, or made 939 sold seats free.

**Cause.** Pages and batches were blind writes, which replay commits at any later time. A repeat is another transaction, and did nothing to invalidate them.

**Fix.** Each page and each batch has its written keys in its read set, so any later write of one aborts it. An import adds them with `addConflictKeys`, which fetches no values.
A deletion leaves the records that were written after its first snapshot, and halves a page after each conflict, so concurrent writes cannot starve it.
A failed import names no transaction id, because up to 16 batches are in flight and the outcome of one says nothing about the others.

| Option | Why not |
|---|---|
| Cancel the open commits before failing | The cluster may be unreachable, and the process may be killed. |
| A marker record that each import rewrites | Concurrent imports would abort each other. |
| Read the whole range of a page | An insert would abort the page, however unrelated. |

**Cost.** 8 bytes per key in the log, and for each batch of an import or a restore one keyless read with a barrier. An import retries a batch whose keys are written meanwhile.

**Tests.** `LateCommitTest` delays a commit of each kind in a proxy. `DeletionTest` checks the read set and the retry.
The simulator missed this because it resolved every unknown outcome at once. Its `Deleter` now delays commits beyond the repeat of their call, and finds the mutant `deletion-page-is-blind`.

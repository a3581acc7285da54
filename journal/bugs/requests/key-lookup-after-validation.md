# A commit claims that its key was absent at an earlier snapshot

**Open.** Seed 251 on a branch with paced reads violated the oracle: "commits although a record that it read has expired".

**Cause.** `TransactionRunner.commitAfterValidation` validates the function's reads at one snapshot, looks the idempotency key up at a later one, and commits at the first with the key as absent.
Another call's record of that key existed at the first snapshot, and expired before the lookup.

**Effect,** by reading: none that a caller can see. The key is absent at the commit's position, and the other reads are validated up to there, so a complete retry would commit the same writes.
But any change of the simulator's schedule can meet this violation again.

**Likely fix.** Look the key up at exactly the validated snapshot, and add it to the attempt's `validUntil`.

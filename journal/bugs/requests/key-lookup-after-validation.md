# A commit claims that its key was absent at an earlier snapshot

**Fixed.** Seed 251 on a branch with paced reads violated the oracle: "commits although a record that it read has expired".

**Cause.** A last attempt that had lost to its own key validated the function's reads at one snapshot, looked the key up at a later one, and committed at the first with the key as absent.
Another call's record of that key existed at the first snapshot, and expired before the lookup. No caller could see an effect.

**Fix.** The lookup comes first, and the commit uses its snapshot. The validation that follows covers it. A read at exactly the validated snapshot would have worked too, but can fail as too old.

**Test.** `RepeatTest.commitsLastAttemptAtSnapshotAtWhichKeyWasAbsent`.

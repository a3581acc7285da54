# second-replica-stops-purging

**Fixed. Found by** a developer (a model), in the metrics of a full-size run of `fa151422` with expiring holds.

**How it showed.** While the first reader of a shard was away, `reader_purge_lag_millis` of the second grew by one second per second, from 25 to 80 s. That reader also fell behind the log and refused 60,000 to 220,000 reads a second.
No answer was wrong. A commit that overwrites an unpurged record needs a further read and a purge of its gateway, so the backlog probably added to that overload.

**Cause.** A later replica took every aborted purge as a sign that an earlier one purges too, and paused for 500 ms. But a purge also aborts if a client rewrites one of its 128 keys, which under load happens all the time.

**Fix.** It pauses only if at least a quarter of the aborted purge's records are gone. Replicas take records in the same order, so another replica's purge removes most of them, and a client only a few.

**Test.** `PurgeScenarioTest.repeatsPurgeOfSecondReplicaWithoutPauseAfterConflictWithClient`. Without the fix, 99 of its 100 holds remain.

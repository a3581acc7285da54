# range-condition-pauses-sweep

**Found by** an independent tester (a model) of the core.

**How it showed.** Only the fourth reader of a shard ran, and commits had empty-range conditions over 600 overdue holds. Holds of another table expired up to 6.1 s late instead of 3.1 s, and 17 of 78 commits timed out.

**Cause.** A record that a read awaits stays in the expiry queue. The sweep took it from there while its first delete was open, and the second delete conflicted with the first. The reader attributed the conflict to an earlier replica, and paused its sweep for 3 s.

**Fix.** A round sends no delete for such a record. It still holds the record, and returns it to the queue if the first delete has failed.

**Cost.** If the first delete fails, the next waits for the end of the later round, unless a read awaits the record again.

**Test.** `AwaitedExpiryScenarioTest`.

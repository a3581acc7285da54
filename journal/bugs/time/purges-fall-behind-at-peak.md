# purges-fall-behind-at-peak

**Found by** a developer (a model), in [the final audit at full size](../../measurements/final-audit-0.5.0.md#the-table). It is **open**, and no fix was tried.

**How it showed.** At 190,000 commits/s with expiring holds, one shard's `reader_purge_lag_millis` grew to 143 s within 216 s, starting before any fault. Its readers used 700 MB more than the others. No answer was wrong.
An earlier run of b96dcbb2 had reached 42 s, in the shard of a slow machine.

**Suspected cause.** `PurgeScheduler` runs one round of at most 1,024 records at a time, and each waits in the queue of the store's thread. With a queue of 40 ms, that is 25,000 records a second. The gateways' refusals also pause the purges.

**Possible fix.** Size a round by the time since the last one. That takes time from the reads of a reader that already refuses some, so it needs a profile and a comparison at full size.

**Test.** None: the cause is unconfirmed, so a simulated one could show another bug.

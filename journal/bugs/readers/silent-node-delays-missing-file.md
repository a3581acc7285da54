# silent-node-delays-missing-file

A delay, without a loss. **Found by** simulator seed 11612 on `b200a79f`.

**How it showed.** With f=2, one replica's disk stayed full and another storage node could not send. No checkpoint completed for 90 s, and the gateway admitted about 7 commits per second.

**Cause.**

1. The full replica had no spare, so replaced checkpoint files were deleted at once. A reader was still loading an evicted partition from two of them.
2. A read of a file asks every storage node, and waits 10 s for the silent one.
3. `RangeReader` repeats a failed read ten times, which is meant to take 1 s. Here it takes about 110 s, until the load fails and can use the new files.
4. The reader's next checkpoint waits for that load. With a full replica, a late checkpoint makes the gateways refuse commits.

**Fix.** `RangeReader` bounds its retries by the elapsed time, so the load fails after one wait of 10 s. [core-checkpoint-with-paused-replica-stops-shard](core-checkpoint-with-paused-replica-stops-shard.md) has since removed that wait for a replaced file.

**Test.** `ColdLoadScenarioTest.noticesDeletedFileAfterOneTimeoutOfSilentNode`.

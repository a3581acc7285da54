# repeat-oracle-joins-two-requests

**Open,** in the simulator's oracle. **Found by** seed 9752 on `b200a79f`.

**How it showed.** "operation=470 of client-1 is a duplicate of position=372:0, whose key was deleted before it began".

**Cause,** from the trace and the client's code. One client made three calls with one key and fingerprint:

1. Call 434, with a lifetime of 32 ms, committed at 372:0 and ended with an unknown outcome.
2. Call 446 began 71 ms after it, while it still ran. That is more than a lifetime, so the client counted a new request. It found the key and returned a duplicate.
3. Call 470 began after the key's expiry. It was the first repeat of call 434, so it resolved that commit and returned its result.

That answer follows the [rules for repeats](../../../docs/client.md#keys-with-a-lifetime), and prevents a second commit. `HistoryOracle` keeps one entry per client, key and fingerprint, and so took the duplicate of call 446 as the answer to call 434.

**Fix.** None was made. A duplicate should clear `unansweredKeys` only if its call belongs to the request with the unknown outcome.

**Test.** None. `scripts/simulate --seed 9752` reproduces it on that commit.

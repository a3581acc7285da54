# repeat-oracle-joins-two-requests

**Found by** seed 9752 on `b200a79f`.

**How it showed.** "operation=470 of client-1 is a duplicate of position=372:0, whose key was deleted before it began".

**Cause,** from the trace and the client's code. One client made three calls with one key and fingerprint:

1. Call 434, with a lifetime of 32 ms, committed at 372:0 and ended with an unknown outcome.
2. Call 446 began 71 ms after it, while it still ran. That is more than a lifetime, so the client counted a new request. It found the key and returned a duplicate.
3. Call 470 began after the key's expiry. It was the first repeat of call 434, so it resolved that commit and returned its result.

We first blamed the oracle. It was right: by the [rules for repeats](../../../docs/client.md#keys-with-a-lifetime), the result of call 446 had freed the key.

**Fix.** In [the client](../requests/clients-free-key-returns-old-duplicate.md). `RepeatOracle` is also stricter than before. It accepts the duplicate of an expired key only for a commit that a call of the same request has made or was told of,
and only after the log has found the limit of that same key passed. A commit and "forgotten" now answer a request too.

**Test.** Those of the client's fix, and `RepeatOracleTest`. The mutant `answered-key-stays-duplicate` survives the mutation check's random seeds, so a scenario catches it.

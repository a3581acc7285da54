# The client's cache misses

**Problem.** The Java client and the generator took 11 us of user time per commit of `onsale`, a quarter of a host's CPU. The goal was 5 us, and it was missed: they take 9 to 10.

**Diagnosis.** The profile looked flat by method, but about 45% of the samples were on the first use of an object after a round trip. By then, 10 ms of other allocations have evicted it.
A reply walked a chain of about ten such objects, one miss after another: the request, its attempt, the call, the session, and three objects of the generator's client.

**Method.** One generator thread with 1,024 clients ran against a stub gateway in another process, which kept the records in a map and answered after 4 to 6 ms. That reproduced the real cost.
The variants ran at the same time on the same busy CPUs, so only the figures of one row compare, and differences below 3% are noise.

| Change | User us per commit, before and after | Result |
|---|---|---|
| Decode a frame's replies first, and load their objects in short loops whose misses overlap (real cluster) | 11.9 to 10.3; 11.9 to 10.6 | Kept |
| That, and: the generator's steps carry their client's fields, seat keys need no table, and the last commit is kept by reference | 12.0 to 9.8; 12.5 to 9.5 | Kept; the three were not measured alone |
| Two passes, one for each level of references | 8.35 to 8.05; 8.9 to 8.4 | Kept |
| No loading of the last commit's values | 8.35 to 8.0; 8.9 to 8.3 | Kept: most commits are not read again |
| Decode values in the receive buffer | 8.35 to 8.1; 8.9 to 8.5 | Kept; 400 bytes less per commit |
| Allocation prefetches with `prefetchw`, `prefetcht0`, none, or a longer distance (real cluster) | Within 3% | Dropped |
| A young generation of 12 to 32 MB (real cluster) | Within 5% | Dropped |

On a quiet machine, `scripts/benchmark throughput baseline` with 4,096 clients, alternating, without the decoding in place:

| Build | Generator's user us per commit | 1,000 commits/s |
|---|---|---|
| dd446511 | 12.1, 11.2, 11.1 | 203, 217, 226 |
| With the changes | 11.2, 9.8, 9.2 | 194, 231, 237 |

That is 12% less, against 26% with the stub, whose frames probably hold more replies. The gain in throughput is within the noise.

**The last commit** was copied into a buffer of each client, to spare the collector. That wrote seven cold cache lines per commit. Now a thread keeps the writes of its last 256 commits by reference,
and a client whose commit is older reads from a reader.

**Why there is no single object per call.** We expected a rewrite to halve the cost. But a transaction's own objects are 570 of the 2,260 bytes that it allocates, and merging them saves about 170.
The rest is values, keys, messages and the futures that the API returns. They are allocated side by side, so merging saves few cache lines either. The rewrite was estimated at 3 to 5%, and not built.

**What is left.** No instruction has more than 2% of the samples. The prefetch loops take 11%, misses in the caller's own objects about 7%, and the clock 2%. A commit still allocates 5.4 KB.
Reaching 5 us probably needs an API without futures and copies of values.

**Wrong guesses.** An earlier attempt touched only the first objects of each reply, gained 3% and concluded that prefetching does not help.
Inlined frames also misled: a search of three keys appeared with 7%, which a histogram of instruction addresses did not confirm.

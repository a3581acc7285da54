# data-beyond-memory-collapses

**Narrowed.** **Found by** an independent tester (a model), in [a run at full size](../../measurements/full-size-0.5.0.md).

**Symptom.** With a reader limit of 1,600 MiB for 2.0 GB of records, commits fell from 125,000/s to a third, all clients were refused, and 171,306 calls timed out.

**Causes and fixes.**

1. **Readers evicted what was in use,** so there were far more lookups than the workload needs. [The order of eviction](../../decisions/eviction-order.md) has the fix and the measurements.
2. **A cold request occupied three shared limits:** the client's window of 1,024 first reads, the session's window of reads, and the gateway's count in flight, from which it detects an overload.
   A reader now sends a `ColdNotice` when it holds a request, and the gateway forwards it. The request then leaves all three, and counts as a completion. Its bytes still count, and its reply becomes a refusal if the client has 8 MiB of unread ones.
   The message is omitted for a peer below version 6, so an earlier client still fills its own window.
3. **Excess cold reads waited a second, moved to the other replica, and were repeated until their timeout.** `ColdBacklog` now refuses an arrival as `OVERLOADED` if the held reads need over 0.5 s at their measured rate.
   If no read is served at all, they still move to the other replica.

A second window per session for cold reads was tried first. A new connection's estimate admits only 8 reads, so the first 0.4 s of a flood still caused refusals of the others.

The two replacements of the sequencer in that run were not traced. No cold request enters that decision, since probes read an absent key, and no epoch changed in the runs after the fix.

**Measured** on real processes with 4 busy CPUs, a limit of 48 MiB for 320 MB, and one client that sent 500 resident transactions and 15,000 cold reads a second. In two runs, 40% of the reads succeeded, the others got `OVERLOADED`, and none timed out.
Of 6,000 resident transactions, 5,960 and 5,989 committed, and the gateway refused nothing for its delay. So the target of 90% is met, and that of no refusal is missed: the loads took the readers just above their limit, which slows puts as soon as any byte is dirty.
An untried fix is to slow puts only once the dirty bytes explain the excess. The simulator evicts without delay, so no test shows this yet. A client of `2b3a38ff` read 12,000 cold records from that cluster without an error.

**Cost.** One more message per cold request on each hop. Cold reads that would have waited for seconds now fail after the client's few retries.

**Tests.** `ColdOverloadScenarioTest`, in which 6,000 cold requests per second share a connection with other transactions, `EvictionOrderScenarioTest`, and `AdmissionControlTest.boundsUnreadRepliesToColdReads`.

**Open.** A write keeps its whole partition in memory until a checkpoint. While those exceed the limit, the shard slows all puts, because a gateway does not know which partitions are resident.
`ColdWriteScenarioTest.commitsPutsBesideColdWrites` is expected to fail. A fix needs eviction below the partition, or a residency check before each put. Neither was tried.
On one host this lasts 10 to 25 s after the bulk load. In one of eight runs the readers then also lagged, and the gateways refused other calls; that lag was not traced.

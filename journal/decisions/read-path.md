# Reads beside the barrier

## Problem

A fresh read waited for the sequencer, and only then went to a reader, which could still have to wait for the barrier's entry. On separate machines each of those is a round trip of
milliseconds. Reads without a barrier left at every loop iteration, each in a packet of its own.

## Running the read beside its barrier

| Option | Result |
|---|---|
| Send both at once, and use the reply if its snapshot includes the watermark | Not built. Under load an entry is released every millisecond, so the reader is almost always one behind, and nearly every read would run twice. |
| The reader checks the entries that were pushed to it but are not yet released | Not built. It costs the sequencer nothing, but every reader would index every write once more, and its proof depends on rule 1 and on gaps in the pushes. |
| The sequencer's filter as the bound | Wrong. It omits the writes of a conflicting resubmission, which can still commit. |
| A table of last writes at the sequencer, filled when it grants | Not built. It would hold about 5 ms of writes that are not released, so most reads of a hot seat would run twice. |
| **The same table, filled at the release** | Kept: `WriteBounds`. A slot holds an offset and no key, so a collision only raises a bound, and nothing is ever evicted. |

The first design validated a transaction's earlier reads before a later one. That is not needed: if no key was written between the reply's snapshot and the watermark, the values are those at the
watermark, and the gateway returns that as the snapshot. The client is unchanged. `barrier_bound_model.pml` checks this, and the simulator's oracle compares every reply with the log at its snapshot.

A record with an expiry time can vanish without a write, and the sequencer does not see stamps. Such a reply is used only if it includes the watermark. So reads of expiring holds gain nothing,
and under load they run twice. That cost was not measured.

In `onsale` with 1,024 clients in a closed loop, 1.5 to 2% of the reads ran twice. I had expected a quarter, because of the hot seats. The CPU time of the gateway, the sequencer and the readers
stayed within the noise of a shared machine, which was 20%.

## Fewer packets

Real runs on that machine could not resolve these changes, so the figures are from the simulator: 12 gateways, 3 shards, round trips of 2 ms, binds every 2 ms, and 60,000 transactions per second that
read one key and write it, three quarters of them with a barrier. One seed and one second each.

| Variant | p50, ms | p99, ms | Packets per second to readers | From gateways |
|---|--:|--:|--:|--:|
| The read after its barrier | 17.2 | 21.6 | 41,900 | 87,800 |
| Beside it | 15.4 | 19.6 | 42,800 | 82,200 |
| And a gateway keeps its reader until that has 16 more calls than another | 15.3 | 19.5 | 42,600 | 81,200 |
| And also reads without a barrier leave once per slot | 15.5 | 19.5 | 30,000 | 65,700 |

Neither of the last two is kept. The choice of a reader was already constant within a batch, so a batch was one packet per shard anyway, and keeping a reader would only delay the reaction to its pause.

The slots queued such reads behind a `Pacer` with the gateway's `BatchSlots`. They save 29% of the readers' packets in the simulator, but on one real host they showed no gain: with both rules, three runs of
`baseline` with 4,096 clients reached 97, 105 and 95 thousand commits/s against 106, 117 and 103, on a host with steal time. That is inconclusive, and they are worth a run on separate machines.

## What went wrong

- **The gateway's probe stopped detecting stalled readers.** A reader that is cut off from the log can answer a read of an unwritten key for 127 entries, or forever in an idle log. Two partition tests found that. The probe now reads after its barrier.
- **The oracle reported an unreleased snapshot** in one seed of 200. A sequencer without subscribers had released it in no message but the barrier's reply. The oracle now learns from those replies too.
- **A test of counters passed with its mutant,** because the counter's key hashed to the shard that was not stopped.

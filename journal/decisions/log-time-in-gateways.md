# Log time in gateways and in the client

## Problem

In 0.3.0 a record expired when a reader's delete committed, so every path had to wait for deletes that were late, and needed a clock to know which were.
Nine wrong answers came from that. On real processes, 58 of 80 purchases committed on holds that had expired 8 s before. Each fix had added an estimate:
three ages in every selector, sampled snapshots, renewed checks of queued commits, and a detector of suspended hosts.

## Decision

Replay aborts a commit once log time reaches the earliest expiry time that it has read. A gateway then only has to keep log time recent.

| Class | Job |
|---|---|
| `BarrierClock` | Runs a barrier every 100 ms, and stamps batches |
| `LogTicker` | Appends an empty batch if a record is due or a read waits |
| `SnapshotResolver` | Repeats a read after a tick if its reply has an overdue record |
| `Purger`, `PinWriter` | Append purges and pins, which clients cannot send |

These have about 650 lines. They replace classes of 1,457 lines, of which a restore keeps 61 to choose its clocks. The reproduction now commits 0 of 80 purchases.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who notices an overdue record? | The gateway, from the reply's bound. With full disks it already holds the reply. | Readers that get the time and refuse: another field in three requests, a new reason, and a second read with full disks. |
| What is a tick? | An empty batch with its own appender, so it skips the queue. | A cancellation record. It needs no new code, but takes a row in the client table and shows as an abort. |
| When does a tick start? | After the periodic round. A read of an overdue record waits up to 100 ms longer. | At once for each read. A client that claims a future time could then append without limit. |
| Which keys need a purge before an overwrite? | The client sets one flag, and the gateway reads the written keys. That costs a read and an append, but only after a read has met an unpurged record. | A list of keys from the client, with which it could purge a live record. |
| Who computes `validUntil`? | The client, for each value. | The reply's bound. Tracked and untracked reads share requests, so a read through the snapshot view would abort commits. |
| When is a claim pinned? | If its last attempt read a record that expires within 2 s. | Only after an abort by expiry. With three attempts, two lost to writes, the last one would have no pin. |
| Which feed pages have a log time? | Those that end at the reader's snapshot. | The highest stamp of the page, which can be obsolete after a reset. |
| Do commit replies return expiry times? | No. The client never reuses its own expiring puts, and a mutant checks that. | Yes. The verdict of a resubmission is the first copy's, whose expiry time the gateway does not know. |

`ExpiryEstimates` stays. It gives a transaction the expiry time of its own put, which the manual promises, and decides no expiry.

A gateway cannot check `validUntil`, because a read set has only hashes. A client that omits it harms its own transaction, as if it omitted the read.

## What failed

- **One source of values was missed.** `deleteRange` scans without tracking and then adds the keys to its reads, so it committed on records that had expired.
  The tests of each known source passed. The simulator's oracle, which ignores the bound that a record claims, found it in about 20 scenarios.
- **`addConflictKeys` broke every restore.** It now reads its keys for their expiry times, and readers refuse reads behind the restore's fence.
  It also needs a running reader of each key's shard, which it did not before.
- **Holding all batches after 1 s without a round** was meant to keep commit times exact. On a saturated link a round takes seconds, so the gateway
  looked stalled: 11 epoch changes in 35 s, against none. Now only records that depend on time wait that soon. For others the local clocks extend the
  commit time for up to 10 s, unless the process has paused. They never extend log time.
- **Extending it by the monotonic clock alone** put a commit time 10 s into the future in 1 of 300 seeds, after a jump between the grant and the write. Now the
  slower of the two local clocks counts, and neither after a jump.
- **A pin that its holder's record did not name lasted its full 2 s.** I had judged that harmless. In the simulator it kept a newer record, on which another
  transaction aborted every 3.5 ms, each time with a new pin, until the table of 256 evicted those of all other holders. The gateway now ends such a pin,
  and delays by 100 ms a commit whose `validUntil` had passed at its snapshot.
  That run, seed 45 of `fdb8ec1d`, ended with a deletion that seemed to leave an idempotency key. The product was right: the 257th pin had evicted the one that kept the expired
  record, and the oracle did not model that limit. With only the limit added to that commit's oracle, the same schedule passes. `PinnedKeyScenarioTest` covers both.
- **A commit went on if the purge before it failed,** so the feed lost an expiry in 8 of 3,000 seeds. It is now refused, and its client sends it again.

## Cost

- A commit that has read an expiring record waits for one more barrier. Other commits and reads take the same steps as before, but replies are
  about 33 bytes longer. No throughput was measured.
- A turn whose caller runs the attempts, as over HTTP, does not know what its reads returned, so it asks for a pin, which is one append.
- With one replica down and one wrong clock, expiry is now late, by that error at most, and commits have no commit time. 0.3.0 was often punctual there, and sometimes early.

## Rules of version 0.5.0

For the second step of a [stamp](../../docs/protocol.md#stamps), whose bounds are `passed` and `upper`:

2. If the two are further apart than the round's duration explains, it waits up to 200 ms for the other replicas to outvote a wrong clock. One that misses this is not awaited until it has answered, and then for 1 s.

# A trial of early reads, the first change and payments on own writes

A tester who had not written them looked for wrong answers in the [retry at the first change](../decisions/first-change.md), and in the
[bound on stamps and the lookup of the key alone](../decisions/cost-of-expiry.md). **None was found.**

## By reading

| Suspicion | Why it is safe |
|---|---|
| The first change precedes the call | Without a barrier in the call, the gateway reads after a new one and ignores the first change. `STALE` calls get at least the client's known position. |
| The first change lies within a restore, or before an eviction or a reader's start | Each raises the horizon as far as it discards snapshots, and the reader uses its newest snapshot if the attempt's is below the horizon. |
| A reset or an import of time ends a record without a stamp | Both bypass the filter, so they count as writes of all keys. So does each entry that a standby copies. |
| The bound omits a stamp | Only batches and ticks have one. A grant or a version 4 gateway makes the bound unknown for 127 offsets, and no key's bound reaches further back. An epoch's start counts as a write of all keys. |
| A pin ends between the early read and the barrier | A record that only a pin keeps has an expiry time at or below log time, so its read runs again. |
| A payment's key is present at the reused commit, but absent at the lookup | A delete is a write since the record's snapshot. After an expiry, replay aborts the record at its deadline. |

`KeyReadGroup` can list the reused values in another order than their keys, if the continuation of one read reuses a further key before the next read has its values.
The confirmation compares only versions, and those are the commit's position or 0. So this can cost an attempt, but cannot accept a changed value. It was not reproduced.

## In the simulator

Commit 33b2f70a, with staged appends. Eight workers on six clients held, released, read and paid one to four seats, with lifetimes of 5 to 500 ms. A payment had up to two concurrent repeats.
Random readers got no entries for up to 150 ms at a time. Half the seeds had the random faults, a third the tiny sizes, and a fifth a mix of versions 4 and 5.
Beside the simulator's oracles, a separate check compared the calls of each seat: real-time order, no live record after its absence, one commit per version, and one outcome per key.

| | Count |
|---|--:|
| Seeds, and violations | 229, and 0 |
| Calls | 336,740 |
| Conflicts that returned superseded values | 3,412 |
| Reads of an idempotency key alone, also by repeats that read nothing else | 14,199 |
| Commits with a key, and duplicates | 10,105, and 10,005 |
| Fault events | 5,038 |
| Pins, resets of log time, and evictions | 311, 44, and 1,642 |

Four planted bugs were the controls:

| Planted bug | Seeds that found it |
|---|---|
| The gateway ignores the bound on stamps | 12 of 14 |
| A retry uses the first change without a barrier | 5 of 18 |
| A payment on own writes omits its key from the reads | 8 of 12 |
| A payment on own writes ignores their expiry times | 3 of 9 |

**The first workload missed the second and third,** in 7 and 6 seeds. Its holds lasted too long for a release to precede the next call, and every repeat wrote the seat, whose conflict hid the missing key.
The counts above are from the corrected workload, with short holds and with repeats that write only a receipt.

## On real processes

One run of 60 s on a4f242fe, with Java, HTTP, Python and TypeScript clients, 60% hot keys and an idempotency key in half the Java calls: 8,201 calls, 11 faults, no violation.
The machine was overloaded and committed about 30 times per second, so this run shows little about races.

## Two changed tests

- `FirstChangeScenarioTest` now starts with a write and a read. It is as strict: if the time before the first conflict counts as starvation again, it fails on both seeds.
- `purgesBacklogWithoutWaitingForEachCommit` has its original limit of 500 ms, and fails with 4.3 s if purges run one round at a time. But it had lost its original case with grants, which `bind_interval_micros = 0` still selects.
  That case passes on seeds 1 to 5, so seed 1 is back. By its author's count, one seed in 20 takes 596 ms with grants.

## Not examined

- Restores, a standby's promotion, the deletion of a key and a reset that ends records early: only by reading.
- Clients of version 4, `STALE` calls, counters and scans in the simulator's workload, and a tolerance other than 1.
- Whether a first change ever fell on an evicted partition. Evictions ran, but that case was not counted.

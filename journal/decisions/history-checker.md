# Checking the promises from outside

## Problem

The models check the design, and the simulator checks the roles on a simulated network and disk. Neither runs the
transport, the file system, the launcher or the client's threads, and both know the internal state. Somebody who
distrusts the implementation needs a check that uses only what clients see, and that still works if the positions in
the replies are wrong.

## The workload

The alternatives were rejected by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Registers and a search for a serial order | NP-complete in general, because an overwrite hides the order of writes |
| An invariant, such as a constant sum | misses stale reads and a lost commit that preserves the invariant |
| Replay by reported positions alone | linear and precise, but it trusts the system under test for the order |
| List append, checked by replay and by a cycle search | each read reveals the write order of its key, as in Elle, so both checks are near-linear |

What plain list append does not cover, and what was added for it:

- An append reads its list first, so a second copy of it conflicts with the first and has no effect even without the
  client table. Counter additions read nothing, so a second copy changes the sum. Each also creates a list, which tells
  the final scan whether it committed.
- Every attempt has its own id, retried ones too. An aborted attempt must still have read one snapshot that includes the
  client's commits. It reports no position, so replay uses the lowest one that is permitted and covers the versions
  that it read: if any snapshot explains the reads, that one does.
- Lists are retired at 12 elements. That bounds the history, and keeps absent keys in scanned ranges frequent.
- The client retries through most faults, so faults alone give few unknown outcomes. 2% of the calls have a timeout
  below 5 ms; 6 s without any fault then gave 18 unknown outcomes among 32,870 attempts.
- Real-time order is quadratic as a set of pairs. One extra vertex per completion, in a chain, makes it linear.

Thread CPU time of the check on a synthetic valid history (three reads and one append per transaction, about 30
overlapping calls, 4 GiB heap), one run each on an overloaded machine:

| Transactions | 250,000 | 1,000,000 | 4,000,000 |
|---|---|---|---|
| Seconds | 2.1 | 5.3 | 18.6 |

The history stays in memory until the end, so the heap bounds the length of a run.

## Does it detect anything?

Unit tests give each anomaly a hand-written history. That shows nothing about the workload, so three defects were
planted in the product, one at a time, and each ran for 20 s under `--faults reset,pause,isolate,delay` with seed 1:

| Planted defect | Commits | Reported |
|---|---|---|
| Replay ignores the client table, except for cancellations | 6,115 | 1,148 `INCONSISTENT_SNAPSHOT`, 840 `WRONG_COUNTER`, 268 `NON_SERIALIZABLE_COMMIT`, 41 `ABORTED_READ`, 3 `CHANGED_OUTCOME` |
| The conflict table ignores range reads | 4,628 | 254 `NON_SERIALIZABLE_COMMIT`, a `DEPENDENCY_CYCLE` |
| The client does not validate a transaction that wrote nothing | 6,924 | 2 `REAL_TIME_INVERSION`, 1 `INCONSISTENT_SNAPSHOT`, a `DEPENDENCY_CYCLE` |

The last one shows the limit: a stale read needs a lagging reader at the right moment, and a shorter run could have
missed it. The cycle search reports at most one cycle, so its count says nothing about frequency.

## Comparing the log

Clients cannot see two replicas disagree about an entry that every reader fetched from the same one, so `log verify`
reads all copies. The first design kept one verdict byte per record in a ring on each reader. It was dropped before it
was written, because the change feed keeps the records that did not commit, which is the same information. Transaction
ids are read from storage on demand, so inspection adds nothing to the commit path.

The first version compared the readers' no-ops with the layout's. That comparison can hardly fail, because a reader
answers from its current layout, not from what it once applied: a seal that turned a released entry into a no-op would
have passed. This was noticed while looking for a defect to plant. The verifier now also requires that a reader's
verdict digest does not change at a no-op.

## Injecting faults

Packet filters need root, and a hook in the transport would put test code into the server. A TCP proxy per ordered
pair of endpoints needs neither, and each node gets a cluster file with its own proxies' addresses. It differs from a
network in two ways: a connection to a dead node is accepted and then closed instead of refused, and a one-way block
leaves TCP's acknowledgements flowing, so the other direction keeps working indefinitely.

A node that violates an invariant restarts itself and a diverged reader reloads, so such a bug could leave a valid
history. The run therefore also searches the nodes' logs for those events.

## Results

18 runs of 20 to 80 s with f=1 and f=2, 1 to 3 stripes, 1 to 3 shards and 0 to 2 spares had 121 rounds and 249,241
acknowledged commits. They found no anomaly, no difference between replicas, no missed recovery and no violated
invariant. That is a small sample, at 60 to 1,000 commits/s: the runs shared 18 cores with other work, at load averages
of 25 to 110. Their timings say little about the product. Outside full restarts, the longest commit gap was 2.9 s, when
the sequencer was killed in the first round of a new cluster with f=2, and the new epoch took 1.9 s to decide.

## Chaos at a high rate

Raising the recorded workload to 512 clients and a limit of 40,000/s gave 1,500 commits/s and twice as many aborts, because
of its hot partitions. So `--onsale-rate` adds an unrecorded load with its own audit. Two runs on a shared, busy machine
passed: four rounds at 17,900 commits/s, and three at 68,200 with a longest gap of 438 ms. Neither had a timeout or an
unknown outcome in `onsale`. Rounds are few at such rates: the comparison of the log before a checkpoint took about 17 s,
and the repair of a replacement replica through the proxies 25-35 s.

## A slow `log verify`

An [audit](../measurements/independent-audit.md#second-audit-not-checked) could not verify 1.2 GB within 125 s at a round trip of 2 ms. The client had one
request in flight for the whole cluster, so each megabyte of each copy paid a disk read, a round trip and a transfer in sequence. It now reads
two pages from every storage node at once. Three copies of 1.7 GB, through a local proxy that adds 2 ms, on a busy machine, in alternating runs:
38.4, 36.9 and 36.1 s before, and 8.3, 8.5 and 12.6 s after. The old code took 36 s without the proxy too, under a profiler, so the
round trip alone was not the cause. The audit's machines were not measured again, and their link may be the next limit.

More pages were not tried, because a storage node drops replies once 16 MiB are queued, and an entry can have 8 MiB. Digests from the storage
nodes would avoid the transfer, but need a new message, and the check would then rely on the nodes that it checks.

# The final audit of 0.5.0

## The question at full size

Does the main job keep every promise on the release's last code, with expiring holds and idempotent payments, while servers lose power and the network is partitioned?
One host cannot answer that: it runs a quarter of the data at a fraction of the rate, and its nodes share one disk and one clock. The smallest cluster that runs the full job is [that of the earlier runs](full-size-0.5.0.md).

That run passed its checks, but recovered far more slowly than those of the speed work, on other machines. Only the same shape can answer the next two questions:
is that due to the machines, or to the fixes since 88d30aab? And does the plain on-sale still reach 250,000 commits a second?

## The runs at full size

Each had fresh data, TLS, warm servers and 30 s of warm-up. The storage nodes had `log_capacity_mib = 7168`, on disks that lose their unsynced writes in a power loss. **Each row is one run,** and the last three shared their machines, in this order.
The machines are virtual, on shared hosts, and their processors differ by up to a factor of two.

| Run | Build | Offered visits/s | Faults | Commits/s before the first fault | Checks |
|---|---|--:|---|--:|---|
| 1. Expiring holds and idempotent payments, 320 s | 89548d40 | 400,000 | Power losses of a reader, then of the sequencer and a storage node; a node of each role cut off for 15 s; a power loss of all 42 servers | 190,000 | Audit passed, with 8.4 million timeouts and 74,950 unknown outcomes. 513,277 recorded calls, no violation, none unresolved. |
| 2. The same form, 170 s | 88d30aab | 400,000 | Power losses of a reader, and of all servers | 192,000 | Audit passed |
| 3. The same | 89548d40 | 400,000 | The same | 191,000, after 10 s at 157,000 | Audit passed |
| 4. Plain, 120 s | 89548d40 | 450,000 | None; the sequencer moved once by itself | 256,538 | Audit passed. No refusal, no timeout. Cold p50 61 ms, p99 401 ms. |

| | Run 1 | Run 2, before the fixes | Run 3 |
|---|--:|--:|--:|
| Mean steal of a reader, % of a core | 5 | 50 | 31 |
| A returning reader has caught up | 29 s | 47 s | 24 s |
| Refusals after its loss, millions | 11.8 in 90 s, with the next fault | 8.9 in 63 s | 7.2 in 62 s |
| All servers lose power: log to replay, by shard, GB | 4.6, 2.3, 2.3 | 1.5, 1.5, 5.5 | 4.2, 1.5, 1.5 |
| The slowest shard serves | 30 s | 40 s | 29 s |
| First commit | 31 s | 17 s, in the other two shards | 31 s |
| 90% of the rate, median generator | 46 s | Not within the 50 s that remained | 42 s |

So the earlier build recovers no better on the same machines, and the 12 s of the speed work need a checkpoint that is not late. With one run each, and different steal, this cannot show a difference of 10%.
In runs 1 and 3 the late shard held the settings, without which a gateway with TLS serves nothing.

## The table

Of run 1. The limits are those of [the earlier table](full-size-0.5.0.md#the-table), counted on other machines of this shape.

| Phase | Limit, and how it was counted | Half | 90% | Last | Why the last were last |
|---|---|--:|--:|--:|---|
| Load, first pass, by generator | 12 s: 1.5 GB per storage node at 130 MB/s | 22 s | 25 | 26 | Not traced |
| Connect, by generator | 1.4 s: 2,500 handshakes on two threads | 2.6 s | 5.0 | 5.7 | Not traced |
| One cold transaction, faults included | p50 23 ms, p99 242 ms: the probe's best | 309 ms | | p99 refused | Before the faults, the p99 of a typical second was 250 to 490 ms. |
| Restart: tables, by reader | 3 s: a JVM with its cache, and 1 s | 5.7 s | 5.9 | 5.9 | |
| Restart: replay, by reader | 4 s with a current checkpoint | 21.6 s | 41.9 | 41.9 | More work: 4.6 GB, and then what was committed meanwhile |
| Restart: records, by reader | 12 s: 1.5 GB at 220 MB/s, after the tables | 24.8 s | 32.1 | 32.1 | More work: 17M records against 13M |
| Restart: 90% of the rate, by generator | The same | 46 s | 52 | 78 | That shard, and then the backlog |

| % of one core | Computing | Sending | On disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Before the faults: gateway (3 cores) | 62 | 145 | 0 | 27 | 66 |
| Reader (4) | 143 | 126 | 0 | 4 | 117 |
| Storage (2) | 21 | 84 | 13 | 13 | 64 |
| Sequencer (4) | 62 | 136 | 0 | 5 | 187 |
| First 30 s of the restart: gateway (3) | 84 | 128 | 0 | 33 | 53 |
| Reader (4) | 183 | 93 | 0 | 4 | 118 |
| Storage (2) | 53 | 57 | 7 | 12 | 70 |

**What stands in the way.** In run 1, the first shard's purges fell behind from the first second, by 0.5 to 0.8 s per second, to 143 s. Its readers kept 4M expired records, refused reads, and wrote checkpoints at a third of their rate. The other shards kept up.
A round of purges takes at most 1,024 records and waits for the store's thread, so a saturated reader probably purges too little; that was not profiled. Expired records are absent all the same, so this costs memory and delays the feed's events.

## On one host

All of these ran on the code of 89548d40.

| Check | Result |
|---|---|
| `.ci/run` in a clean clone | 5,170 tests, the full tier of models, and 469 mutants passed |
| `scripts/simulate --count 30000` | All passed |
| `scripts/partition-check` | All 180,146 sets passed, with a longest gap of 1,638 ms |
| The reproductions of all reports | 277 passed. Four show open bugs: `storage-other-writer-drains-capacity`, `inode-exhaustion-under-load-stops-reads`, `read-set-conflicts-within-entry` and `standby-buffered-stop-allows-two-primaries`. |
| Data and backups of 41afe73, e921f39f, fc0512e1, d4ebb52b and 2b3a38ff, and of two 2b3a38ff clusters that were never finalized | All opened whole |
| `scripts/upgrade-check` from 2b3a38ff, with its rollback | Passed at 1,282 commits/s, with no failed call and a longest gap of 123 ms |
| `bin/sealstore demo`, in a fresh clone and from the archive | Both audits passed |
| `checks/history` with `rate=1 seed=1141 seconds=150` on 32 idle CPUs, with a command of an independent tester (a model) | 15.5M commits, at up to 170,000/s, and 27 faults without a violation. 54 of 1.9M blind puts showed the open `feed-omits-expiry-delete`. |

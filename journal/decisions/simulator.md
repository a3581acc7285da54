# The simulator

The models check the rules, and the process tests check a few faults on real machines. Neither runs the Java roles
through thousands of overlapping faults. [docs/simulation.md](../../docs/simulation.md) describes the result. All times
here are from a shared machine whose load average was between 12 and 150. A seed belongs to the commit that ran it.

## Decisions

These were reasoned, not compared by measurement.

- **Connections, not datagrams.** Failure detection acts on disconnects and failed reconnects, and a gateway recognizes
  duplicates per connection. So packets stall in order behind a partition, a killed process sends a close, and a host
  without power sends nothing. Loss, duplication and reordering of single messages are added on top.
- **The true log comes from the wire.** Reading the disks would miss a release that a seal later contradicts, and
  everything that was trimmed. The oracle takes every `Write`, `Release` and layout as a claim about an offset.
- **Replay proposes, a model justifies.** A model that predicts every verdict must copy the eviction rules, and would
  copy their bugs. This one evicts nothing and asks only whether the verdict is allowed. The price is that a needless
  `SNAPSHOT_TOO_OLD` passes.
- **Damage is charged until the end of a run.** A flipped bit can stay unnoticed for any time, so no report of a node
  shows that it is repaired. All stripes share one budget, because nodes move between them.

## What was too weak at first

The first version passed 1,500 seeds at once, and 10,000 more found one bug in the product. The coverage table and the
mutants showed why.

| Weakness | Evidence | Change |
|---|---|---|
| A disk task was atomic unless one fault kind interrupted it | Torn files in 6 of 100 seeds | Every kill runs a random prefix of each queued task: 423 of 3,000 seeds. Found bug 3 |
| Liveness was checked only after every fault had ended | Reasoned | Lasting faults. Found bug 2 within 63 seeds |
| Checkpoints were rare | No restore was overtaken by a trim in 100 seeds | Smaller intervals, longer runs, faults at `Anchor`: 41 of 3,000 seeds |
| A random split rarely leaves a deposed sequencer able to serve | The barrier mutant below survived a run of 330 s | `SEQUENCER_SPLIT`: caught by seed 173 |

Eight one-line mutants tested the oracles. Each ran from seed 1 until it failed.

| Mutant | Seed | Reported as |
|---|---|---|
| The log is not fsynced | 1 | Unexpected `DamagedEntryException` |
| A gateway does not mark a resubmission | 1 | Exactly once |
| A sealed replica still acknowledges | 2 | Promise 4 |
| A restored reader serves below its manifest | 7 | Promise 3 |
| One acknowledgement releases an offset | 8 | Promise 5 |
| A proposer ignores the accepted layout | 12 | One layout per epoch |
| A restarted node counts in a recovery quorum | 58 | Promise 4 |
| The read barrier needs no confirmation | 173 | Promise 2, real time |

## Bugs in the product

None gave a wrong answer. Each has a scripted test that fails without its fix.

1. **A replica stayed unrepaired** (seed 6276). After truncation of a log file, the status said "being repaired" for
   good. Each damaged entry cleared the repair queue, but rewound the queueing cursor only to its own offset, so the
   cleared batches below it were never queued again. The cursor now returns to the first missing offset.
2. **A sequencer that could send but not receive was never replaced** (seeds 63, 224 and others, about 1% of all). Its
   heartbeats continued, and without requests it had no outstanding offset for the stall detector. Commits stopped
   while the status showed no problem. Layout servers now probe each named member after its heartbeat, and date its
   silence from the first unanswered probe.
3. **Power losses alone made the cluster refuse for good** (seed 1293). A crash while a log file was created left it
   empty. The next start listed it in the state file, and crashed before it wrote the file's index. The start after
   that took the file as truncated and dropped the start record. Two replicas with that history exceed f=1, although
   no disk had lost anything. Start-up now deletes a file that is shorter than its header instead of listing it.
4. **A reader ended its incarnation** (about one seed in 500). It had restored from an anchor before it knew any layout,
   and sent `Trim` to the sequencer of the empty layout, whose node id is empty. It now sends it only to storage until it
   knows a layout (d3f7792). The first attempt at a test never reached the path: a reader that loads a checkpoint must
   replay up to the manifest before it trims, which needs a layout. The anchor must hold only other shards' checkpoints.
5. **Readers and repairs never obtained entries that a replica kept sending** (seed 36966 of d3f7792). The symptom, no
   serving reader and a stripe "being repaired" for good, suggested a lost entry. The trace showed none. Two replicas had
   acknowledged offset 45 and its successors, one of them lost its files, and the other returned them to the end of the
   run. After a power loss of all nodes, four readers and two repairs asked that node about 450 times a second, and its
   disk served 140. Its queue of 64 reads stayed full, so a reply took 450 ms. The six other nodes answered "absent" at
   once, which kept the fetcher's shared timeout at 25 ms. A fetch remembered only its last 16 requests, about 120 ms,
   so it discarded every useful reply, and its retries kept the queue full. A larger bound would only move the livelock
   to a slower disk, and a timeout per node would not cover a latency above its maximum (both reasoned). A fetch now has
   one request id per node and resends it, so a reply counts however late it is, and the node count bounds the memory.
   With only this change, the seed passes. The retries still waste reads on such a node while a fetch waits.

## Mistakes in the simulator

- Seed 5008: the refusal check asked for the status once, on connections that a power loss had broken. It now polls.
- Seed 2842: a bootstrap under faults began with one stripe of two, and the replica check assumed two in every epoch.
- Seed 102846: a wiped spare stopped counting as lost because the running layout was fully replicated. A pending
  layout then named its old incarnation, a second disk was wiped, and the cluster rightly refused. A loss now counts
  until a later epoch is fully replicated. In that run the one intact layout server did not report the refusal, which
  only the restarted ones evaluate, and its status advised waiting.

### Review of these three changes by another model

- **5008: weaker than before, and replaced.** The failure was false, but the new check passed as soon as one poll in 60 s
  showed any problem, and a cluster that needed over 3 s to heal skipped all healing checks. The check now waits until the
  cluster heals, and then runs those checks, or until the status that the command-line tool would pick asks for the
  original disks. With the share of such runs raised to 99.9%, it found two bugs in 1,500 seeds, and none in the next 1,500
  after the fixes:
  - Seed 177: only a layout server that had run a seal itself knew of a refusal. One whose turn never came advised
    waiting, as did the intact server of seed 102846. A first fix let intact servers query start records too, which
    covered only the latter. Servers now send their refusal with their suspicions, which covers both, and spares.
  - Seed 899: disks were emptied in successive epochs, each before the previous repair had ended, so every seal had its
    start records, yet an entry was gone. The status advised waiting for the repair forever. Replicas now report the first
    offset that they lack, and the status names one that the whole stripe lacks.
- **2842: as strict.** Every entry is still required on all members of exactly one stripe. The old formula asked the wrong
  stripe for entries of an epoch with fewer stripes.
- **102846: sound.** No oracle changed; the injector only stays within f. It does inject less: a run without a later epoch
  keeps the loss charged. The case that it now avoids is two lost disks of one layout, and the status shows the unfinished
  epoch change between the two losses (reasoned from the code, not replayed). The wrong advice was a real bug, fixed above.

### Undetected damage during lasting faults

Seed 34622 of d3f7792 failed on liveness, but the cluster did what it documents. With f=1, two bits flipped in a log file
of node-5 at 3.445 s. The healing checks passed without noticing. At 3.544 s a lasting fault cut node-3 off. At 3.767 s,
before the silence timeout of 260 ms had passed, node-5 found the damage in the running epoch and restarted (rule 3).
Stripe 1 had one unreachable, one restarted and one intact member, which is the availability limit of rule 4, and the
status said so. The simulator had assumed that a healed cluster has no fault left.

Omitting lasting faults after any damage would have checked less than the promise. Instead, the injector tests every 10 s
for exactly that limit, from its own knowledge and not from the status: a group has a disabled member, a member that
restarted with a damaged disk, and at most f others. Only then does it end the lasting faults early, and commits must still
resume within the same 60 s. A member with a full disk can answer a seal, so it does not count as disabled.

### Review of two later changes

The stricter refusal check above, and the `VerdictOracle`'s acceptance of `UNKNOWN` and `SNAPSHOT_TOO_OLD` for positions in
the future, were reviewed by someone other than their authors. Both were found as strict for every position that a correct
client can send.

### An epoch change in the fuzz test

`ClientRequestFuzzTest` once ended in epoch 2. In a trace of that build, the gateways refused everything else as overloaded and reported a stall, so the
sequencer was replaced. That build counted a commit as stalled while it waited for a reader, which a position in the future makes it do. Since f08c6113
only the wait for the log counts, and a directed test now keeps that so. 450 further seeds changed no epoch. Three of them wrote one key twice in a
record, which `ExpiryOracle` had not expected.

With the reservation queue, 1,200 seeds grant 38,193 reservations in 1,143 seeds. 1,411 expire, 30,720 records meet one, and 6,626 transactions are refused.

## Deletions and full readers

Random runs had no deletion outside of a transaction and no full reader. A commit of the workload is recognized by the value of its put, which a
deletion lacks, so `Deleter` keeps one deletion open at a time. The client's page of 2,048 records is a parameter, 2 in the simulator. A memory limit for a whole run would
have broken the check that commits resume, so `FULL_MEMORY` restarts a reader with a limit near its use, and later without it.

They found no bug. Of 300 seeds, 69 refused a transaction for memory, 12 did so in replay, and 12 ended a deletion with `PartialDeletionException`, which no test had reached.
The mutant that deletes at a stale snapshot survived 200 seeds while deletions started at random times. It fails once they also start right after another client's commit.

## Speed

10,000 seeds took 1,244 CPU-seconds, compilation by the JVM included, for 76,754 simulated seconds: 0.12 s per seed. A
profile was flat: the event queue took about 16% and the controllers' periodic planning 14%.

## A second run of 100,000 seeds

After the staged append path, the new entry format and the new checkpoint schedule, seeds 1,000,000 to 1,099,999 ran on
b9f3125, about half of them staged. All passed: 778,000 simulated seconds in 22 minutes on 16 threads. Twelve counters stayed
at 0. Most need a fault that the model excludes (malformed input, a diverged reader, a denied permission) or name a refusal
that no reader sends; the others are the reader's memory limit and the reservation limits.

## Coverage of 100,000 seeds on version 0.1.0

`scripts/simulate --count 100000 --threads 30` on commit `113b8cc` simulated 217 hours in 12 minutes, and all seeds passed.

| Rare path | Counter | Seeds | Events |
|---|---|--:|--:|
| Hole filled | `sequencer_holes` | 88,461 | 2,574,332 |
| No-op decided by a seal | `layout_sealed_no_ops` | 77,997 | 1,828,785 |
| Entry copied during a seal | `layout_copied_entries` | 48,180 | 323,175 |
| Seal during a pending fsync | `storage_backlog_seals` | 38,411 | 184,265 |
| Controller preempted | `layout_preemptions` | 54,385 | 287,587 |
| Another controller's proposal adopted | `layout_adopted_proposals` | 13,164 | 18,020 |
| Node quarantined | `layout_quarantines` | 23,841 | 110,797 |
| Recovery refused (rule 4) | `layout_refusals` | 763 | 4,053 |
| Torn file after power loss | `disk_torn_files` | 12,645 | 18,586 |
| Damaged entry found | `storage_damaged_entries` | 15,296 | 83,466 |
| Log file lost | `storage_lost_files` | 16,618 | 28,593 |
| Read dropped under overload | `storage_dropped_reads` | 1,333 | 5,588 |
| Commit refused for a full disk | `gateway_disk_full_refusals` | 4,516 | 186,264 |
| Commit refused for delay | `gateway_delay_refusals` | 6 | 650 |
| Duplicate record in the log | `replay_duplicates` | 94,207 | 9,386,266 |
| Verdict `SNAPSHOT_TOO_OLD` | `replay_snapshot_too_old` | 42,215 | 1,315,787 |
| Verdict `UNKNOWN` | `replay_unknown` | 31,687 | 2,208,198 |
| Reservation expired | `filter_reservation_expiries` | 11,934 | 33,758 |
| Checkpoint taken over | `checkpoint_takeovers` | 39,944 | 224,296 |
| Restore overtaken by a trim | `restore_restarts` | 722 | 848 |
| Restore without an anchor | `restore_log_scans` | 587 | 1,179 |
| Client throttled | `client_throttled_requests` | 694 | 1,633 |

No seed reached these counters:

| Counters | They need |
|---|---|
| `reader_digest_mismatches`, `reader_divergences` | Readers whose states differ |
| `filter_malformed_inputs`, `storage_malformed_binds`, `storage_malformed_entries`, `reader_refusals_invalid_request` | Malformed input |
| `gateway_memory_full_refusals` | A memory limit, which only `FullMemoryScenarioTest` sets |
| `filter_reservation_overflows` | A queue that is too long for a timeout |
| `reader_refusals_` with `disk_full`, `memory_full`, `permission_denied` or `position_trimmed` | Reasons that only other roles give |

## Coverage of 100,000 seeds on version 0.2.0

Seeds 1 to 100,000 simulated 226 hours in 11.9 CPU hours on `e6154587`, and all passed. Two earlier runs of that day had found the
[overload by large commits](large-commits.md#what-failed).

| Rare path | Counter | Seeds | Events |
|---|---|--:|--:|
| Hole filled | `sequencer_holes` | 85,124 | 2,705,095 |
| No-op decided by a seal | `layout_sealed_no_ops` | 76,811 | 2,073,516 |
| Entry copied during a seal | `layout_copied_entries` | 56,523 | 442,024 |
| Seal during a pending fsync | `storage_backlog_seals` | 44,727 | 252,778 |
| Controller preempted | `layout_preemptions` | 55,742 | 305,925 |
| Another controller's proposal adopted | `layout_adopted_proposals` | 14,342 | 19,808 |
| Node quarantined | `layout_quarantines` | 29,808 | 164,404 |
| Recovery refused (rule 4) | `layout_refusals` | 803 | 4,179 |
| Torn file after power loss | `disk_torn_files` | 47,020 | 375,412 |
| Damaged entry found | `storage_damaged_entries` | 15,567 | 176,247 |
| Log file lost | `storage_lost_files` | 18,407 | 31,254 |
| Read dropped under overload | `storage_dropped_reads` | 2,036 | 11,539 |
| Commit refused for a full disk | `gateway_disk_full_refusals` | 4,790 | 208,999 |
| Commit refused for delay | `gateway_delay_refusals` | 7 | 423 |
| Duplicate record in the log | `replay_duplicates` | 94,020 | 9,836,649 |
| Verdict `SNAPSHOT_TOO_OLD` | `replay_snapshot_too_old` | 41,871 | 1,092,442 |
| Verdict `UNKNOWN` | `replay_unknown` | 46,600 | 5,091,346 |
| Reservation expired | `filter_reservation_expiries` | 44,572 | 121,289 |
| Checkpoint taken over | `checkpoint_takeovers` | 58,730 | 966,788 |
| Restore overtaken by a trim | `restore_restarts` | 1,025 | 1,255 |
| Restore without an anchor | `restore_log_scans` | 572 | 1,074 |
| Client throttled | `client_throttled_requests` | 29,723 | 3,299,275 |
| Commit appended in parts | `gateway_parts` | 20,707 | 24,593,012 |
| Upload discarded by a checkpoint | `gateway_discarded_uploads` | 16,418 | 619,559 |
| Commit refused for memory | `gateway_memory_full_refusals` | 26,503 | 2,446,463 |
| Failed fsync | `disk_failed_syncs` | 24,974 | 65,262 |
| Record expired | `oracle_expiries` | 92,040 | 4,350,870 |

No seed reached the counters of malformed input, of diverged readers, of refusals that readers do not give, or `replay_restoring`, which needs the restore tool.

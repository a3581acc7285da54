# Bounded disks, and checkpoints that do not disturb commits

[rolling-checkpoints.md](rolling-checkpoints.md) replaces the schedule, the reserve and the reuse of chunks that this page derives.

The real-process figures come from a machine of 32 cores that other work kept at a load average of 30 to 50. Each is one
run.

## Three replicas on one file system stopped for good

Reproduced on a tmpfs of 2,400 MiB with `onsale` at scale 0.05: after 14 s all three nodes logged "full" at 401 MB free,
the same 401 MB. The checkpoint needed its size three times, ran into the floor of 32 MiB, and no commit succeeded again.

- **Reserve real blocks** (reasoned). This needs no knowledge of the neighbours, but Java has no `fallocate`, and writing
  gigabytes of zeros is what [storage-fsync.md](storage-fsync.md) had just removed.
- **Infer the share from how fast the free space falls** (reasoned). Recycled files and trims make that signal useless.
- **Chosen:** heartbeats carry an identity of the file system, and the layout servers tell each node how many replicas
  have the same. The identity includes the host name, although that misses containers: machines cloned from a running one
  have the same boot id and device, and dividing by 18 in error would be worse than not dividing.

The reserve was half the stored log, as a guess at the checkpoint's size. Readers now report that size, so a disk is full
at 80% instead of 67%.

The `OVERLOADED` had a separate cause, which a simulator test reproduced: commits that wait for space fill the gateway's
queue, so the *reads* of later transactions were refused before any commit could be told `DISK_FULL`.

## The schedule

Let C be the size of all checkpoints, B the batches between two starts of a shard, and wB the batches during which one is
written. Just before a manifest the log holds (1 + w) B of batches, which is also what a restart replays, and the chunks
written meanwhile. With B = 2C, by arithmetic:

| | Peak of the log | Replay | Checkpoint bytes per batch byte |
|---|--:|--:|---|
| Before: all shards at once, w = 1/2 | 5 C | 3 C | 0 or 1, and at least 16 MiB/s per shard |
| All shards continuously, w = 1 | 6 C | 4 C | 0.5 |
| Chosen: staggered, w = 1/4 | 3.75 C | 2.5 C | 0.5 |

A smaller w would make one reader at a time do all the work. The 57 MB/s per storage node on the 64 machines was mostly
the floor of 16 MiB/s times eight shards, not the missing stagger; the floor is now 1 MiB/s. In the simulator, four shards
write between 0.25 and 0.75 bytes per batch byte in every tenth of a cycle.

Staggering needs no messages. Every reader knows each shard's last start from the manifests, and schedules backwards from
the later shards' deadlines. A grid of `logBytes mod B` was rejected, because B changes and the error grows with the log.

A chunk holds what the last millisecond of the log has earned, from 32 to 256 KiB, so a slow link gets small entries. A
step builds at most two unless the checkpoint is late. At the 4M records/s of [checkpoints.md](checkpoints.md) that is 0.07 ms for a small chunk and
0.6 ms for a full one; the steps were not timed. Readers were never sent chunk bytes: their fragments have tags that only
a restore asks for.

## What went wrong on the way

- **Two writers used the reserve twice.** In the simulator a second replica took over on a full disk, the first went on,
  and neither manifest fitted. The writer with fewer chunks now stops.
- **Each shard estimated C as its own size times the shard count.** The shards had different intervals and collided once
  per cycle, at 0.9 bytes per batch byte. One large partition would also have made disks "full" too early. The layout
  servers now add up the sizes.
- **After a bulk load all shards were due at once.** Starting some earlier would checkpoint during the load, so the first
  round is late instead, where the disks allow.
- **Halving the cycle when 12% of the capacity was left.** At 40M records (C = 5.3 GB, three shards, three replicas on
  75 GB, 180,000 commits/s) this made all shards due together. Simultaneous checkpoints peak at 2 C of chunks instead of
  1.33 C, which triggered it again, and a replica refused 369 entries. Now a shard starts when it and its successors would
  not fit otherwise, and its pace follows the headroom.
- **That rule first read a stale headroom.** During the trim's delay it started a checkpoint after every window. It now
  waits for the trim, and disks that limit the interval are trimmed without delay.
- **Then it started the newer shards before the oldest**, because they have more chunks ahead of them. A shard now also
  starts if any later one must.
- **The bounds on a step starved the writer.** The next run at 40M records was offered far more than the machine could
  commit (195,000 commits/s). The checkpoints started in time, but each got 25 to 35 MB/s where it needed about 70, and the
  disks were full twice in 200 s, for a few seconds each. The cluster recovered and the audit passed. The inferred cause is
  two chunks per step and 64 pending ones, on a reader with long steps and a lag; the two were not told apart. A late
  checkpoint may now write 16 per step, and 512 may be pending. The next section has the run at 40M records.

With all of these, three replicas on a tmpfs of 7,000 MiB took 93,000 commits/s for 110 s (scale 0.05, two shards). They
used at most 4,345 MiB, and no disk was ever full.

## Bursts that sustained themselves

On virtual machines with 40M records, three shards and three stripes of 7.8 GiB, all three shards twice wrote 90 to 115 MB/s
each for 7 to 10 s. Commits then took 100 ms instead of 19. No disk was full.

That is nine times the planned pace, and it had three causes:

- The rule "a shard also starts if any later one must" started all shards together.
- Each writer compared its own remainder with the headroom and tripled its pace. The formula had a pole at the 10% margin,
  not at the refusal, so it reached its maximum with a tenth of the capacity unused.
- Simultaneous checkpoints free nothing until the last one ends, in the next cycle too. One burst thus caused the next.

`CheckpointPaceScenarioTest` reproduces it with as many stripes as shards. It samples the checkpoint bytes per batch byte
each time the log has grown by C / 10. "Steps" doubles and halves the pause between commits every 1.5 C.

| Mean / peak | Space per copy | Before | Forecast alone | Forecast and order |
|---|--:|--:|--:|--:|
| 3 shards, steady | 4.2 C | 3.82 / 6.89 | 1.86 / 4.38 | 1.61 / 2.13 |
| 3 shards, steady | 4.6 C | 2.94 / 6.64 | | 1.14 / 1.56 |
| 3 shards, steps | 4.6 C | 2.60 / 6.67 | 1.44 / 3.23 | 1.18 / 1.69 |
| 3 shards, steady | 5.5 C | 0.79 / 1.69 | | 0.72 / 0.89 |
| 3 shards, steps | 5.5 C | 0.76 / 1.64 | 0.90 / 2.11 | 0.72 / 0.95 |
| 6 shards, steady | 4.6 C | 3.70 / 8.36 | 1.42 / 3.35 | 1.11 / 1.44 |
| 6 shards, steps | 5.5 C | 0.76 / 2.26 | | 0.81 / 1.26 |
| 6 shards, steps | 8 C | 0.53 / 1.50 | 0.53 / 1.26 | 0.50 / 0.90 |

No run refused a commit, which is why the earlier tests had missed it. The test keeps five of the rows, with bounds set from
these results.

- **Forecast.** `SpaceForecast` finds the lowest constant pace at which each of the next checkpoints ends in time, given what
  the earlier ones free. The margin is added to the work instead of subtracted from the space, which moves the pole to the
  refusal. The "forecast alone" column also lacks the bound on unreleased chunks below.
- **Order.** Only the shards with the oldest checkpoints write. The manifests give that order, so it needs no messages. One
  writer for any shard count was rejected by arithmetic: it sends three copies, which at 80 MB/s exceeds a link of 220 MB/s.
  Six shards now have w = 1/3, because w = 1/4 alternated between one writer and two.
- **Unreleased chunks** are bounded at 16 unless a refusal is near, so a disk that slows down delays the checkpoint. A unit
  test checks the bound; its effect on latency was not measured by itself.
- **The schedule corrects the size estimate** by the shard's last checkpoint. The first guess was that the estimate, about
  6 GB, was far too high and the main cause. The checkpoints have 5.3 GB, and the simulator showed the bursts with records
  that share no prefix. The correction lengthened the interval below from 6.6 to 6.9 GB.

One run at 40M records, with three shards and three replicas on 77 GB, was offered more than it could commit for 240 s. It
took 196,000 commits/s, refused no entry, and passed the audit. One shard wrote at a time, at a mean of 60 MB/s and between
27 and 97 MB/s in samples of 3 s. The log peaked at about 18 GB of a capacity of 20.5 GB.

## Repair and restore

Repair had 4 MiB in flight, was allowed 100 MB/s, and stopped only at 8 MiB of unsynced data, which is 115 ms of a
70 MB/s disk. A lower fixed rate would be wrong on one kind of hardware or the other. The queue is bounded instead: a reply
holds 10 ms of the source's appends (128 KiB to 1 MiB), and repair has two in flight and waits for their fsync.

To measure it, 16 nodes and the load generator shared *one* link of 100 MB/s (`tc tbf` on the loopback of a network
namespace, data on tmpfs), which is far harsher than a link each. Four shards, scale 0.05, 5,000 visits/s for 100 s; a
replica was emptied after 8 s and a reader restarted after 85 s. The builds differ by other changes too.

| Cold p99 of the worst second, ms | Undisturbed (typical) | Repair | Checkpoints | Reader restart | Refusals/s |
|---|--:|--:|--:|--:|--:|
| Before | 4 | 182 | 450 to 1,900 for 36 s | 191, by restore | 453 |
| After | 9 | 42 | not separable | 69, by catch-up | 0 |

The second run ended before its first, later round of checkpoints was complete, so it shows no more about them than
that no other second exceeded 60 ms.

At 10,000 visits/s on disks of 4.5 C, checkpoints alone saturated that link, and p99 was 250 to 590 ms while they ran
(before the first round was staggered). A tight disk is paid for in bandwidth.

## A writer that fails on a full disk

The reserve holds one checkpoint. If its writer died late, the next did not fit, nothing could be trimmed, and only an
operator could help. This page used to say that no replica can continue the chunks, because it lacks the tables of their
start. That is wrong where it matters: a full log has no new batches, so every replica still has that state.

| Option | Result |
|---|---|
| A reserve of two checkpoints | Reasoned. It survives one failure, not two, and takes a sixth of a recommended disk. |
| An earlier start | Reasoned. It makes a full disk rarer, and does not help once it is full. |
| Drop abandoned chunks on the storage nodes | Reasoned. They share files with batches, and repair would copy them back. It needs new formats. |
| A manifest for each part of a shard | Reasoned. A chunk's header must match its manifest, so each part needs its own tables. |
| Adopt the chunks of any checkpoint | Reasoned. They have no index, can be released out of order, and come from a writer that never passed its audit. |
| **Chosen:** build each chunk again, and list a released one that has the same SHA-256 | Nothing is trusted, and no format changes. A mismatch costs only space. |

Equal chunks needed two changes. Their size followed the pace, and is now fixed on a full disk. And a chunk ended after a
number of visits, tombstones included, so it depended on the replica's history; it now fills over several steps.

That covers only a checkpoint that starts after the last batch, but a disk usually becomes full *during* one. So writers
pause until the commits in flight have landed, and one that cannot be resumed starts again while a whole checkpoint fits.
It continues instead if even its failure would leave room. The price is a longer refusal when nothing fails: 0.5 s, and
the time for the discarded chunks. That was not measured at 40M records.

`InterruptedCheckpointScenarioTest` fills the disks four times and interrupts the writer each time: it kills it at 75%,
alone or with the sequencer, pauses it at 50%, or restarts all readers three times. It then restarts the readers and reads
every record. One sweep ran these with 1 to 3 shards and 2.5 to 3.1 C per copy; the test keeps six rows.

| Build | Stuck, of 84 |
|---|--:|
| Before | 74 |
| Only a reserve of 1.2 C instead of 1.125 C | 74 |
| Reuse and a reserve of 1.2 C, but no new start | 44 |
| Reuse and new start, reserve of 1.125 C | 1 |
| All three, with 381 interruptions | 0 |

With 1.125 C, a trace of an earlier build showed the cause: by the time the writer knew of the full disk, the estimated
free space was just below a checkpoint, so it continued, and was killed. That choice stays conservative, because a new
start that does not fit would stop a cluster in which nothing has failed. 1.2 C is the fifth that a disk of the
recommended 6 C reserves anyway.

The mutant `11-resume-after-batch` resumes a start that a batch has followed, and fails at seed 28. Chunks were reused in 19
of 300 random seeds; none of those reached the new start, which only the scenario covers. 1,500 further seeds passed.

With real processes (`onsale` at scale 0.03, three replicas on a tmpfs of 2,200 MiB, four cores of a shared machine, one
run), the writer was killed after 159 of 224 MB, with 170 MB free per replica. The other replica took its turn after 4 s,
reused 647 chunks and appended 59 MB. The longest gap between commits was 9.1 s, and the audit passed. Just before, commits
in flight had arrived after 0.63 s without a batch, so 0.5 s does not always cover them; the writer started a second time.
A run on 2,100 MiB without a fault stayed full once a complete checkpoint had grown to 258 MB. By arithmetic the data no
longer fitted: 412 MB were free, and leaving the full state takes 101 MB plus 1.2 times an estimate that exceeds the checkpoint.

## A power loss on full disks

The [third audit](../measurements/independent-audit.md#third-findings) needed an operator after a power loss of all servers during a
checkpoint on full disks. One batch after the chunks prevents their reuse, and it can reach the log in two ways.

- **The reserve is not durable.** A restarted replica reserves only a fifth of its space. The checkpoint size comes from the
  readers, through the layout servers, and a reader reports it only after its restore. In the audit's second case the new
  epoch began 5.5 s before a replica found its 321 MB free to be below the required 483 MB.
- **A resubmission is admitted on full disks**, and may use the reserve, because only the log can decide its outcome. A
  client resubmits each commit that was unanswered when its gateway failed, even one that the gateway would have refused.

A variant of `InterruptedCheckpointScenarioTest`, which is not committed, separates them. It injects the fault at 75% of a
shard's checkpoint, with one blind write or none, and waits 30 s. Each cell is one deterministic run.

| Fault | Commit | 1 shard, 2.7 C | 1 shard, 2.9 C | 2 shards, 2.8 C |
|---|---|---|---|---|
| Power loss of all nodes | None | Recovers | Recovers | Recovers |
| The same | New, before the replicas know the reserve | Stays full | Stays full | Recovers |
| Writer and gateways killed | None | Recovers | Recovers | Recovers |
| The same | Resubmitted, while a replica reports full | Stays full | Stays full | Recovers |

The first guess was that knowing the reserve at once would suffice. The last row refutes it, and a power loss under load
usually leaves commits to resubmit. These options are reasoned, and none is built:

| Option | Objection |
|---|---|
| Store the reserve on each replica | It changes the disk format, and does not stop resubmissions. |
| Report the manifests' size before the restore | A reader needs the new epoch to find them, so waiting commits can be first. It does not stop resubmissions. |
| Count as full until the size is known | Each restart would answer `DISK_FULL` and move replicas to spares. It does not stop resubmissions. |
| Gateways start no batch while the disks are full or their state is unknown | It covers both. But outcomes stay unknown while the disks are full, and no message tells a gateway that they have space. |
| Resume a checkpoint that batches followed | It covers both. But it needs the tables of the start, and chunk boundaries that a changed record does not move. |

## Limits

- A checkpoint that a batch has followed cannot be resumed. If there is no room to start it again and its writer then
  fails, the cluster needs an operator. In-flight commits of more than the reserve's margin can cause that, as can a batch
  that arrives late in a checkpoint on a full disk, for example after the layout servers were silent.
- Two writers that meet duplicate their unreleased chunks, up to four each, so the number of failures is large but finite.
- `sealstore checkpoint` is not paced, and needs C of unused capacity.
- The size estimate ignores shared key prefixes, so the reserve is somewhat too large.
- A restore or catch-up still takes all the bandwidth that it can get; only its replies are smaller.

## Details that the manual omits

C is `sealstore_checkpoint_bytes` divided by the number of stripes.

- Checkpoint files usually take 1 to 2.5 C. The reserve is 64 MiB, plus 0.75 C or a fifth of the space beside the files, whichever is more.
- Storage nodes divide the free space if the cluster file gives them one host and file system.
- The threshold of 75% counts the log and the replaced files. A full replica takes only deletes, checkpoints and commits in flight.
- If refused deletes delay an expiry, `DISK_FULL` lasts for up to 5 s after deletes resume.
- Below 32 MiB of free space checkpoints stop, and below 16 MiB markers. Seals, trims and the copies of a failover use the rest.
- A layout server uses its reserve files before it stops voting.

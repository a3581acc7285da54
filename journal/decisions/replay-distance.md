# The log that a restart replays

## Problem

At full size (40M records, 105 MB/s of log), the base of a restart was 4.6 and 5.0 GB behind in two runs, with an interval of 1.9 GB. Readers replay 170 to 290 MB/s, so a first commit within 14 s needs little more than 1 GB.

A restart replays from the tables of the last complete generation. So the distance is an interval plus the duration of the next checkpoint, which was paced to take 0.95 intervals. Everything beyond that was lateness.

## Why checkpoints were late

| Cause | How it was found | Change |
|---|---|---|
| A replica helped another only after its own share, which it paced to end at the deadline. Each manifest of the slow replica restarted the wait. | Reading. At full size, one reader started a slice every 2 s and its partner two. | A replica adds the other's share to its pace once that is a quarter behind both the schedule and itself. |
| A lagging reader stopped counting as silent with each late reply, so every audit waited a second for it. | Reading | Only a reply to the current round counts. |
| A storage node had two downloads, and a slow writer held both. The healthy reader's files waited 13 s. | A trace of `SlowWriterScenarioTest`: 4.6 to 5.6 intervals with the two changes above, 1.93 with this one | Three downloads, at most two of one writer |
| Two writers that start at one offset build the same file, and its download stayed with the slow one. | The same test: 3.6 intervals, then 2.05 | The download moves to the other writer. |
| The tables are one file of 95 MB, pulled in chunks of 10 ms of the stripe's appends, one at a time. That took 5 s, and 10 s on a reader that was losing a core. No slice started meanwhile. | The readers' counters at full size | Slices are **early**: see below. A writer whose tables were late yields the next ones to its replica. |
| The deadline counted from the new tables, also if those had started late. | The same test: 2.10 intervals, then 1.90 | It counts from the base too. |
| A step of the copy takes 0.3 ms, but its round trip on a busy reader 11 ms. | The same counters | Up to 8 steps in flight while a writer is behind, instead of 4. Not measured by itself. |

## A shorter interval

The interval is now a tenth of a full checkpoint's size, from 0.63 to 1.9 GB. It grows with the data because the limit on layers rewrites an 18th of all records in each interval. A reader with evicted records keeps 1.9 GB, because its rewrites load their slices.

### A delta skips unchanged records

The cursor hashed every record, so three times the checkpoints would have tripled 30% of the store's thread.

| Option | Result |
|---|---|
| A list of written keys | Arithmetic: an append per write on every replica, and a lookup per key, cost as much as reading 7M headers. |
| A highest version per partition | Arithmetic: nearly every section of seats changes in each interval. |
| A digest of the changes since the reader's own last slice | It would verify the fewest records, but a takeover would fall back to the slow scan just when time is short. |
| **Chosen:** each bucket has the digest of its records above each of two marks, which every reader sets when a checkpoint is due. Of an older record, the cursor reads only the version. | Below |

The marks' digests keep the old check exact for everything that the file contains. The file's index now takes its digests from the writes and not from the scan, so a wrong one would make the file unloadable.
Three cheap checks replace the scan for that: an overwrite compares the old record's checksums, a write that finds no record verifies the blocks with its hash, and the buckets' digests must add up to the store's.
The first two miss one damaged record in 65,536, like a read, which matters only in a shard's only reader. An unchanged record is verified by reads and rewrites, and no longer by each checkpoint.

One replica's share at full size (7.2M records, of which 0.56M changed), three rounds in each of two alternating runs, on a busy machine:

| | Scan, ms | Steps | The writes of that interval, ms |
|---|---|--:|---|
| Before | 1,050 to 1,140 | 7,300 | 242 to 421 |
| After | 365 to 484 | 1,290 | 276 to 380 |

About a third of the rest is the skipping, at 23 ns per record, so the scan still grows with the data.

### Early slices

With tables of 5 s and slices of about 4 s, a round cannot fit an interval of 6 s.

| Option | Longest distance, in seconds of log | Other effects |
|---|---|---|
| One after the other, with larger windows | Twice the sum | The tables' writer would send over 160 MB/s, which takes all of its idle CPU. |
| Start the next tables before the slices are complete | Twice the tables, plus the slices | |
| Tables that hold only new generations | The same | The conflict table turns over in 0.6 GB of log, so nothing is saved. |
| **Chosen:** copy and upload the slices beside the tables, and withhold their manifests | Twice the longer one | No format or message changes. |

The catalog needs only that a slice's manifest follows that of its tables, and that it starts no earlier. `checkpoint_model.pml` never ordered the writers of tables and slices, so it covers the restored state.
The belief that it covers the whole change was wrong: it has no generations, full checkpoints or deletion of uploads. `checkpoint_generation_model.pml` was added afterwards, and passes with 1.9M states. Without either condition, a manifest names a file that storage nodes may have deleted.
A reader starts 0.05 intervals after the tables became due, and discards its early slices if the tables that win start later or are full. It holds about three slices' size of files, so deltas as large as their slices gain little.
With tables of 6.5 s and 1.2 s per upload in `SlowWriterScenarioTest`, the distance is 2.0 intervals.

## Measured

`scripts/benchmark throughput small --cpu-count 24` with 20M records, expiring holds and idempotent payments, overloaded, for 40 s. Three alternating runs on a quiet host, before the early slices:

| | Longest distance, million transactions | Checkpoint bytes per transaction | Readers' CPU per commit, us | 1,000 commits/s |
|---|---|---|---|---|
| Before | 6.1, 6.1, 6.0 | 231, 241, 218 | 36.7, 36.3, 35.0 | 153, 151, 166 |
| After | 2.3, 2.3, 2.4 | 184, 159, 212 | 34.9, 34.4, 33.9 | 146, 158, 153 |

The old runs include 12 s of the checkpoint that followed the load, and the new ones up to 6 s, so **the old bytes and CPU are too high**. After it the old runs uploaded about 41 MB/s, against 70 MB/s now.

### At full size

One run had the shorter interval and the takeovers, but neither early slices nor 8 steps. The distance was 0.7 to 2.8 GB without a fault, and 6.5 GB with one reader away. A round took 8 to 13 s: 4 to 6 for the tables, and the rest for the slices.

- Uploads ran at 20 MB/s per file. Their chunks now have three times the size, up to 1 MiB.
- A rewrite of 60 MB took 4 s and more. Some readers had several in one round, and a helper duplicated the one that its replica was uploading. A reader now limits its rewrites in each generation, and a helper writes deltas.
- The lone replica's store thread was saturated, so its 4 steps took about 18 ms, and a slice 2 s. More than 8 steps would fill half of the store's backlog, at which the loop waits.

The next run had all of that, and other changes of the readers, at 192,000 commits/s and 105 MB/s of log:

| Phase | Distance, GB | |
|---|---|---|
| Steady | 0.5 to 1.35 | No refusal. The tables took 3 to 7 s, of which 1 s was their compression. |
| Power loss of all servers | 1.3 | The first commit came after 11.7 s. |
| The minute after that | Up to 3.3 | No reader writes while it loads, and the next deltas are twice as large. |
| One reader away for 53 s | Up to 3.2 | See below. The lone replica wrote a delta in 0.2 to 0.4 s. |

That run allowed one rewrite per reader and generation. **The guess** was 16 slices per shard, but the load had left 37. So the rewrites fell behind, and 71 slices reached the highest limit within three generations, while the reader was away.
The limit is now a 16th of the shard's bytes. All six readers also wrote the same tables once, because their timeouts shrank at the same offset; each now waits an interval per predecessor. Neither change was measured at full size by itself.

## What failed

- Comparing the replicas' remaining bytes alone made a healthy cluster with uneven shares take over 93 slices.
- Taking over the tables after half an interval would have duplicated them in every round at full size, where they normally take 0.8.
- `LogCapacityScenarioTest` failed, because its eight samples had only by luck missed [a dip after each deletion](../bugs/disk-space/capacity-dips-after-deleted-files.md).

## What remains

- **The tables bound the interval.** One reader uploads three copies of 95 MB per round. A shorter interval needs them split among the readers, or copied from one storage node to the next.
- **Replaying only the mutations from the oldest slice** up to the newest tables would halve the distance at no cost in bytes. It changes rule 11.
- **A bulk load outruns its checkpoints:** 2.4 to 2.7 GB at its end in the runs above. Only refusing commits would bound that.
- **The rate is still uneven** (`checkpoint-rate-is-uneven`), because the tables and rewritten slices are uploaded whole: 15 to 204 MB/s over 2 s in the runs above.
- **A slow replica shows only after the tables' manifest,** unless it lags by a second. So its partner may have little of the interval left.
- **A standby** copies more bytes, and the files of a checkpoint now appear together, so its copy pauses for all of them at once. Not measured. An unnamed feed reaches back less far.

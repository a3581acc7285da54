# Checkpoints, trim and restore

The log is the only durable state, so the disk stays bounded only if readers write their state back into it (rule 11).
This must not pause replay, must survive the loss of any reader, and must work when the shard count changes. The
alternatives below were rejected by reasoning, not built.

## Decisions

**Exact tables, fuzzy records.** Verdicts need the replay tables of one position exactly. Full generations are immutable
and sort keys are only appended, so the start copies just the rows of two current generations; counters are copied on
write in 1,024 segments. That took 0.5 to 1.3 ms with full tables once warm, and up to 6.6 ms the first time. Records are
copied as they are, because an exact copy would pin the store's undo log for the whole checkpoint.

**The trigger counts the whole log.** The first idea was to compare the bytes that a reader receives with its own size.
But a reader receives only its shard's payload: a large idle shard next to a small busy one would rarely checkpoint, and
nothing could be trimmed. So a batch header carries the size of the whole payload, and the threshold is twice the size of
all shards' checkpoints. The price is half a byte of checkpoint per byte of log. The tables count too: up to 326 MB per
shard in the replay benchmark, which dominates for small data sets.

**No election.** Replicas see each other's chunks in the log. The first replica of a shard starts when a checkpoint is
due, and each later one 2 s after its predecessor, unless chunks keep arriving. Two writers waste bandwidth and nothing
else.

**An operator's request is a log entry.** Sending it to one reader per shard would need its own retries and failover. In
the log, every replica sees it, and takeover works as for any checkpoint.

**Anchors are hints.** If trim depended on the anchor being durable, then `Trim` would need two phases and storage repair
would have to copy anchors, or replacing all storage nodes while no reader runs would lose everything. The manifests that
allowed a trim always lie above it, so a reader without a usable anchor scans entry headers from the trim offset.

**Slack is a delay**: 5 s plus the time to restore one shard at 200 MB/s. Keeping the previous checkpoint instead would
nearly double the disk use, and a restoring reader that holds back the trim could fill the disk. An overtaken restore
starts again with a whole interval ahead of it.

**Pace.** One chunk of 256 KiB per millisecond at most, 16 unreleased. A checkpoint earns credit from the growth of the
log, so that it ends within half an interval, and writes 16 MiB/s when the log is idle.
[disk-space.md](disk-space.md) replaces this pace and the fixed threshold.

## A checkpoint of a damaged state

A review by a model found that the digest comparison did not protect checkpoints, and two tests confirmed it. A reader that lacked
a record completed a checkpoint within the second between two comparisons. Worse, a flipped bit in a record that is
never overwritten changes no digest, because digests are computed from the writes. In both cases the trim then removed
the only correct copy, and every reader that restored took over the damage.

- **Restore each checkpoint on another replica before the trim.** The strongest check, but it needs memory for a second
  state. Not built.
- **A checksum per record.** The record header has no free bit, so it costs 8 bytes per record. Not built.
- **Chosen:** the cursor starts with the store's digest, subtracts the hash of each record that it copies, and adds the
  change of each write to a key that it has not passed. The result must be 0, although the copy is fuzzy. A comparison
  with the other readers then starts at once, and the manifest waits for it: a round trip, or a second if no replica of
  the shard answers. A silent reader has no vote, since one dead replica would otherwise stop the trim and fill the disks.

Hashing the copies is not free. In three alternating runs of `RestoreBenchmark` on a busy machine, the median pass wrote
4.05, 4.26 and 4.57M records/s without the check and 4.68, 3.46 and 2.55M with it.

## Measurements

`RestoreBenchmark`: 2M records, a checkpoint of 307 MB, one thread, log in memory and in virtual time, on a shared, busy
machine. It measures processor cost only, without network, disk or pacing.

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Write, M records/s | 2.65 | 7.42 | 10.37 | 8.40 | 8.37 |
| Restore, M records/s | 1.17 | 1.18 | 1.47 | 1.87 | 1.76 |

`CheckpointTest` runs real readers on an in-memory log against a reference that never restores. Three deliberate bugs
were each detected: serving from the manifest of the oldest checkpoint instead of the highest one (1 of 18 tests fails),
taking the tables from a checkpoint other than the one with the lowest start (6), and trimming to the manifest (14).

## Limits

- A bit that flips in the replay tables is noticed only once it changes a verdict. A writer that reaches no other reader
  checks its records but not its verdicts.

## Bulk loads

The independent audit saw both replicas of a shard write checkpoints at once after a load of 40M records. The threshold
followed the last checkpoint, which was small, so the log was always "far too long" and the second replica took over.
The threshold now follows the current size of the records too. A load that only inserts writes no checkpoint at all: its
log is no larger than a checkpoint would be. The effect on the load rate was not measured by itself.

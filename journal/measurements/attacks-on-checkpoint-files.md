# Attacks on the checkpoint files

An independent test of [checkpoint files](../decisions/checkpoint-files.md) on real processes, while they were merged. **It found no loss and no wrong answer,** but two outages and one missing diagnosis.

## Method

Each run had one of three oracles: a recorded history that is checked against the promises, an exact model of one table and its counters, or the audit of `bench onsale`. Most ended with `log verify`.
The runs marked * used a copy of the build with other `CheckpointSettings`, mostly a checkpoint per 0.2 to 12 MB of log, smaller steps and a shorter delay of the trim. The host was overloaded, so no duration is a measurement.

| Attack | Result |
|---|---|
| * Four histories, 208,000 calls with expiry, counters, idempotency keys, scans and the feed: kills (also of all nodes), pauses, cut links, old, empty and damaged disks, resharding, an added stripe; one on file systems of 160 MiB | No violation. The checker accepts reads that a pin explains. |
| * Model with 45% deletes, in 3,000 partitions and in 2: spares, an added stripe, resharding, old, empty and damaged disks; then restores of a single and a continuous backup | Equal, also after each restore |
| * On-sale with expiring holds and idempotent payments at 500 visits/s; ten kills of all nodes, all readers or all storage nodes, each just after an upload began | The audit passed |
| A writer paused during its uploads, while all three disks were emptied in turn | Equal in three rounds. In one, it uploaded three files again. |
| * All files of one member removed, damaged or truncated, on each member in turn | Every file had its original bytes when `fullyReplicated` was true |
| * A deleted value in old layers, also on a node that was down | Found in the files before `checkpoint`, and in none after it |
| * More deleted keys than their lists hold; values of 1 MiB; three drains at tolerance 0 | Equal |
| A checkpoint of 0.3.0, with kills of all nodes and an emptied disk while the first files replaced it | Equal exports, versions included |
| Replicas of 256 and 768 MiB filled until `DISK_FULL`, with kills of readers and an emptied disk | Equal. Deletes freed the space, except in the first finding. |
| * Every copy of one file removed | The cluster refused, and had all records once one copy was back |

## Findings

1. **One large partition on several stripes stopped puts and deletes for good.** Its file lies on one stripe, but each stripe reserved an equal share of the checkpoint.
   With four stripes of 256 MiB, a file of 169 MiB made its stripe full, and each new checkpoint only moved it to another. The controls recovered: 5,000 partitions, and the earlier checkpoints in the log.
   Every stripe now reserves twice the largest file, and the repeated test passed. That cluster now takes 57 MB in one partition, where it took 199 MB with the earlier checkpoints.
2. **`status` did not name a file without any copy** after a restart of all nodes. It reported that no reader serves, and that the stripe is being repaired. A reader that cannot read an index never sends the list of live files,
   so the storage nodes miss nothing. Only the readers' logs named the file. Readers now report it in their heartbeats, and `status` names it.
3. **An added stripe did not end a full disk.** Each new node replaced a full member, and the replaced nodes counted as full although they were almost empty, because their reserve follows the present stripe count.
   So the stripe was not formed before the test ended, a minute later. In another run it was formed after a restart of all nodes. The earlier checkpoints had the same outage. It is the known issue `added-stripe-waits-on-full-disks`.

## Not tested

Power loss and failed fsyncs (a killed process keeps its page cache), tolerance 2, peak load, and more than 400 MB of records. Readers keep no files, so their disks were not attacked.

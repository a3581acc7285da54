# Continuous backup

## The problem

A backup could be extended only until the next trim, which under load is seconds to minutes away. So the recovery point
was the last full backup, and a restore could name only a position, which nobody knows after an incident.

## Staying ahead of the trim

| Option | Result |
|---|---|
| Run the extension every second | The tailer stops between runs, and `sealstore checkpoint` on a small cluster trims within that second. It also adds a file per run. |
| Follow the head without a pause | Built first. It kept one range through 7 forced checkpoints under load. But it depends on timing: a tailer that reads a release and the trim after it in one batch of events is overtaken, and so is every restart of the process. |
| A durable hold, like a replication slot | A forgotten backup would fill the disks, and it needs replicated state. |
| Follow the head, and hold a lease in the readers' memory | Chosen. The lease lasts 15 s, and is ignored when space is short, so it can only delay a trim and needs no model. A first copy holds one of 2 s, and no longer starts over when it is slower than a checkpoint cycle. |

If a trim overtakes the backup anyway, it starts from a newer checkpoint and reports two ranges.

Each second the process fetches the readers' digests at the latest position, waits until it has copied that far, syncs and
replaces the manifest. The tailer runs on meanwhile, so the manifest names a prefix of the file.

## Bounding size and restore time

One endless log would make every restore replay everything. Picking the cluster's checkpoints out of the stream as they pass
would copy nothing twice, but ties the backup to the checkpoint schedule. So a generation is an ordinary backup, and the
next one is copied beside it. A first copy is up to three times its checkpoints, so replacing a generation at ten times
costs at most about a third more space.

## Time

A batch carries the time at which its gateway built it, so times can be out of order between gateways. A restore must be a
prefix of the log; it ends before the first batch that is later than the requested time. The commits inside a checkpoint have no times, so a
generation's first time is that of the next batch. Its last time comes from the backup's host, because an idle log has
none. The retention first used that clock too, so one jump forward deleted every older generation. It now counts back from the
earlier of that time and the last commit's.

## Measurements

Tolerance 0 and one shard, on a shared machine with a load average of 34 to 44 on 32 cores. One run each, including
the start of the JVM. `onsale` ran for 25 s beside the backup, and `sealstore checkpoint` was repeated during its second half.

| Records | Commits/s | Forced checkpoints | First manifest | Oldest age of the manifest | Cores of the backup | Size | Verify | Restore to a time | Restore of the latest |
|---|---|---|---|---|---|---|---|---|---|
| 150,000 | 1,800 | 6 | 3.6 s | 1.0 s | 0.15 | 47 MB | 2.2 s | 4.8 s | 3.9 s |
| 10 million | 14,700 | 1 | 5.5 s | 1.0 s | 0.21 | 2.7 GB in 2 generations | 18 s | 33 s | 27 s |

Both backups were one range. The cost to the cluster was not isolated: in the large run the p99 of cold transactions was 94 ms,
against 82 ms in a shorter run before it, which is within this machine's noise. 250,000 commits/s has not been run.

## At 40 million records

`scripts/benchmark backup --bench-options '--scale S --rate 20000 --duration 10'`, two shards, one run each. The load average rose from 30 to over 100 on 32 CPUs
during the runs, so the p99 does not isolate the backup's cost, which remains unmeasured on a quiet machine.

| Records | First generation, s | Commits/s without, with | Cold p99 without, with, ms | Last commit durable after, s | Size | Restore to a time, s |
|--:|--:|--:|--:|--:|--:|--:|
| 433,227 | 4.4 | 21,966, 17,064 | 36, 82 | under 1.8 | 318 MB | 10 |
| 40,040,485 | 18.5 | 24,752, 23,868 | 38, 191 | under 1.6 | 4.7 GB | 82 |

The test of the continuous backup restored eight seats that one client had sold in turn, which cannot show half a transaction or a
commit out of order. It now runs the history checker's workload throughout, and each restored cluster must equal the state after one prefix of that history.

## Details that the manual omits

- Each generation has the previous one as its base. The next takes over when one exceeds 1 GiB, ten times its checkpoint and 4.5 times its initial size.
- A generation is deleted when newer ones cover the retention before the last commit, and its `manifest` is that old too.
- The backup follows changes of its cluster file. At its next start, it replaces a generation with a lost manifest, or a missing or truncated file.
- A backup of a restored cluster has no range until that restore has ended, and a point within the restore has no records.
- After a reset of log time, the argument of `restore --time` refers to the corrected clocks.

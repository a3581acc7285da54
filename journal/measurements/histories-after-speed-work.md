# Histories after the speed work of 0.5.0

An independent tester (a model) read the changes from da972806 to 954a1de3, and ran 954a1de3 on real processes with 4 busy CPUs. No commit was lost, and no read was wrong.

| Runs of `checks/history` | Calls | Faults | Reports |
|---|--:|--:|---|
| Eviction, TLS, socket threads, damaged files (seed 501); all ordinary faults on two shards (502) | 112,012 | 43 | 4 early "forgotten", 1 `UNJUSTIFIED_ALREADY_REFUSED`, early ends of snapshots |
| Paced checkpoints with `fillerbytes`: early slices (505), two stripes of 256 MiB (506), eviction (507), resharding with TLS (508), restarts with 200 MiB (509) | 201,037 | 98 | 12 early "forgotten", early ends of snapshots |
| `rate=1`: values of 2 kB (503); overload with eviction (504) | 645,449 commits, 123,696 reads | 59 | None |

- **Early "forgotten"** is the open `forgotten-within-lifetime`. It needs no restart: in seed 507, eviction ended the snapshots of calls that took 3 to 4 s.
- **The one refusal** overlapped a Python call that ended as a duplicate during a cut link. That call may have left a fence and lost the reply, which the checker does not allow for. This is not proved.
- **A reader behind a slow link**, which never caught up, caused no refusal in four runs of 50 to 170 s with 15 to 30 MB/s of log on disks of at least 5 C.
  A fifth had `DISK_FULL`, but also a late checkpoint on starved CPUs. One partition of 170 MB on 1 GiB, which is below 5 C, gave `DISK_FULL` with and without that reader.

Reading the code led to two bugs, each with a reproduction:

- After one reader's restart, a call gets `ALREADY_REFUSED` although its request has committed.
- A restore to an earlier point keeps a later, wider grant.

Not tried: the hold of a slow reader has no bound of 128 GiB per stripe, which named feeds have for the heap of the storage nodes. Overflow reads during a standby's failover were only read, not run.

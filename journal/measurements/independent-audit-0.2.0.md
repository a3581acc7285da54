# Independent audit of version 0.2.0

Version 0.2.0 changed the disk format, the failover rule, checkpoints, restore, expiry, conditional commits, reservations and large
commits, and none of that had met real power loss on separate machines. A model that had written none of the code ran one fault schedule
twice: run 1 on `810fa107`, and run 2, with more disk faults, on `94a35246`. **It found no lost commit, no wrong answer and no stall that
needed an undocumented step.** It found [four lesser problems](#findings). [Earlier audits](independent-audit.md) were of version 0.1.0.

## Setup

17 servers of 2 cores with one node each: 3 layout servers, 2 stripes and a spare, 2 shards of 2 readers, and 3 gateways, with TLS,
default settings and disks of 8 GiB. Three client machines had 4 cores. The network is a user-space tunnel with a round trip of about 4 ms under
load, and the gateways' machines were 93 to 100% busy when sampled. So the times below say little about real hardware, and the cold p99 of `onsale` was 45 to 100 ms without a fault.

Four clients ran throughout, for 660 and 790 s:

- `bench onsale` at scale 0.03 with 8,000 visits/s, which is about 9,200 commits/s, and its audit.
- `sealstore check` at 400 transactions/s.
- `backup --continuous`. Afterwards it was restored into a new cluster of another shape.
- A recorder that was written for this audit and is not in the repository. 21 Java clients and 3 HTTP clients in Python do what `check`
  omits: deletes, range deletes, expiry, idempotency keys that all clients race for, conditional commits, a hot key, reads of the client's last
  write, and commits of 0.6 to 6.3 MB. Many calls get a timeout near their latency, to produce unknown outcomes. One subscriber of each kind follows the feed.

Every writing call also inserts a row with its own id. The final scan thus says which calls committed and where, whatever their answers were. A Python
checker builds every key's versions from the calls, and takes only the deletes of the expiry from the feed.

The method can fail: in the record of each run, the checker reported all 13 anomalies that were edited in, such as a lost row, an early
expiry and a damaged large value. A file that was written without fsync just before a power loss was empty or gone on all 17 servers.

## Promises

| Recorded | Run 1 | Run 2 |
|---|--:|--:|
| Calls of the recorder | 238,442 | 242,699 |
| Commits; reads | 150,925; 59,174 | 148,925; 58,443 |
| Split commits, and their size | 463, 1.5 GB | 505, 1.7 GB |
| Deleted records; expired records | 28,761; 5,168 | 27,475; 5,147 |
| Duplicates; `IDEMPOTENCY_KEY_REUSED` | 16,473; 3,508 | 15,161; 3,495 |
| Unknown outcomes that resolved as committed; as not applied | 2,847; 783 | 2,934; 936 |
| Unknown outcomes without an id, after a failed HTTP connection | 148 | 276 |
| Feed events in Java; over HTTP | 154,765; 56,188 | 152,700; 55,630 |
| Operations of `check` | 227,218 | 242,318 |
| Commits of `onsale` | 4.6M | 4.8M |
| Epoch changes | 33 | 37 |

Each of these held in both runs, unless its row names run 2. `check` found no anomaly, and both `onsale` audits passed.

| Promise | How it was checked |
|---|---|
| 1. An acknowledged commit survives, and is never reported aborted | Its row has the acknowledged position. No call that was "not applied" has a row. |
| 2. Serializable in log order and real time | Each commit's reads and scans equal the state before its position, which is above every position that any client knew before the call. |
| 3. One committed prefix, with own commits | Each read equals the state at its position and includes all that any client knew; a stale one includes its client's commits. |
| 4. One entry per position | No two commits share a position. `log verify` was complete for the last 26,602 and 12,150 offsets. In run 2 it also compared about 120,000 offsets after the partitions, with 3,364 no-ops, and rightly reported `complete: false`, because a trim and a destroyed machine interrupted it. |
| 5. No append is lost silently | Every unknown outcome with an id was resolved, and agrees with the table. |
| An idempotency key commits once | One row per key, across Java and HTTP, restarts and clock jumps. Each duplicate has that row's position and stored result, and each reuse error another fingerprint. |
| Expiry is never early, and spares a record that was overwritten | No expiry arrived before the put's start plus its time to live, also while three clocks were a day ahead. The closest was 27 ms after. |
| A large commit is atomic | Its seven values were compared byte by byte in reads, the feed and the final scan. |
| The feed has each commit once, whole and in order | Against the calls, with counter values. One subscriber fell behind a trim and got `position_trimmed`. |
| A reader that a trim overtakes decides alike (run 2) | It was paused for 52 s and restored. Its digests equal the others' at 112,006 offsets. |
| An empty disk catches up; so do an old and a damaged one (run 2) | Each was present at a restart of all storage nodes. The damage was three places in every log file. No copy was missing at the end. |
| More than F lost disks are refused (run 2) | Five of seven were detached. `status` named the disks, nothing committed, and with the disks back nothing was lost. |
| A host that does not return | After a power loss `status` printed the `declare-lost` command, which worked. After a clean stop the cluster recovered by itself (run 2). |
| Full disks apply nothing, and recover unaided, also through a power loss | 15,970 `DISK_FULL` answers have no row. Commits resumed before the space was given back, in run 2 by only 2 s. |
| A continuous backup restores exactly | The restored tables and counters equal the checker's final state, except for records with a time to live. |
| A restore excludes clients | Three puts during it were refused. That is a small sample, because the restore writes for only 2 s. |

## Faults and gaps

Three probes commit in a loop, one assigned to each gateway. A gap is the longest time in which the worst probe got no commit, and each figure is one event.
Gaps of 150 to 350 ms also occurred between faults, so the target of 100 ms cannot be resolved here. "None" means below 150 ms. Cuts and pauses lasted 4 to 6 s.

| Fault | Run 1, ms | Run 2, ms |
|---|---|---|
| Sequencer killed | 172 | 229 |
| Sequencer loses power; the same behind a partition | **609, 580**; 650 | **646, 663**; 646 |
| Sequencer paused; cannot receive | 701; 759 | 655; 778 |
| Sequencer cannot send to storage; cut from the readers | 599; 617 | 677; 647 |
| Sequencer cut from two gateways, and the third from the readers | 1,418 | 1,415 |
| Minority of the sequencer, a storage node, a reader and a gateway | 720 | 664 |
| The same roles lose power together, behind a partition | 663 | 735 |
| Storage node: power loss; paused; 20 operations/s; destroyed and replaced | 307 as the spare joined; none; none; none | None |
| Reader: power loss; paused | None | None |
| Gateway, for its own probe: power loss; paused | 477; 676 | 460; 683 |
| The same: cut from all servers; from all but the readers; cannot send to storage | 665; 674; 684 | 639; 625; 761 |
| 6, 12, 18 and 24 random one-way cuts | 378, 292, none, 672 | 654, 710, none, 899 |
| 2% loss, 3 ms delay, reordering and duplicates on all servers | 178 | 193 |
| Clocks of a gateway, a reader and a layout server +1 day, of another layout server -2 h | None | None |
| All layout servers paused for 1.5 s | 1,651 | 1,509 |
| Power loss of all layout servers; storage nodes; readers, each for 1 s | 4,868; 6,721; 21,558 | 6,135; 6,877; 18,755 |

No fault within the tolerance caused a gap of 2 s, and none a loop of epoch changes.

| All 17 servers, with 1.4M records | Seconds from the start of the processes to the first commit |
|---|---|
| Power loss | 21, 22 |
| Power loss during a checkpoint, again 7 s into the restart, and one disk emptied | 21, 21 |
| Power loss, and two hosts stay down | 4 and 7 after `declare-lost` |
| Clean stop, and two hosts stay down | 23 |
| Power loss, with five disks returned and one of them damaged | 24 |
| Power loss on nearly full or full disks | 10, then 7 s of `DISK_FULL`; **39** |

Most of that time is the readers' replay. `status` reported the cluster available up to 8 s after the first commit.

## Findings

1. **A power loss of the sequencer costs as much as a pause,** 580 to 663 ms against the 300 ms of a killed one. Its connections are not closed.
2. **The feed barely keeps up beside split commits.** With about one of them per second, the Java subscriber needed 40 s to make up a lag of 6 s,
   and the HTTP one 80 to 100 s for 14 s. A page with a split commit took 0.3 to 0.4 s, because `ChangePageRead` fetches one part of 128 KiB per round trip.
   On loopback, 21 MB in seven split commits were read in 694, 948 and 1,578 ms, and in 49 unsplit ones in 335 to 395 ms (alternating, on a busy machine).
   The first guess was that the short pages around a split commit shrink the range of `ChangeFeed`, but both forms had 200 to 308 pages. It is open, and the manual now names the cost.
3. **An outage did not only delay calls, as the manual said.** From about 2 s into one, `onsale` got `OVERLOADED` for its new transactions. That matches
   the gateway's limit on bytes in flight, and promise 5 permits it. The sentence is corrected.
4. **Some sets of cut links slow commits for as long as they last.** In four of the eight random sets a probe had 9 to 18 gaps of over 100 ms within 5 s,
   and the epoch did not change. `status` named no link, as documented, since commits completed. The cause was not traced.

## Not checked

- 40M records, 60,000 clients, the latency objective, a lag of 5M entries, tolerance 2, and starvation on hot records.
- Failed fsyncs, torn sectors and damage to the newest records of a quorum. These disks write whole blocks.
- How late expiry is, and an expiry that is early by less than the feed's lag. Its median was below 0.3 s during the clock jumps, and up to 60 s around the outages.
- `log verify` of most of the log, which was trimmed before the end.
- `MEMORY_FULL`, old snapshots, counter bounds beyond those of `check`, the end of an idempotency key's lifetime, `restore --time`, and old positions after a restore.
- Online changes, the upgrade from 0.1.0, access control, certificate rotation, size limits and the Python client.
- Changes after `94a35246`.

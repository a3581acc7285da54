# Independent audit

This audit was run and written by a model that had written none of the code. It installed the distribution archive on
virtual machines, injected faults under load, and compared what clients received with each promise. It found no lost
commit and no wrong answer. It found one failover bug, which is fixed, and several [missed targets](#targets).
A [second audit](#second-audit) repeated it after the append path and the formats had changed, and a
[third audit](#third-audit) on `113b8cc`. Version 0.2.0 has [an audit of its own](independent-audit-0.2.0.md).

## Setup

AMD EPYC virtual machines with 4 GiB per core. Their network is a user-space tunnel with a round trip of about 3 ms that
takes up to one core per machine under load, and up to 25% of the CPU time was stolen at times. Throughput here says
little about the product, and bulk transfers disturb commits more than they would on a real network.

| Cluster | Machines | Shape | Load |
|---|---|---|---|
| Faults | 3 servers of 4 cores, a spare of 2, a client of 5 | `init` defaults and one spare, TLS | `onsale`, scale 0.05, 22,000 visits/s: about 20,000 commits/s, of 29,845 in a closed loop |
| Scale 1 | 3 servers of 6 cores, a client of 4 | 2 shards, TLS, 24 GB of free disk each | 19,000 visits/s |
| Soak | one of 8 cores, client included | `local start` defaults | scale 0.1, 8 connections, `--read-mode barrier` |

Three builds were used, because the code changed meanwhile: **A** is `b92bedd`, **B** is `960db6a` and **C** is
`3658db3`. Each fault ran once unless several figures are given.

The fault runs had three clients: `bench onsale` with its audit, `sealstore check` (not at scale 1), and a ledger client
that was written for this audit, is not in the repository, and shares only the client library with the project. Each of its
14 writers increments a chain head, inserts a row with the new count, and replaces a marker record. Two of them retry
with idempotency keys, and the others resolve unknown outcomes. Two more threads read heads and compare them with the
highest count that any thread had seen before the call, and one follows the change feed. Every answer goes to a file on
the client's machine, which a Python script compares with a table scan afterwards.

Two controls show that the method can fail. The script reported a removed row, a duplicated marker and a changed
version in an edited scan. A file that was written without fsync 2 s before a power loss was gone on all three servers.

## Promises

The ledger client recorded 1,017,511 acknowledged commits and 292,306 reads in eight runs. `check` found no anomaly in its
six histories, and every `onsale` audit passed.

| Promise | How it was checked | Result |
|---|---|---|
| 1. An acknowledged commit survives, and is never reported aborted | Each has its row, with the acknowledged position as version; no "not applied" has one | Held |
| 2. Serializable in log order and real time | Each chain counts 1 to n in version order; a new count exceeds all acknowledged before the call; `check` | Held |
| 3. One committed prefix, with a client's own commits | No read below an earlier acknowledgement or read; equal digests | Held |
| 4. One entry per position | `log verify` after each run on the fault cluster | No difference and `missingEntryCount` 0. `complete` was false three times, correctly: a server lost power during one, and the spare was stopped for two |
| 5. No append is lost silently | Every unknown outcome was resolved and compared with the table | Held |
| An idempotency key commits once; a delete stays deleted | Chains have no gap; one marker per chain | Held |
| The feed has every commit, once and in order | Its positions equal the rows' versions, across all restarts | Held |
| Power loss of all nodes needs no operator | 10 times, once more during startup, 7 times with disks capped at 400 operations/s, 3 times with one server's disk emptied | Held |
| An empty or older disk catches up | A replaced machine; a data directory from an earlier epoch | Held |
| More than f nodes down: unavailable, with cause and remedy | Power loss of two servers | `status` named the missing quorum and the nodes to start |
| More than f disks lost: no service, no silent loss | Two of three replicas started empty | Refused, naming both disks; `bootstrap` changed nothing; with the disks back, all commits were there |
| A full disk refuses clearly and recovers | Filled by another program; twice by the log itself at scale 1 | `DISK_FULL`, nothing applied, resumed unaided |
| Clocks affect no answer | Servers jumped by +1 h, -30 min and +3 h, and back | No anomaly, no epoch change |
| A lagging or restoring reader decides alike | Verdict and record digests of both replicas at one offset | Equal after a lag, after a restore, and after a restore that trim overtook |

## Commit gaps

"All" is the longest time in which no ledger writer got a commit, and "one" the longest for a single writer. Without a
fault, "all" is normally below 80 ms and "one" 50 to 250 ms, so the 100 ms target cannot be resolved finely here.

| Fault | Build | All, ms | One, ms |
|---|---|---|---|
| Sequencer killed | A; C | 141, 164; 156, 199 | 259, 249; 203, 595 |
| Sequencer paused | A; C | 618; 494 | 678; 580 |
| Storage node killed | A; C | 141; < 80 | 181; 132 |
| Storage node paused | A; C | < 80 | < 100 |
| Reader killed | A; C | 111; 129 | 201; 259 |
| Reader paused | C | < 80 | 113 |
| Gateway killed | A; C | 154; < 80 | 206; 164 |
| Gateway paused | C | < 80, 81 | 717, 754 |
| Power loss of the sequencer's server | A | 562, 665 | 872, 705 |
| Sequencer's server cut off | A, B | 679, 522 | 797, 648 |
| Another server paused; lost power | A; B | < 80 | 708; 724 |
| Another server destroyed and replaced | B | 190 | 765 |
| Link between two servers cut | B | 152 | 920 |
| A server cannot send; the sequencer's cannot receive | B | < 80; 778 | 699; 926 |
| 5% loss, 30-50 ms delay, reordering and duplicates on one server | B | 84, by `bench` | not recorded |
| 2% loss, 5 ms delay, reordering and duplicates on all | B | < 80 | 495 |
| One disk capped at 20 operations/s; one disk full | B | 88; < 80 | 112; 136 |
| Two disks full for 20 s | B | 20,089 | 20,396 |
| Two servers without power for 11 s | B | 39,255 | 40,022 |
| Power loss of all, scale 0.05 | A, B | 21,480, 32,122; 34,230 with a second loss | |
| Power loss of all, scale 0.005, 2,000 visits/s | C | 10,174 to 12,960 | |

## Targets

| Target | Result |
|---|---|
| Sequencer killed: 300 ms; paused or cut off: 1 s | Met. A power loss is silent, so it takes the time of a pause. |
| Storage node, reader or gateway: 100 ms, and 1 s for a gateway's own clients | Met for pauses and for a gateway's own clients. **Missed in four of six kills**, with 111 to 154 ms, 1 to 2 s after the kill in three of them. |
| Latency objective again within 5 s | Not shown: the fault cluster missed it without any fault (cold p99 of 35 to 70 ms). |
| Catch-up at 3x the append rate | Met: a reader 3.2M commits behind, 185 s of log, served again within 9 s, about 20x. A lag of 3.9M was overtaken by trim; that reader restored and served after 47 s. 5M was not reached. |
| Serving within 60 s of a restart at 40M records | **Missed once**: 63 s with 11 GB of log (A: 3.5 s process start, 34 s restore, 25 s replay). 47 s with 6.7 GB (C). The log can reach 17 GB, so expect misses on such machines. Nothing was lost. |
| 30 minutes without an epoch change | Met (A): 50,375 commits/s, 74% of the 67,903 of a closed loop; longest gap 57 ms. |
| Flat memory and disk | Met. From minute 3 to 30 the readers went from 2,559 and 2,435 MiB to 2,598 and 2,440, and storage nodes from at most 586 to 608. Disk use, sampled each minute, rose from 7,300 to 11,651 MiB and fell to 7,457: the samples alias the trim cycle of about the same period. |
| Checkpoints inside the latency objective | **Missed, though not because of checkpoints** (A): cold p99 28.7 ms against 25, hot p99 27.8, p99.9 47.9. Of the last 869 s, 22% of the seconds with a checkpoint exceeded 25 ms, and 19% of those without. |

The soak was repeated with build C, but for only 570 s, at 70% of its closed-loop visit rate. It met the objective:
54,794 commits/s, cold p99 22.5 ms, hot p99 21.9 ms, p99.9 46.3 ms, and no epoch change. Cold p99 exceeded 25 ms in 27 of
326 seconds with a checkpoint and in 22 of 244 without. Sampled each second, disk use was a sawtooth with a constant
range of 7,530 to 11,950 MiB. The memory of all nodes together was still rising slowly, from 6,437 to 6,701 MiB.

Scale 1 loaded in 137 s and ran 28,768 commits/s in a closed loop (A). A reader with 20.1M records and 2.26 GB of keys
and values used 3.37 GB for its store, 1.49 times as much. Its whole process used 5.7 to 6.3 GB (A) and 5.3 to 5.5 GB
(C). The audit's table scans took 322 s.

## Findings

**A client waited 6 s for a paused gateway (fixed in `960db6a`).** One gateway was paused 3 s after the other had
restarted, and no ledger writer committed for 6.1 s, the whole pause. From the code, not from a trace: a client that
leaves an unhealthy gateway for a paused one gets a TCP connection from the kernel and then waits for the TLS handshake,
and every earlier stall had doubled that timeout of 3 s. Only TLS clusters have it. It now doubles only with handshake
timeouts, and starts at 600 ms after an unhealthy answer. With all readers paused for 1.5 s and one gateway for 10.5 s,
every writer then resumed within 1.75 s. A new client still needs 3 s to leave a paused gateway.

**A restarted process is a fault for longer than it seems.** Under load a process needed 3 to 7 s to start, and a reader
at scale 0.05 over 6 s more. The first schedule paused the sequencer, and later a reader, 6 s after restarting its peer,
and commits stopped for the whole pause: 6.2 and 6.1 s. These were two faults at once. In the first, two of three layout
servers ran, but the group had shrunk to two members and needed both.

**Heaps grew with garbage (A).** Storage nodes reached 7 GB during the load at scale 1, beside two readers on a machine
of 24 GB. Build C limits a heap to 3 GiB; the load was not repeated with it.

Open:

- Restore, repair and unpaced checkpoints disturb commits. A reader restoring on the sequencer's machine caused gaps of
  up to 475 ms for 20 s. After one power loss of all nodes, gaps of up to 650 ms went on for 35 s, until the next trim.
  With build C, a reader's catch-up, a checkpoint and a failover together cut throughput by 40% for 18 s.
- After a bulk load both replicas of a shard wrote a checkpoint at once, because the log was many times longer than the
  previous, small checkpoint. The log filled disks of 4.3 times the checkpoint's size; the manual asks for 5. Under load
  those disks filled again, and commits were refused for 35 s.
- One cut link between two servers caused five epoch changes in 10 s.
- With two disks lost, `status` names the right cause first, but then advises starting nodes that are running.

Installation by the manual worked. `bootstrap` also waits for spare storage nodes, which the manual did not say, and it
prints "The cluster is bootstrapped." for a cluster that refuses to serve. `cli.md` named the wrong garbage collector.

## Not checked

- The systemd unit: the machines had no systemd, so a script ran its command as the `sealstore` user.
- Tolerance 2, several stripes, 5,000 holes at a failover, 60,000 clients, 250,000 commits/s, and starvation on hot records.
- Torn sectors, bit flips and failed fsyncs. The power loss drops unsynced writes in whole 4 KiB blocks.
- `log verify` at scale 1, and for offsets that were trimmed before a run ended.
- Backup and restore, import and export, the HTTP API, access control, certificate rotation, `reload`, `drain`, `restart`,
  resharding, size limits, Java 17, and the claims about the models and the simulator.
- Any build after C.

## Second audit

Another model that had written none of the code audited `92fc8cd`, which has the staged append path, overlapping read
barriers, the released formats and redirects. It found no lost commit and no wrong answer. It corrected two statements
in the manual, and found that a gateway which cannot reach its stripe [delays all commits](#second-findings).

The cluster had 18 virtual machines of 2 cores: 3 layout servers, 2 stripes, 2 shards of 2 readers, 8 gateways on 4 machines,
and a spare that was added online near the end. TLS and all settings were the defaults, and the sequencer's counters
confirmed that batches were staged. Two runs of about 330 s used the same data. `onsale` ran at scale 0.1 with 25,000 visits/s,
which gave 12,000 to 19,000 commits/s between faults and nearly saturated the gateways' machines. The first run never
trimmed, because its first checkpoint did not finish. For the second, each storage disk was reduced to 3,000 MiB and
later to 1,500 MiB, and the trim offset advanced at least seven times.

### Method

A new ledger client, which is not in the repository, recorded every call of 48 Java writers, 24 Java readers, 10 HTTPS
writers and both change feeds, on one machine with one monotonic clock. A transaction increments two of 192 chain heads,
inserts a row, replaces two markers and adds 1 to a counter. Every read includes that counter, which names the prefix of
commits that it saw without relying on the reported position. A tenth of the commits have a timeout of at most 41 ms, to
produce unknown outcomes. Those are resolved, by Java clients twice, or repeated with an idempotency key at a random gateway.

A Python checker compared the record with a final table scan. As a control, the real record was edited in 13 ways, such
as a removed row, a lost update, a stale read and a gap in the feed, and the checker reported the expected anomaly for each.

The record has 226,492 commits, 240,094 reads and 14,853 unknown outcomes. `sealstore check` found no anomaly in another
211,605 commits, and both `onsale` audits passed, over 6.9 million commits.

| Promise | How it was checked | Result |
|---|---|---|
| 1. An acknowledged commit survives | Its row has the acknowledged position and value; no refused or cancelled transaction has a row | Held |
| 2. Serializable in log order and real time | Each chain counts 1 to n in version order; a commit is above all that any client knew before its call | Held |
| 3. One committed prefix, with own commits | Each read and range scan equals the state at its position; strict reads include all that any client knew | Held |
| `STALE` reads include own commits and `minimumPosition` | The same; 1,121 of them missed other commits, as they may | Held |
| 4. One entry per position | No two commits share a position; `log verify` during the faults | No difference in 301,000 copies; see [coverage](#second-audit-not-checked) |
| 5. No append is lost silently | Every unknown outcome with an id or a key was decided, and agrees with the table | Held |
| An idempotency key commits once | 10,540 duplicates, all with the position of the row | Held |
| Deletes and counters are atomic with their transaction | One marker per chain; the counter equals the number of rows | Held |
| Feeds have each commit once and in order | 211,651 Java and 214,040 HTTP events, against the rows in each page's range | Held |
| A rolled-back disk does not count; a full disk applies nothing | The faults below; 15,684 `DISK_FULL` answers | Held |

On one machine, with the same topology and ledger and a build from earlier that day, these also held: the size limits of keys,
values and transactions at and just above their values, access control, the HTTP checks of origin and content type, `restart` of one node of
each role, certificate renewal, and the repair of bit flips in five log files. A backup under load, restored to an inner position
in a cluster of another shape, had exactly the 37,665 rows up to that position.

### Faults

The gap is the longest time in which no ledger writer got a commit. Gaps below 200 ms were not listed. Each figure is one event.

| Fault | Gap |
|---|---|
| Sequencer: power loss; pause; cannot receive | 570; 523; 912 ms |
| Sequencer killed, with clocks 3 h ahead and behind; during a repair | < 200; 235 ms |
| The sequencer's minority of six machines cut off, with the same skew | 615 ms |
| Storage machine: power loss; pause; destroyed and replaced; destroyed with a spare | < 200 ms |
| Gateway machine: pause; does not hear the layout servers; 5% loss and 40 to 60 ms delay | < 200 ms |
| Reader paused for 40 s, until trim had overtaken it | < 200 ms; it restored in 4 s |
| 2% loss, delay, reordering and duplicates on all servers | < 200 ms |
| Four gateways cut off from one stripe for 10 s | 351, 767 and 336 ms |
| Two gateways cannot send to any storage node for 6 s | 335, 802 and 684 ms |
| Two replicas of a stripe cannot send to gateways and readers for 5 s | Nine gaps, up to 525 ms |
| Power loss of all servers; with full disks, one storage and one layout disk then emptied; with slow disks | 22; 16; 16 s |
| One replica lags, the second loses power and is rolled back, the third is cut off for 18 s | 18.7 s |
| One replica is excluded, and the second is down for 55 s and then rolled back | 60 s |

The last two are beyond the tolerance. In the first of them only the cut-off replica could have the latest commits, and
the other two ran; `status` reported "no recovery quorum" until it returned. In the second, a bug in the audit's script
failed to restart the node, so the faults planned for that minute were repeated in the second run. A gateway machine
also lost power, but while the disks were full, so its gap is unknown.

### Second findings

- **A gateway that cannot reach its stripe delays every client ([since fixed](../decisions/hole-filling.md#a-gateway-that-does-not-reach-its-stripe)).** Gaps of 0.3 to 0.8 s recurred while the partition
  lasted, against a target of 100 ms for a gateway's failure. Throughput fell by up to 85% in single seconds. The likely
  cause, which was not traced, is that each of its batches leaves a hole that blocks the release until the hole timeout.
- **Clocks can stop new connections.** The manual said that a cluster serves under any clock jump. A machine that was set
  back by three days accepted no new connection, because certificates are valid from one day before their issue. The manual now says so.
- **`log verify` does not always read every untrimmed offset.** While all readers replayed after a power loss, it
  reported `complete` for 20,189 of about 97,000 offsets, because it ends at the leading reader. The manual now says so.
- Disks of 3.7 times a stripe's checkpoint refused commits three times, for 4 to 11 s, and resumed unaided. The manual
  predicts that below 4.5 times.

### Second audit: not checked

- A complete `log verify` of the final state. It took 58 s for the first 10,656 offsets, and did not finish 1.2 GB
  of idle log within a limit of 125 s. Of the eight that returned, five lacked a node and one had an empty range.
- Redirects were exercised but not measured: the counters restart with each power loss, and showed six after the last.
- Tolerance 2, 40 million records, 60,000 clients, a lag of 5 million entries, latency objectives and starvation on hot records.
- Torn sectors, failed fsyncs, `MEMORY_FULL`, `drain`, resharding, retiring an authority, and the 24 hours of idempotency keys.

## Third audit

A third model that had written none of the code audited the archive of `113b8cc`. It found no lost commit and no wrong answer.
It found [two availability bugs](#third-findings), which are open: an isolated gateway keeps its busy clients, and a power
loss of all servers on full disks needs an operator.

The cluster had 20 virtual machines: 3 layout servers and 2 stripes with 2 cores per node, 2 shards of 2 readers and 4
gateways with 3 cores, and 3 for clients. TLS and all settings were the defaults. Each storage disk had 1,900 MiB, about six
times a stripe's checkpoint. One ledger ran for 24 minutes, beside three consecutive runs of `check` and of `onsale` at scale 0.05 with
14,000 to 16,000 visits/s, which gave 11,000 to 14,500 commits/s between faults. The trim offset advanced at least 18 times,
and each storage node reused at least 34 trimmed files. The network is a tunnel on the machines' own cores, with a round trip of 2 ms or more.

### Third method

A new ledger client, which is not in the repository and shares only the client library, recorded every call with one monotonic clock.

- 24 writers read three of 160 accounts, the third often by a range scan. They increment two, replace their markers, add 1 to
  a counter and insert a row with all that they read. A quarter of the calls have an idempotency key and a quarter are
  conditional. A tenth have a timeout of at most 42 ms, and each unknown outcome with an id is resolved twice.
- 500 writers do the same on 3,000 other accounts, but keep the attempt open for up to 50 s. Their snapshots are mostly older than the
  two generations of the sequencer's filter, so the readers' search of older generations decides them.
- 16 readers use each read mode, one scans the accounts, and one follows the change feed.
- Two probes per gateway insert a record every 10 ms, in an open loop. One keeps its client. The other replaces it every 4 s, so
  that it is at its preferred gateway when a fault begins.

A Python checker replayed the rows of a final scan in version order and compared every answer with that history. As a control, the real
record and scan were edited in 16 ways, such as a lost commit, a missed conflict, a stale read and a gap in the feed, and the
checker reported the expected anomaly for each. A file written without fsync 2 s before a power loss was absent or empty on all six storage nodes.

The record has 1,281,114 commits, 296,692 reads, 146 table scans and 13,562 unknown outcomes. `sealstore check` found no anomaly in
another 284,853 commits, and all three `onsale` audits passed, over 15.0 million commits. One audit failed in a local rehearsal, in which
a second `bench` was writing by mistake while the first scanned its three tables, each at its own snapshot. Two later audits of that data passed.

| Promise | How it was checked | Result |
|---|---|---|
| 1. An acknowledged commit survives, and is never reported aborted | Its row has the acknowledged position and value; no "not applied" has a row | Held |
| 2. Serializable in log order and real time | Each row's three reads equal the state before its position, which is above all that any client knew before the call | Held |
| The same with old snapshots | 13,954 long attempts committed, 9,811 of them after more than 10 s; each of 9,537 conflicts had a real write | Held |
| 3. One committed prefix, with own commits | Each read and scan equals the state at its position; strict ones include all that any client knew | Held |
| `STALE` reads include own commits and `minimumPosition` | The same; 37 missed other commits, as they may | Held |
| 4. One entry per position | No two commits share a position. `log verify` of the final state read all 11,521 untrimmed offsets in 16 s: three copies of each entry, and four readers' digests | Held |
| 5. No append is lost silently | 8,236 unknown outcomes resolved as committed and 2,997 as not applied, all as in the table; the rest had keys | Held |
| An idempotency key commits once | 19,659 duplicates, all with the position of the row | Held |
| Deletes and counters are atomic with their transaction | One marker per account; the counter equals the number of rows in every read | Held |
| The feed has each commit once and in order | 348,967 events, against the rows in each page's range | Held |
| A lagging or restoring reader decides alike | No divergence in over 20,000 digest comparisons between readers; `log verify` | Held |
| An empty or older disk catches up | One of each under load; no entry missing at the end | Held |
| A full disk applies nothing | 155,803 `DISK_FULL` answers | Held |
| After a power loss of all nodes the cluster serves unaided | Six times | Held four times. **Not on full disks**, twice |
| A client leaves a failed gateway within 1 s | The table below | **Not an isolated one**, four times in four |

### Third faults

A gap is the longest time in which a probe got no commit, in ms, and each figure is one event. Without a fault it was 25 to 55 ms per
gateway, but four gaps of about 110 ms for all clients occurred between faults. "Others" is the worst renewed probe of another gateway, with
a target of 100 ms. "Own" is the worst probe at the affected gateway, with a target of 1 s. Partitions and pauses lasted 5 to 10 s.

| Fault of a gateway | Others | Own |
|---|---|---|
| Cut off from one stripe | 62, 70, 57 | 70, 76, 71 |
| Two of the four cut off from one stripe | 76, 61 | 107, 82 |
| Cannot send to any storage node | 86, 71 | 822, 811 |
| Cut off from all storage nodes | 68, 64 | 815, 826 |
| Does not hear the storage nodes | **111** | 753 |
| Cut off from the layout servers; from the readers | 77; 38 | 792; 821 |
| Paused | 34, 33, 37 | 686, 678, 670 |
| Power loss; killed | 37; 62 | 453; 91 |
| Cut off from all servers; from all but one reader | 34; 62 | **8,656; 8,749** |
| In a minority of five machines with the sequencer | 670, 644, which is the failover | **8,835, 8,953** |

The repeated gaps of the second audit are gone: none of these partitions caused more than one gap above 100 ms for all clients together.

| Other fault | Gap of the worst probe, ms |
|---|---|
| Two replicas of a stripe cannot send to gateways and readers | 81, 113 |
| Sequencer killed; paused; cannot receive | 92, 133; 659; 989 |
| All layout servers paused for 1.3 s, up to 0.7 s apart | 1,138, 907 |
| Storage node: power loss; power loss and a disk 30 s older | 85; 56 |
| Storage node killed at a trim, and one of the other stripe loses power, while a reader catches up | 54 |
| 2% loss, 3 ms delay, reordering and duplicates on all servers | 259 |
| Reader paused for 75 s, 1.2M records behind | 54. It caught up in 7 s, at 14 times the append rate |
| Reader overtaken by trim, and again during its restore over a link of 80 Mbit/s | 68. It restored again, and served 41 s after the pause |
| Power loss of all servers for 30 s | Commits 15 s after the restart |
| The same with slow disks, and again 8 s into the restart | 16 s after the second restart |
| The same during a requested checkpoint, with one storage and one layout disk then emptied | 13 s after the restart; then 10 s of `DISK_FULL`, which ended unaided |
| Full disks, and the checkpoint's writer killed at 55% | 15.6 s. The other replica, itself just restarted, reused 722 chunks |
| Full disks, and a power loss of all servers during the checkpoint | **69 s and 48 s, each until space was freed by hand** |

Gateways kept their clients through five failovers with gaps of up to 1.1 s: the 12 connections of `onsale` made no new connection attempt. In a sixth,
its 64 connections made three. During the outage of 30 s these 64 made 3.5 attempts per second each, and 1.1 in the 16 s after the restart.

### Third findings

- **An isolated gateway keeps its busy clients, and fails their calls with `OVERLOADED` ([since fixed](../decisions/gateway-failover.md#an-isolated-gateway)).** To repeat it, cut one gateway off from
  all other servers under `onsale` load, but not from its clients. Its `gateway_ready` was 0, yet a probe of 100 commits/s stayed and got no commit for the
  whole partition of 8 s, and some connections of `onsale` stayed too. The cause is from the code, not from a trace. Without a reader for every shard,
  `Gateway.getLogStallNanos` returns 0, so admission control takes the stall for an overload. Each refusal counts as a reply, so the client
  sends no ping. `GatewayHealth.shouldRefuseRequests` would move it, but needs answers from working gateways, which an isolated one never gets.
- **A power loss of all servers during a checkpoint on full disks needs an operator (open).** A file took each disk's headroom and left the reserve of
  about 480 MB, for checkpoints of 325 MB per stripe. The power loss came 6 s later. After the restart the replicas reported
  `storage_disk_full` 0 for some seconds, probably because the reserve is only a fifth of the disk until readers report a checkpoint size. Waiting commits entered the log: in the second case
  `log read` showed 638 in the first offsets of the new epoch. So the interrupted checkpoint could not be resumed, and a new one ran the disks
  down to 33 MB and stopped. `status` named the full disks and the remedy, and commits resumed within a second of freeing space.
- **`log verify` does not report offsets that a trim removes while it runs.** The first final run printed `complete` for 78,585 offsets, but a
  trim overtook it and it compared about 14,000 entries. Only the nodes' counts show that. The run in the table above is the second.

The manual now states the first two.

### Third audit: not checked

- A lag of 5 million entries, 40 million records, 60,000 clients, tolerance 2, latency objectives and starvation on hot records.
- `log verify` of offsets that were trimmed before the end. The final log was mostly a checkpoint.
- Whether a connection used both gateways during a gradual return. The client's counters were not recorded.
- Clock jumps, more than f lost disks, torn sectors, bit flips, failed fsyncs and `MEMORY_FULL`.
- The HTTP API, backup and restore, access control, size limits, online changes, and the 24 hours of idempotency keys.

### Recheck

A fourth model that had written none of the code repeated part of this audit on the archive of `2e3ff96`, which fixes the isolated gateway.
The fix held in five partitions of five, and there was no lost commit and no wrong answer. The cluster shape, ledger, probes and checker were the same, but the disks
had 8 GiB. The ledger ran for 5 minutes beside `onsale` with 14,000 visits/s on 64 connections. Gaps are in ms, as [above](#third-faults).

| Fault | Others | Own |
|---|---|---|
| Gateway cut off from all servers for 8 s | 60, 38, 67 | 828, 831, 821 |
| The same, from all but one reader | 48 | 837 |
| Gateway in a minority with the sequencer, a storage node and a reader | 838, which is the failover | 880 |
| Sequencer paused for 5 s, worst probe | 703, 528 | |
| Power loss of a storage node, worst probe | 49 | |
| Power loss of all servers within 2 s, for 13 s | Commits 21 s after the restart, unaided | |

In each partition `onsale` made 16 connection attempts within one second, which is one gateway's share. In the two pauses it made none, and no gateway's
`gateway_refusals` rose. Before they moved, the isolated gateway's probes still had 35 to 37 calls fail with `OVERLOADED`, in nine cases of ten.
The failover in the minority partition and the restart were slower than in the third audit. At the restart, the readers of one shard replayed the whole log, of over 3 million commits.
Two gaps of about 110 ms for all clients occurred between faults. One gateway logged an `epoll_ctl` error after the restart and closed that connection; the cause was not investigated.

The checker found no anomaly in 267,960 commits, 52,907 reads, 31 table scans, 3,390 unknown outcomes and 65,003 feed events, and it detected all 16 controls.
The `onsale` audit passed. `log verify` found no difference in all 196,443 offsets, with three copies of each entry; nothing had been trimmed.

Not repeated: full, empty and older disks, trim, faults of readers, the other partitions, packet loss, `sealstore check` and the control for unsynced files.

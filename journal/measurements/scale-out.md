# Scaling out

## One run from many load generators

A process here may open 20,000 files, and 60,000 clients need a connection each. Independent `bench` runs would not do:
one run's audit would see another's transactions in flight, and percentiles cannot be averaged.

The generators synchronize through records in the store under test, which needs no further port or credential. Each has
an explicit index, because a counter of arrivals would keep the entries of an interrupted run (reasoned, not built).
A follower writes a random token, the leader answers with its own, and every later record carries the leader's token, so
old records are ignored. Each second's histograms and a bit set of the milliseconds with a commit are merged exactly.
The generators leave the start barrier up to one poll (5 ms) and one read apart, so a merged commit gap can be too short
by that much.

At first each follower scanned the holds to check its own clients, which reads 5M records once per generator. Followers
now send the leader their expectations, 9 bytes per booking, and there is one scan.

## What grows faster than the cluster

`MessageCensus`, in the simulator's tests, counts messages by type. Its arguments are stripes, shards and gateways.

| Messages per second, idle | 70 nodes (6, 8, 27) | 999 nodes (100, 100, 490) | Grows with |
|---|--:|--:|---|
| `PollReader` and its reply, before | 43,200 | 9,800,000 | gateways x readers |
| `PollReader` and its reply, now | 7,776 | 196,000 | gateways |
| `SubscribeEntries` | 384 | 80,000 | readers x stripes |
| `Heartbeat` | 3,850 | 54,945 | nodes x layout nodes |
| `Trim`, before | not run | 60,600 (292 MB/s) | readers x storage nodes x shards |
| `Trim`, now | 56 | 804 (3.9 MB/s) | storage nodes x shards |
| Size of a layout | 470 B | 6,122 B | storage nodes |

**Trims** were the surprise: each carries the anchor, which lists every shard's checkpoint. A storage node now hears from
the readers of one shard, and already copied missed trims from its peers.

**Polls** at 999 nodes were 24,500 a second for each reader, which is most of a core. A gateway now polls its two verdict
sources, the readers that it waits for without signs of progress, and two others in turn. The first version judged a
reader's lag from any reply, but a table scan's replies carry an old snapshot, so only a poll's reply can show lag.

**A seal is cheap.** From killing the sequencer to the next commit took 7 simulated ms with 6 stripes and with 100:
one `Sealed` of 88 bytes per replica, in parallel. Announcing the layout costs more, 6.5 MB in one run and 19 MB in
another, because every heartbeat of the old epoch is answered with it. The simulator charges no CPU time, so these times
count only round trips and fsyncs. It needed three minutes for the 999-node run.

**Each entry** causes one `PushEntry` per reader, and the number of entries grows with the gateways. That product is the
one that matters under load.

**150 real processes** (30 stripes, 12 shards, 32 gateways) ran on 20 shared CPUs in 21.7 GB. They started in 58 s, with two
extra epoch changes, and passed an audit at 1,135 commits/s. Half a minute after the start an idle node still used 6% of a core,
a layout server 18% and the sequencer 27%, so the CPUs were nearly saturated. The longest gap, probably a sequencer kill, was 1.6 s.

## On separate machines: 35,000 commits/s at first

The goal was 250,000 commits/s on 128 server cores. The first attempt sustained 35,500 for 240 s on 64 machines of 2
cores, at a cold p99 of 330 ms. The machines were virtual, on shared hosts, and their network is a tunnel that runs on
their own cores. All experiments below used TLS and a connection per client. They ran on a build whose intervals and
arrival rate could be changed while it ran. Each figure is one sample of 4 to 6 s without an audit, and p99 is the median
of the per-second cold p99 values of the generators (in the first two tables, of one generator, whose commit rate is
multiplied by the generator count).

### 16 machines of 2 cores

3 layout, 3 storage, 4 readers, 6 gateways; 10M records, 15,000 clients on 6 generators.

| Visits/s | Commits/s | p99, ms | Gateway machine: process, rest, stolen (% of a core) |
|--:|--:|--:|---|
| 13,500 | 12,300 | 57 | 34, 88, 17 |
| 13,500, during the first checkpoint | 8,800 | 540 | 58, 77, 22 |
| 27,000 | 20,200 | 117 | 40, 85, 23 |
| 45,000, during the first checkpoint | 17,800 | 1,300, with rejections | 54, 87, 41 |

The plan had assumed 34,000 client round trips/s per gateway machine. One saturated at about 15,000, with its event loop
half idle: the tunnel and the kernel took more than the process. Longer batch intervals, paced writes to readers and a
1 ms minimum loop period changed nothing at 27,000 visits/s (p99 137, 153 and 173 ms), since most packets are clients'.
The checkpoint after the load put 40 to 60 MB/s on the single stripe.

### Wrong guess: fewer, larger machines

The tunnel's CPU time hardly rose with the load, so sharing it among several nodes looked cheaper. 15 machines of 8 cores
each ran a storage node and three or four gateways, 8 of them a reader too; 40M records, 60,000 clients.

| Gateways | Visits/s | Commits/s | p99, ms |
|--:|--:|--:|--:|
| 52 | 30,000 | 17,000 | 280 |
| 52 | 60,000 | 33,200 | 360 |
| 52 | 120,000 | 23,400 | 3,600, with rejections |
| 15 | 30,000 | 17,100 | 89 |
| 15, 2 ms batches | 60,000 | 28,100 | 117 |
| 15, 2 ms batches | 90,000 | 38,400 | 280 |

Half of the cores stayed idle, so the limit appears to be a machine's packet rate, not its cores. The rows with 15
gateways also have another sequencer machine, because the first lost a whole core to steal time; the two effects were not
separated.

### 64 machines of 2 cores

3 layout, 12 storage, 16 readers, 33 gateways; 24 generators. With 33 gateways an entry holds two to six records, and the sequencer's
machine saturates at about 13,000 sent messages/s even at 18,000 commits/s. So pacing was tried again:

| p99 in ms, at visits/s | 30,000 | 60,000 | 75,000, alternating | 105,000 | 150,000 |
|---|--:|--:|--:|--:|--:|
| Commits/s | 18,400 | 33,000-37,000 | 41,000-46,000 | 57,000-59,000 | 69,800 |
| Default: at most 1 ms between batches and barriers | 103 | 120, 123 | 438, 191, 203 | 977 | |
| A fixed 4 ms (6 ms at 75,000) | 93 | | 382, 230, 160 | | |
| 4 to 8 ms, with paced pushes and releases | 90 | 107, 99 | 578, 272, 142 | 421 | 1,102 |

From 105,000 visits/s on, gateways refused requests; one sample with 4 ms batches fell to 32,800 commits/s and 2,400 ms.
Pacing halves the entries and lowers the mean commit latency by 10 to 25%, but in the alternating samples its effect on
p99 is smaller than the drift of the machines. No default was changed. A minimum hole timeout of 100 to 150 ms instead
of 25 ms removed nearly all of 60 to 170 holes a second, without a visible gain either.

### What it did fix

The audit of 10M records had not finished after a minute, because a table scan had one page in flight. It now reads up to
eight shards at once, and the audit of 40M records on the 64 machines takes 65 s.

### What the audited runs showed

- **The disks filled.** The log is trimmed only after the next checkpoint is complete, and a checkpoint starts when the
  log has grown by twice its size. With 8 GiB disks in four stripes, the checkpoint (13 MB/s per reader on average) took
  the free space down to the 2.8 GB reserve, and commits were refused for 3.7 s. See [disk space](../decisions/disk-space.md).
- **A checkpoint doubles p99** (137 to 272 ms), because all shards write at once: 57 MB/s per storage node against 5.
- **Overload halves the throughput.** At 400,000 visits/s the cluster committed 30,300 a second, against about 58,000
  at 105,000. A refusal costs a gateway the same packets as an answer, which is the likely cause.

### What limits throughput and p99

- **Throughput: packets at the gateways.** A commit costs a gateway about nine sent messages, half to clients and half to
  readers, and they hardly ever share a packet. The plan assumed 2.7 client round trips per commit. But the 200 hot seats
  are always taken at these latencies, so nearly all hot visits are declined and a visit yields 0.6 commits. No process
  used more than about 70% of a core on the 64 machines once it was warm. On this network, 250,000 commits/s is out of reach of 128 cores
  for any tuning that was tried; what an ordinary network card would allow was not measured.
- **Median latency: the sequencer's machine.** Each read barrier, grant, acknowledgement and release passes through it,
  and their number follows the gateway count rather than the load.
- **p99: the slowest gateway** (inferred). Release is in order, and one of 33 machines always has much steal time, up to
  0.9 of a core. Garbage collection adds to it: in the 240 s run, gateways paused for 7 ms at the median and up to
  38 ms, and readers for 8 ms and up to 152 ms.

## What a packet costs there

All of the tuning above had been blind, because the cost of the network was a guess. So it was measured by itself, with a
C echo server on epoll and 200-byte messages, in samples of 4 to 5 s. The tunnel is one thread per machine, and it merges
what is sent to one machine at about the same time into one outer packet.

| Server | Peers | Connections | Offered round trips/s | p99, ms | Outer packets/s, in | Machine, % of a core |
|---|--:|--:|--:|---|--:|--:|
| 2 cores | 4 | 4 | 2,000 | 4.5 | 1,900 | 45 |
| 2 cores | 16 | 16 | 8,000 | 15 | 7,100 | 96 |
| 4 cores | 16 | 16 | 32,000 | 7 | 15,400 | 189 |
| 2 cores | 16 | 1,600 | 30,000 | 314, saturated | 4,500 | 103, and 37 stolen |
| 2 cores, two machines | 1 | 2,000 | 30,000 | 42, 157 | 3,900, 1,800 | 111, 125 |
| 3 cores, two machines | 1 | 2,000 | 30,000 | 5, 10 | 3,600, 2,500 | 135, 127 |
| 3 to 6 cores, six machines | 1 | 3,750 | 45,000 | 9 to 20 | 2,200 to 3,500 | 129 to 162 |
| 3 to 6 cores, six machines | 1 | 3,750 | 60,000 | 112 to 701, saturated | | tunnel thread 69 to 99 |

- **Peers cost more than messages.** An outer round trip costs the machine 120 to 220 us, and an inner one about 30 us.
  The first attempt had spread every generator's clients over all gateways, so hardly any two packets were merged.
- **No machine exceeds about 45,000 round trips/s,** however many cores it has. I had begun to design a gateway with
  several socket threads; this made it pointless.
- **Two cores are too few.** The host's work for a machine counts against its cores, so it is throttled above about 110%.
- The probe's first version accepted one connection per iteration, and its 900 ms tails were wrongly blamed on drops.

**The roofline.** `onsale` needs 3.3 to 3.9 client round trips per commit. 250,000 commits/s would take 19 to 22 machines of 3
cores even for the C program, with no TLS, no log and no readers. A gateway needs 38 us of its loop per round trip (system
calls 17, TLS 9, Netty 7, its own code 5) and saturates near 6,000 commits/s, so it takes 42 machines, or 126 cores, for the
gateways alone.

## Redesign for fewer packets

24 gateways of 3 cores, 3 stripes, 3 or 4 shards, 40M records, 60,000 TLS connections, and one generator per gateway.
Samples of 4 to 7 s on a build that could be changed while it ran; p99 is the median over generators and seconds.

| Change | Gain by itself |
|---|---|
| A machine's clients prefer one gateway, and gateways have 3 cores | Not separated from the slots. Together: from 35,500 commits/s at 330 ms to 79,500 at 62 ms, and saturation from about 58,000 to 125,000 |
| Batches and barriers in shared slots of 4 ms instead of every 1 ms | At 106,000: p99 from 102, 93, 94 to 78, 85, 86 ms. 6 ms gave 84; 2 ms gave 72 against 62 ms at 79,000 |
| Barriers overlap, and ask only f+1 replicas | Not measured alone. Without the overlap, a round longer than a slot would skip the next one |
| One loop iteration per millisecond (`LoopPacer`) | **A loss:** p99 from 74, 76, 71 to 78, 85, 86 ms, for 6 to 12% less CPU. The first sample had shown a gain, while two gateways were starved. It stays, at 500 us, for its gain [on one machine](single-host.md#pacing-the-loops) |
| The same for storage nodes, which have few peers | None: 84, 87, 89 against 78, 85, 86 ms |
| One verdict source instead of two | None: 96 against 87 ms |
| Holds that skip the barrier | None at 62,000 (65 against 59 ms), a loss at 90,000 (88 against 70 ms), since each decline then needs a validation |
| Reads without a barrier also wait for the slot (48 gateways) | Unclear: 78 against 66 ms at 119,000, and 60 against 80 ms at 176,000. Not kept |
| [Staged appends](../decisions/append-path.md#decision) | Commit latency a fifth to a third lower, and immunity to a starved gateway |

Two things that had just been added for faults made overload worse, and only the large cluster showed it: gateways
[redirected clients to each other](../decisions/gateway-failover.md), and late checkpoints [wrote 100 MB/s per shard](../decisions/disk-space.md).

Reasoned and not built, because none would close a gap of 2x:

- Returning fresh values with a conflict would save the retry's read, about 9% of the round trips.
- A client could serve `pay` from its own last commit and let replay validate it, about 13%. Real customers pay minutes
  after the hold, when that snapshot is too old, so it would mostly help the benchmark.
- The sequencer could send the watermark to the reader instead of the gateway, which saves one hop of a read's four.

## The audited runs after the redesign

The figures are [below](#the-figures-of-version-010). All three clusters ran at the same time, on 251 machines.

- **They were slower than the samples.** The full cluster's median cold p99 over 600 s was 152 ms at 117,000 commits/s, where
  an earlier cluster of the same shape had given 95 ms at 116,000, and 131 ms at 143,000. The machines had more steal time, and
  checkpoints now run all the time. The causes were not separated. A few samples met the objective (41 ms at 75,000), no run did.
- **The hot partition is a hot shard.** With 4 shards of 2 replicas and 48 gateways, the ceiling was 227,000 commits/s: one
  reader answered 330,000 requests/s and the others about 70,000. Three replicas moved it to about 255,000.
- **Replay slows down with latency.** It took 1.4 to 2.2 us per commit there. A generation of the conflict table covers 70 ms at
  this rate, so a snapshot of 100 to 200 ms searches several, and only the newest is prefetched. That was a seventh of a reader's
  time. They are now [searched per entry](../decisions/conflict-table.md#fourth-round-snapshots-of-200-ms).
- **Reads move too readily.** At the ceiling, gateways moved 85,000 reads a second from readers that were 20 to 40 ms behind,
  which only added load; see [reader selection](../decisions/reader-selection.md).
- **A power loss of every server** left the cluster in overload for a minute after it could serve; see
  [restart time](restart-time.md).

## Faults at the full rate

The large cluster had no reserve at 250,000 commits/s. With the faster replay and the new rule for moving reads, and with four
replicas per shard and 60 gateways, 316 cores carried 255,000 commits/s without a refusal. Moved reads fell from 85,000 to about 1,700
a second. The changes and the added machines were not separated, and the new ceiling was not searched.

There were two runs, and both audits passed. The second has the [changes to the restart](restart-time.md), and is the one in
[the table below](#faults-under-load). The first was worse:

| Measure | First run |
|---|---|
| Median of the per-second cold p99, between faults | 115 to 150 ms |
| Power loss of the sequencer | A gap of 658 ms and one of 358 ms from a second epoch change; usual latency after 6 s |
| Sequencer paused | Gaps of 595 and 262 ms; usual latency after 5 s |
| Partition that includes the sequencer | 563 ms; usual latency after 4 s |
| Gateway lost; storage machine destroyed | At most 47 and 58 ms; the repair took 110 s |
| Power loss of every server | The full rate was not back after 85 s |

The spare that replaced the storage node held 6.1 GB where its peers held 3.2 GB, and once logged a full disk. Copied entries share
files with new ones, so none of those files can be deleted until the trim has passed the end of the repair.

[A run on 1,000 machines](thousand-machines.md) followed later.

## The figures of version 0.1.0

| Cluster | Layout | Storage | Readers | Gateways | Server cores | Records, clients |
|---|---|---|---|---|--:|---|
| Quarter | 3 x 3 cores | 3 x 3 | 2 x 3, 1 shard | 6 x 3 | 42 | 10M, 15,000 |
| Full | 3 x 4 | 9 x 3 | 6 x 3, 3 shards | 24 x 3 | 129 | 40M, 60,000 |
| Large | 3 x 5 | 18 x 3 | 12 x 4, 4 shards | 54 x 3 | 279 | 40M, 60,000 |
| With reserve | 3 x 5 | 19 x 3, one a spare | 16 x 4, 4 shards | 60 x 3 | 316 | 40M, 60,000 |

Each machine runs one node with the default settings: TLS, fsync, checkpoints and trim. Each client has a connection, and
the loop is open. Every gateway has a load generator of 3 or 4 cores whose clients prefer it. The network is a tunnel on the
machines' own cores, with an idle round trip of 2 ms. A storage node has 8 GiB in the last two clusters and 24 GB in the others,
and an fsync under load took 1.5 to 4.4 ms. The hosts were shared and their processors differ by up to a factor of two; the
tenth of the machines with the most steal time was left unused. Each row is one run.

| Cluster | Time | Visits/s | Commits/s | Cold p50 | Cold p99 | Hot p99 | Rejections/s | Longest gap | Audit |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| Large | 600 s | 450,000 | 252,000 | 75 ms | 330 ms | 664 ms | 4,343 | 754 ms | passed |
| Full | 600 s | 200,000 | 117,100 | 47 ms | 185 ms | 401 ms | 340 | 108 ms | passed |
| Full | 30 s | 70,000 | 34,300 | 25 ms | 64 ms | 84 ms | 0 | 11 ms | passed |
| Full | 30 s | 270,000 | 108,000 | | seconds | | many | | interrupted |
| Quarter | 600 s | 50,000 | 35,600 | 34 ms | 150 ms | 260 ms | 22 | 95 ms | passed |
| Quarter | 30 s | 17,500 | 11,700 | 27 ms | 77 ms | 86 ms | 0 | 14 ms | passed |
| Quarter | 30 s | 85,000 | 34,300 | 73 ms | 315 ms | rejected | 893 | 60 ms | passed |

- The 30 s runs reused the data, in which more seats were sold, so fewer visits commit.
- Rejected transactions count as unanswered, so p99.9 is unbounded in the long runs of the full and large clusters.
- With four times the gateways, the full cluster commits 82% of four times the quarter's rate in the long runs, and 79% in
  the overloaded ones.
- All clients of a cluster connected at once, and had their first answer within 4.7 s.
- The large cluster was at its ceiling, which is the readers' thread. It was 71 to 94% busy, half of that with replay, which
  every reader does for every commit. These runs predate `bdd712e`, whose readers replay faster; its ceiling is not known.

### Faults under load

One run of the cluster with reserve on `20b7663`, at 450,000 visits/s and 255,000 commits/s. Between faults it refused nothing, and the
median of the per-second cold p99 was 75 to 115 ms. That misses the objective, so the table gives the time until that level was back.
The 60,000 clients connected in 1.9 s, and the audit passed. [An earlier run](#faults-at-the-full-rate) was worse.

| Fault | Commit gap | Recovery | Refused transactions |
|---|--:|---|--:|
| Power loss of the sequencer | 510 ms | Usual latency after 4 to 5 s | 207,000 |
| Sequencer paused | 544 ms | Usual latency after 4 s | 12,000 |
| Storage machine destroyed | 69 ms | Fully replicated after 83 s | none |
| Power loss of a gateway | under 40 ms | | |
| Reader paused until it was 5.4M transactions behind | none | Caught up after 11 s | |
| Partition of the sequencer, a storage node, a reader and a gateway | 834 ms | Usual latency after 5 s | 168,000 |
| Power loss of every server | until 33 s after the restart | All shards after 54 s, full rate after 56 s, usual latency after 70 s | until 62 s |

The last fault left 37,108 calls with an unknown outcome at their timeout. Its [duration](restart-time.md) is that of
the shard with the oldest checkpoint.

A smaller cluster, at 68,000 commits/s, had two storage nodes per machine, in different stripes. The power loss of one such machine caused no gap above 60 ms.

## The figures that the manual gave before 0.4.0

| Records, TLS connections | Build | Server cores | Seconds | Commits/s | Cold p50 | Cold p99 | Hot p99 | p99.9 | Refusals/s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 40M, 60,000 | `6ddd48bd` | 237 | 600 | 256,281 | 41 ms | 113 ms | 274 ms | 397 ms | 0 |
| 40M, 60,000 | 0.2.0 in development | 186 | 125 | 253,328 | 50 ms | 177 ms | 414 ms | 565 ms | 0 |
| The same, [one round trip](../../docs/client.md#one-round-trip-transactions) | 0.2.0 in development | 126 | 60 | 235,374 | 86 ms | | | | 12,780 |
| 40M, 60,000 from [927 machines](thousand-machines.md), with a sequencer failure | `5a3024f3` | 285 | 300 | 254,797 | 48 ms | 141 ms | 281 ms | 643 ms | 367 |
| 10M, 192 | `6ddd48bd` | 51 | 20 | 51,640 | 17 ms | 44 ms | 57 ms | 72 ms | 0 |
| The same on [PostgreSQL](peers-on-separate-machines.md), on other such machines | PostgreSQL 18.6 | 24 | 20 | 9,567 | 8 ms | 24 ms | 26 ms | 47 ms | 0 |

| Fault | Longest commit gap | Recovery | Refused transactions |
|---|--:|--:|--:|
| Power loss of the sequencer | 561 ms | 5 s | 21,000 |
| Sequencer paused | 535 ms | 5 s | 477,000 |
| Storage machine destroyed | 128 ms | 1 s | none |
| Power loss of a gateway, for the other gateways' clients | under 70 ms | 0 s | none |
| Reader paused for 5M transactions | under 70 ms | 0 s | none |
| Partition of the sequencer, a storage node, a reader and a gateway | 649 ms | 3 s | 16,000 |
| All servers killed, and restarted after 3 s | 66 s | not measured | all meanwhile |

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
| `PollReader` and its reply | 43,200 | 9,800,000 | gateways x readers |
| `SubscribeEntries` | 384 | 80,000 | readers x stripes |
| `Heartbeat` | 3,850 | 54,945 | nodes x layout nodes |
| `Trim`, before | not run | 60,600 (292 MB/s) | readers x storage nodes x shards |
| `Trim`, now | 56 | 804 (3.9 MB/s) | storage nodes x shards |
| Size of a layout | 470 B | 6,122 B | storage nodes |

**Trims** were the surprise: each carries the anchor, which lists every shard's checkpoint. A storage node now hears from
the readers of one shard, and already copied missed trims from its peers.

**Polls** remain. At 70 nodes a reader answers 1,350 a second. At 999 it would be 24,500, which is most of a core, so
that cluster is not usable as it is. A gateway would have to poll only the readers that it is waiting for.

**A seal is cheap.** From killing the sequencer to the next commit took 7 simulated ms with 6 stripes and with 100:
one `Sealed` of 88 bytes per replica, in parallel. Announcing the layout costs more, 6.5 MB in one run and 19 MB in
another, because every heartbeat of the old epoch is answered with it. The simulator charges no CPU time, so these times
count only round trips and fsyncs. It needed three minutes for the 999-node run.

**Each entry** causes one `PushEntry` per reader, and the number of entries grows with the gateways. That product is the
one that matters under load.

## On separate machines: the target is missed

The goal was 250,000 commits/s on 128 server cores. The best sustained figures are in [sizing](../docs/sizing.md), and
are about a seventh of that. The machines were virtual, on shared hosts, and their network is a tunnel that runs on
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

The cluster of [sizing](../docs/sizing.md). With 33 gateways an entry holds two to six records, and the sequencer's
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
  the free space down to the 2.8 GB reserve, and commits were refused for 3.7 s. Not fixed; it needs larger disks.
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

### Next

1. Send a batch to its stripe together with the grant request, so that a slow gateway leaves no hole and stalls nobody.
2. Let a grant carry the watermark, so that a busy gateway's barrier needs no packets of its own at the sequencer.
3. Have a gateway prefer one replica per shard, which halves its links and lets reads share packets.
4. Stagger the shards' checkpoints, and start them earlier on small disks.
5. Repeat the pacing comparison in runs of minutes, and the whole measurement on a network that costs no CPU.

Not run: a scaling curve within the latency objective, ten minutes of load, the other faults under load, and 1,000 machines.

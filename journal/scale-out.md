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

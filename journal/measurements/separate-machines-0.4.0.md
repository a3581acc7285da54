# The full on-sale of 0.4.0 on separate machines

## The question

One host of 32 CPUs, which also runs the generator, saturates near 243,000 commits/s with 40M records, on 256 connections over loopback. It cannot show what 60,000 TLS connections
and a real network cost, or which role runs out first when each has its own machines.

**Does 0.4.0 carry 250,000 commits/s from 60,000 TLS connections on at most 128 server cores, at which latency, and which role limits it?** The smallest cluster that answers this is the
goal's own: 126 server cores, and 24 generators of 2 cores.

## First attempt: cec51e00

The servers were 3 layout nodes and sequencers of 4 cores, 2 stripes of 3 storage nodes with 3 cores, 3 shards of 2 readers with 4 cores, and 24 gateways with 3 cores. The machines were virtual, on shared hosts, and their network is a tunnel on their own cores.
Single machines lost up to 1.6 cores to steal time. A probe that only sends the messages of `onsale`, with a busy wait for each role's work, carried 250,000 commits/s there at a cold p50 of 22 to 23 ms and a p99 of 135 to 196 ms.

| Run, 430,000 visits/s | Commits/s | Cold p50 | Refusals/s | Conflicts/s | Epoch changes | Audit |
|---|--:|--:|--:|--:|--:|---|
| 24 generators, 90 s | 153,639 | 250 ms | 113,672 | 57,440 | 6 | passed |
| 48 generators, 70 s | 151,994 | 170 ms | 59,653 | 82,021 | 8 | passed |

**The answer was no.** Loading 40M records took 56 s. The limits were these:

- **The sequencer's loop was saturated,** and 45% of it was the [reservation queue](../decisions/fairness.md#a-crowd-behind-slow-holders). The way to the sequencer took 29 ms in the median.
- **The busy sequencer was replaced as slow.** Its successor ran cold code, and was declared down within a second. No fault was injected.
- **Gateways' machines were two thirds busy,** 80% of a core in the process and 125% in the tunnel, and each hop took 6 to 13 ms. Of the process, sockets took 38%, TLS about 25% and the gateway's logic about 25%.
- **One gateway [repeated](../decisions/read-barrier.md#collisions-on-a-slow-network) 57% of its reads.**

Three mistakes of the method make these figures too low. Generators of 2 cores were saturated with 2,500 connections each. The servers' warm-up yields to load, and ended only after 5 minutes.
And both runs followed an interrupted one on the same data, so a third of the cold visits found free seats, instead of 44%.

## Second attempt

Since then the reservation queue, the write bounds, the gateway's request state and the detection of a slow sequencer have changed, and checkpoints have become files.
One host shows neither the saturated sequencer nor the transfer of files over a network that commits share. **Does the same number of cores now carry the load without an epoch change, on three stripes of 8 GiB disks?**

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

The build was the first with checkpoint files, before their writing was spread over the interval. The nine storage nodes had 2 cores each, and the 24 generators 3. The data was fresh, and the servers had up to 100 s for their warm-up, which 12 of 42 did not finish.
Directly before, the probe had a cold p50 of 21 to 22 ms and a p99 of 253 to 492 ms. It was not repeated afterwards.

| 420,000 visits/s for 150 s, one run | |
|---|---|
| Commits/s | 234,231, audit passed |
| Cold p50 | 107 ms; the p99 of one generator was 130 to 620 ms |
| Refusals/s, conflicts/s | 7,192 and 117,160 |
| Epoch changes | None in the run, and one after the load of the data |
| Fullest disk, at one sample | 6.2 of 8 GiB. One gateway that was checked refused nothing for space. |
| Loading 40M records | 27 s, shared by the generators |
| Repeated reads at one gateway | 7%, from 57% |

**Nearly, but not the latency.** The method changed too, so the gain over the first attempt is not the code's alone.

| Busy, % of a core | Loop | Process | Machine |
|---|--:|--:|--:|
| Sequencer | 65 | 89 | 204 of 400 |
| Storage | 20 to 29 | 29 to 44 | 94 to 128 of 200 |
| Reader | 62 to 82 | 140 to 167 | 239 to 263 of 400 |
| Gateway | 73 to 90 | 76 to 93 | 185 to 218 of 300 |

The gateways are the limit now. Each hop between a gateway and another role takes 11 to 17 ms, and the others 2 to 4, so the queue is in the gateway's loop or its tunnel. 37% of that loop is `send` and `recv`, most of the rest TLS.
At this latency the hot seats add 117,000 conflicts a second, which the probe does not have, and 30,000 reservations caused 3.2 million of them. What remains to try: fewer packets between gateways and readers, a cheaper way through TLS, and a bound on the time that slow clients reserve a key.

### Faults

A second run on that data offered 300,000 visits/s, about 146,000 commits/s. Its audit passed, with 30,370 unknown outcomes. Storage nodes lost their unsynced writes in each power loss.

| Fault | Result |
|---|---|
| Power loss of the sequencer; its successor paused for 3 s; power loss of a storage node; their returns | No generator saw a refusal. The cold p99 of one was 0.4 to 0.7 s for one or two seconds, and about 0.1 s otherwise. |
| Power loss of a reader, restarted after 5 s | No refusal while it was down. **From its start on, refusals came and went for 30 s,** during which a gateway was also restarted. It had not loaded its records by then. |
| All servers killed, and restarted after 2 s | The first commit came after 39 s, and the rate stayed below a third. Readers replayed from 23 s on, and had all records after 87 to 116 s, when the load had ended. Six further epoch changes were for stalled requests. |

So a reader that serves before it has loaded is not enough: under full load, its lookups and the load of its files compete with the commits, and neither is limited. Which resource ran out was not measured.

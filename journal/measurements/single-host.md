# 40M records on one machine

The goal was 500,000 commits/s of `onsale` on 32 CPUs within the latency objective, and at least 250,000. Neither is
met: 250,000 is reached, but not within the objective ([figures](one-host-before-0.4.0.md#one-machine-of-32-cpus)). The figures
before [the five-minute runs](#the-five-minute-runs) are single runs from before `73f6b11`, on a quiet virtual machine with touched memory, and unaudited
unless marked. [The last section](#version-020) has the current state.
Three earlier obstacles have their own pages: the [load generator](../decisions/overload.md#the-load-generator-sustained-its-own-overload),
[new memory](../decisions/garbage-collection.md#nineteen-nodes-on-one-machine) and [socket writes](../decisions/socket-io.md#lingering-again-at-twice-the-load).

## Budget per commit

Microseconds of user + system time. The compiler is still at work in the short runs.

| | 2 connections | 256 connections | 60,000 connections |
|---|---|---|---|
| Shards, gateways | 1, 2 | 4, 8 | 2, 12 |
| Records, commits/s | 4M, 242,000 | 8M, 267,000 | 40M, 93,000 with a burst |
| Gateways | 4.9 + 2.8 | 10.5 + 9.9 | 32.4 + 66.6 |
| Readers | 6.8 + 1.3 | 16.0 + 4.2 | 14.1 + 5.5 |
| Storage | 2.5 + 4.7 | 2.9 + 5.8 | 5.4 + 12.8 |
| Sequencer and layout servers | 1.1 + 0.8 | 1.0 + 0.9 | 2.3 + 1.5 |
| Compiler and collector | 2.8 | 5.3 | 11.4 |
| **Servers** | **27.8** | **56.5** | **152.1** |
| Load generator | 6.9 + 1.0 | 12.3 + 6.4 | 35.4 + 52.7 |
| Socket writes of gateways | 0.14 | 0.64 | 4.4 |

- The generator's user time nearly doubles from the first column to the second with the same code. Its profile is flat
  and led by the first access to each request, so cache misses are the likely cause. No counters were available.
- Each of eight readers replays every conflict section, and a read of seats and their hold goes to two shards.
- At 70 us per commit with the generator, 32 CPUs end near 450,000 commits/s (computed). In a burst of three times the
  rate, commits reached 389,000/s, and refusals ended within two seconds of the burst.
- With separate connections a commit is about four round trips, at 23 us in the gateway and 20 us in the generator, two
  thirds of it in the kernel. 130,000 commits/s would take 31 cores. A burst reached 109,000.

## The disk is the limit at 40M records

At 420,000 visits/s for 120 s, good and bad phases alternated with the period of the checkpoints, about 36 s. A third of
the CPUs was idle, and no thread averaged more than 71%. A storage node was inside fsync 99% of the time, for 4.4 ms each.

| Phase | Written to the disk | Commits/s | Cold p99 |
|---|---|---|---|
| Good | 850-1,400 MB/s | about 247,000 | from 37 ms |
| Bad, about 24 s at a time | 380-500 MB/s | 133,000-249,000 | 200-790 ms, and refusals |

The mean was about 700 MB/s. The log is about 250 MB/s of that, and the rest is checkpoints, which never stop when each
replica has 25 GB. The flat rate of the bad phases suggests that the disk sustains only about 430 MB/s. The disk alone
later showed the same. At 270,000 visits/s the same happened at 380-440 MB/s for the first 22 s and again in the
last 10 s. In between, the cluster committed 168,000/s at a cold p99 of 21-28 ms and about 440 MB/s.

A checkpoint's pace follows the log and its unreleased chunks are ahead of every commit, so a slow disk slows the commits.
The guess was that a limit of 8 unreleased chunks, rising to 512 as a checkpoint falls behind, would bridge the bad
phases. It gave 207,000 commits/s (audited) against 214,000 and was not kept, probably because the checkpoint soon is
behind. What would help is fewer checkpoint bytes per commit: a larger disk, a disk per replica, or checkpoints of only
what has changed. `73f6b11` then cut the checkpoint bytes by pacing alone.

## Pacing the loops

At 280,000 commits/s and 8M records, with `ClientFlusher`. CPU is in microseconds per commit.

| `LoopPacer` period: gateways and clients; other nodes | Gateways | Generator | Median of the seconds' cold p99 |
|---|---|---|---|
| 500 us; 500 us | 22.7 | 20.8 | 26 ms |
| 1 ms; none | 21.7 | 19.7 | 31 ms |
| none; 1 ms | 25.5 | 23.0 | 39 ms |
| 1 ms; 1 ms, with staged appends | 20.9 | 19.4 | 32 ms |

## The five-minute runs

**The disk alone.** The guess was that never-written blocks of the virtual disk are slow. It was wrong. Three `dd`
processes with direct writes filled 75 GB at 2,493, 2,838, 1,203, 526, 498, 509 and then 930 to 2,631 MB/s for each 5 GB.
Overwriting the first 15 GB right afterwards gave 492 to 551 MB/s. So the disk falls to about 500 MB/s for 30 s at a time,
on old and new blocks alike, and writing the free space beforehand cannot help.

| Setup, offered visits/s | `shared`, 430,000 | `shared`, 280,000 | `separate`, 120,000 |
|---|--:|--:|--:|
| Written to the disk, MB/s over 15 s | 460-640 | 340-460 | 200-250 |
| Idle CPU | 33-40% | 38-48% | 33-41% |
| Gateways, us per commit | 22.7 | 30.2 | 95.3 |
| Readers | 20.5 | 25.7 | 24.0 |
| Storage | 8.6 | 12.7 | 20.4 |
| Sequencer and layout servers | 2.1 | 3.2 | 4.9 |
| Load generator | 21.6 | 25.8 | 78.7 |
| Virtual CPUs waited for the host, s | 111 | 152 | 35 |

- At 430,000, no role's thread was saturated in three samples of 40 s. The busiest reader used 78% of a core, gateway 74%,
  generator 67%, storage node 54% and sequencer 45%. The demand on the disk is above its slow rate, and 9 of the 20
  intervals of 15 s had refusals. A run of 40 s showed the link: 260,000 commits/s at a cold p99 of 21 to 41 ms while the disk
  took 650 MB/s, and 179,000 to 238,000 with refusals while it took 410 to 490.
- Those thread figures put the CPU limit near 330,000 commits/s in this topology (computed), so a faster disk alone
  would not reach 500,000.
- The other two runs wrote less than the slow rate and refused nothing, yet single seconds had a cold p99 of up to 190 and
  226 ms. The cause was not found. Waits for the host, slow fsyncs and collector pauses are the candidates.
- With separate connections, servers and generator take 223 us per commit, so 130,000 commits/s would need 29 of the
  32 CPUs (computed).

## Against 8954518

The question was whether the new [write path](../decisions/storage-write-path.md) and the features since `8954518` slowed one host. They did.
Setup `small` on a quiet machine, three alternating runs, all audited. Each cluster ran 280,000 visits/s for 15 s after 30 s of
warm-up, and then a closed loop for 10 s after 8 s. The two series ran on different machines.

| Series | Build | Open loop: cold p99, ms | Written, MB/s | Closed loop: 1,000 commits/s | Server CPU per commit, us |
|---|---|---|---|---|---|
| 1 | `8954518` | 47, 180, refused | 438, 411, 432 | 245, 259, 207 | 34.4, 30.7, 33.3 |
| 1 | `f08c611` | 210, 18, refused | 740, 753, 530 | 236, 223, 177 | 33.1, 37.0, 43.3 |
| 2 | `8954518` | 19, 11, 16 | 449, 456, 442 | 239, 233, 273 | 32.0, 31.5, 30.3 |
| 2 | `dea18c3`, zeros limited | 21, refused, 25 | 388, 354, 386 | 247, 214, 229 | 32.7, 36.8, 33.7 |

**Zeros.** Until the first trim, preallocation at any load doubled the bytes, on a disk that falls to 500 MB/s. The pause between
chunks does not help, because the disk takes a burst at full speed and throttles later. A file is now not filled while the log grows
faster than 64 MiB/s. A node of a cluster on separate machines, at 48 MB/s, stays below that. "Write and fsync" takes 1.3 ms
in the median instead of 0.8 ms with zeros, and 2 ms among the slowest 1% either way, so storage does not explain the p99.

**CPU.** To exclude the disk and the host's drift, two clusters ran at the same time on `tmpfs`, on 14 CPUs each, in a closed loop.
Equal builds differed by 1 and 2%. Old against new gave 232 and 217, 236 and 213, 192 and 189, and 187 and 185 thousand commits/s,
the last two with much steal time. A profile of a further pair, in microseconds per commit:

| Process | Part | Old | New |
|---|---|--:|--:|
| Readers | Event loop and other threads with Java frames | 11.6 | 11.2 |
| | Compiler | 1.1 | 1.7 |
| | Other stacks without the project's frames; probably Zstandard | 0.2 | 0.9 |
| Gateways | All | 11.1 | 11.0 |
| Load generator | `LastCommit` | 0 | 0.9 |
| | Compiler | 0 | 0.4 |
| | The rest | 8.8 | 10.1 |

- Removing `LastCommit` was the wrong guess: it gave 177,000 commits/s against 185,000 with it (one pair), since it saves reads.
- The client's additional 2 us put the three generator threads near 90% at 280,000 visits/s. In the refused run of series 2 they
  took 14.9 us, which is 98%, while the servers' budget showed no stage above 5 ms. So the client is the next thing to make cheaper.

**40M records.** One pair of `shared` at 430,000 visits/s, 60 s after 30 s of warm-up, both audited. Both had a phase of refusals.

| Build | Commits/s | Cold p50, ms | Refusals/s | Seconds within the objective | Written, MB/s | Server CPU per commit, us |
|---|--:|--:|--:|--:|--:|--:|
| `8954518` | 242,631 | 15.2 | 9,179 | 15 | 575 | 56.4 |
| `dea18c3`, zeros limited | 244,063 | 11.3 | 27,928 | 19 | 520 | 57.5 |

## Reducing the regression

**Method.** Consecutive runs of one build differ by 10% and more, so small gains need pairs. Code changes ran side by side with their
parent, as above. Constants were switched at random once a second within one run, through a shared memory file that is not in the
product. Each setting then has 8 to 10 seconds of the same cluster on the same host, and its median is good to about 4%.

**Profile.** With 192 connections, `send` and `recv` are 45% of a gateway, 25% of the generator and 12% of a reader. No other method
has more than 7% of any of them, and the leaders are first accesses to objects that have left the cache during a round trip. Checkpoints
are 12% of the loop of a reader with one shard, half of it Zstandard. Between 22 and 32 s of load the compiler still takes 1.8 of the 14 CPUs,
and ten seconds later 0.4, so the final runs have 35 s of warm-up.

| Change | Side by side after 22 s of warm-up, old to new | Kept |
|---|---|---|
| `LastCommit` copies the writes when they are sent, not when they are acknowledged; `WriteBuffer` reads single fields without its lock, which saves about ten atomic operations per commit; and, measured together with these, fewer lookups and empty lists per message | 212 to 222 and 220 to 234 thousand commits/s. Generator 13.5 to 12.4 and 12.8 to 11.8 us, gateways 12.7 to 12.2 and 12.5 to 11.6 us | Yes |
| The codec reads and writes an array, and copies each message once to or from Netty's buffer (`ec072fe5`) | 227 to 220 and 234 to 225 thousand commits/s | No (`50390b69`) |

The second was a wrong guess. The codec and the buffer are 15% of a gateway, and the compiler's log showed their calls being deoptimized for a
second buffer class. But their time is probably the first access to the bytes and the allocation, which an array does not remove.

The constants, as thousands of commits/s and the total CPU per commit in microseconds. The first two runs had a slow host.

| Setting | 3 connections | 192 connections | 3 connections | 192 connections, one shard |
|---|--:|--:|--:|--:|
| Unchanged | 143; 59.1 | 153; 68.1 | 282; 40.4 | 193; 53.3 |
| A batch of events ends after 256 messages per peer, not 64 | 156; 58.3 | 150; 67.3 | 279; 41.7 | |
| It never ends early | | | 271; 38.7 | |
| 2 ms between a gateway's batches, not 1 | 155; 59.0 | 157; 64.3 | 266; 41.9 | |
| 2 ms between barrier rounds, not 1 | 167; 56.7 | 154; 66.7 | | |
| `LoopPacer` on every node | 139; 60.0 | 154; 68.0 | | |
| `LoopPacer` at 1 ms | | 151; 63.5 | | 189; 54.2 |
| `ClientFlusher` up to 3 ms | | 147; 63.1 | | 189; 55.0 |
| Reno instead of the machine's BBR | | | 278; 42.8 | 199; 54.9 |

No gain repeated, so none was kept. Nor did `ClientFlusher` at 1 ms (177 against 184 thousand), no `LoopPacer` (187), both (195), or batches and
barrier rounds every 0.5 ms (178) differ reliably.

**Compression on a thread of its own** (`987b4398`, not in the tree) took 6 to 8% of a core off the busiest reader's loop. With one shard, switched each second, it gave 193
against 186 thousand commits/s, which is at the limit of the method. It passed its tests and 300 simulations, but is not in version 0.2.0.

## The bytes of a commit

The storage counters show 435 bytes of batch per commit, about 260 of them values. Checkpoints add 113 at 4M records, and by arithmetic 215 at 40M.
The file system adds 30 to 35 MB/s. So three replicas on one disk need this much for 250,000 commits/s at 40M records:

| Option | Bytes per commit | MB/s | Why not |
|---|--:|--:|---|
| Today | 650 | 520 | |
| A restart may replay 14 GB instead of 10 | 590 | 475 | A restart would take about 55 s of its limit of 60. |
| Checkpoints of only what changed | 565 | 455 | [Disk space and restore time](../decisions/rolling-checkpoints.md#fewer-bytes) |
| Storage compresses the batches (1.48 times with `zstd --fast=1` on a log file, in blocks of 32 KiB) | 510 | 415 | At 220 MB/s it costs 6 us per commit, and 0.5 ms before each fsync. |
| No checkpoints while the disk is slow | 435 | 360 | It leaves the disk over 90% busy, and then needs 690 MB/s to catch up. |

On one machine the disk took 550 MB/s for 27 s, and then mostly 330 to 400 MB/s for 27 s, with refusals. The batches alone
nearly fill that, so fewer checkpoint bytes cannot be the whole answer. On two others it fell to 380 to 450 MB/s for 6 to 12 s, which
the last option would probably bridge. None of these options was built.

The CPUs suffice. With the log on `tmpfs`, 4 shards, 7 gateways and 56 connections committed 271,857/s for 40 s, at a cold p99 of 16.9 ms, a hot p99
of 20.4 ms and a p99.9 of 32.5 ms. That is one run, with the compression thread. On the disk, the same build with 3 shards and 6 gateways committed 255,342/s at a cold
p99 of 285 ms, with 1,715 refusals/s. In the three final runs the slowest 1% of the commits spent 112 to 243 ms in write and fsync.

## Version 0.2.0

Setup `small`: scale 0.1, with 4,096 clients on 3 connections. Commit `e6154587` alternated with version 0.1.0 (`8954518`). Each cluster ran
an open loop for 12 s, and then a closed loop for 10 s.

| Load | Version | 1,000 commits/s | Cold p50, ms | Cold p99, ms | Server CPU per commit, us |
|---|---|---|---|---|---|
| 280,000 visits/s | 0.2.0 | 207, 214, 218 | 7.0, 6.0, 5.2 | refused, 156, 110 | 41.0, 40.0, 39.4 |
| | 0.1.0 | 176, 219, 218 | 14.7, 4.7, 4.9 | refused, 31.5, 20.1 | 44.8, 38.6, 39.2 |
| Closed loop | 0.2.0 | 241, 244, 257 | 6.8, 6.8, 6.3 | 18.2, 17.7, 16.4 | 34.9, 34.7, 32.5 |
| | 0.1.0 | 230, 281, 267 | 8.4, 7.6, 7.7 | 20.5, 14.1, 15.4 | 34.1, 30.3, 31.9 |

These figures show that **the regression is not removed.** The closed loop's median is 243,897 commits/s against 266,606 of
`8954518`, and the ranges overlap only through the old build's first run, which followed steal time. One earlier pair side by side on `tmpfs` had
given 235 against 228 thousand. CPU per commit in the closed loops, in microseconds:

| Build | Gateways | Readers | Storage | Sequencer and layout servers | Generator |
|---|---|---|---|---|---|
| `8954518` | 11.0, 10.1, 10.5 | 13.1, 11.9, 12.5 | 7.6, 6.3, 6.9 | 2.4, 2.0, 2.1 | 10.7, 10.2, 10.5 |
| `e6154587` | 11.1, 11.1, 10.6 | 14.3, 14.1, 13.2 | 7.2, 7.1, 6.6 | 2.3, 2.3, 2.2 | 12.0, 12.1, 11.5 |

The readers and the generator each still take 1.5 us more, and their threads are the busiest, at 87 to 88%. Zstandard is about 0.6 us of the readers' part, and
in return the disk gets 430 MB/s instead of 550. The rest was not attributed to any method. In the open loop, 22 of 36 seconds met the objective with either build, but
the new build's worst seconds were worse in the two pairs without steal time: 193 and 147 ms against 78 and 35 ms.

**Against the baseline,** in the same session: setup `baseline` for 12 s after 20 s of warm-up, alternating, all audited.

| Build | Commits/s | Cold p99, ms | Hot p99, ms | Server CPU per commit, us | Written, MB/s |
|---|---|---|---|---|---|
| `246be2e` | 190,047; 184,438; 196,203 | 10.8; 10.5; 10.4 | 14.2; 14.3; 13.6 | 32.8; 34.6; 32.4 | 617; 617; 654 |
| `e6154587` | 195,267; 190,208; 172,393 | 14.6; 14.6; 16.5 | 16.8; 16.3; 18.2 | 36.6; 37.5; 43.0 | 353; 345; 310 |

The medians are equal, for 14% more CPU and a worse p99, so the [17% gain of `113b8cc`](baseline.md#against-the-baseline) is gone in this setup. The compiler is still
at work after 20 s, which may explain part of it; no longer run was made.

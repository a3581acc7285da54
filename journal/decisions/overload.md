# Overload

All figures are from a local cluster on 18 CPUs that other work oversubscribed two to five times.

## The problem

Admission bounded only the bytes in flight. With both gateways pinned to one CPU and a burst of about three times
their capacity, commits fell from 53,000/s to 11,000/s, their p99 reached 3.3 s, and a refusal took up to 5.6 s (one run).

## Design

- **A count in flight, from Little's law.** The limit is the completion rate times (1.5 base delays + 25 ms). The minimum
  delay that CoDel uses would hide one slow shard behind the fast ones, while a count grows wherever requests wait.
- **No limit until a queue stands**, so that a failover and its backlog cause no refusal. Up to 512 requests are never a
  queue, which exempts a bulk load.
- **A throttle in the client**, because a CPU-bound gateway pays for each refusal.
- **A window of 1,024 unanswered first reads per connection**, because the gateway cannot refuse what is in its sockets.

## What failed

1. The base delay was a mean of 25 ms samples. In the unit test's model with a 150 ms network, completions came in bunches,
   the estimate was too low, and the limit stayed at its minimum. It is now computed over 500 ms.
2. Two samples without an answer from the log counted as a failover and suspended detection. On a real cluster commits
   fell to zero and did not recover. The inferred cause: a CPU-bound gateway takes one sample per loop iteration, and a
   barrier takes three. A stall is now four samples long.
3. With slow readers, throughput fell to a tenth for seven seconds. Verdicts wait behind reads, which again looked like a
   failover. A stall now counts only while the readers answer their polls.
4. With slow gateways it still collapsed, with unknown outcomes, which suggests that clients left gateways that missed
   their pings and resent everything. The throttle saw no refusals, only silence. This led to the window.
5. Overload returned in mid-burst. The limit ended after 300 ms without a refusal, which a throttled client can cause. It
   now ends after 1 s. A saturated load generator may have contributed; the two were not separated.

## Results

Pinning gave no stable capacity on this machine. Instead a local edit made each gateway sleep 40 us per received message,
a refused one too. Capacity is a closed loop just before the run. The burst is 20,000 visits/s for 10 s, three to eight
times that capacity. Each row is one run.

| Variant | Capacity, commits/s | In the burst | Commit p99 | Refusal p99 | After the burst |
|---|---|---|---|---|---|
| bytes only | 6,400 | 0 from its fourth second | | 5-10 s | no commit in 4 s; 22,589 unknown outcomes |
| bytes only, busiest machine | 2,600 | 0 from its fourth second | | 1-9 s | no commit in 4 s; 21,986 unknown outcomes |
| and the limit, busiest machine | 3,400 | about 2,100 | 0.9-5.1 s | 0.4-3.6 s | recovered in 1 s |
| and throttle and window, busiest machine | 2,500 | about 2,700 | 1.1-5.1 s | 1.1-5.1 s | recovered in 2 s |
| and throttle and window | 6,900 | about 5,500 | 0.4-0.7 s | 0.4-0.7 s | cold p99 21-26 ms after 1 s |
| and throttle and window | 5,100 | about 5,200 | 0.4-0.7 s | 0.3-0.7 s | cold p99 67-76 ms after 1 s |

The collapse is gone, but 90% of capacity is not established: the best measurement of capacity gives 80%. The throttle
sends 1.3 requests per admission, and here a refusal costs as much as any other message. Throttle and window were not
measured apart. Both work per connection, so they do nothing for clients that each have their own and send little.

Killing the first layout node, which starts as the sequencer, at 10,000 visits/s caused no refusal (one run).

## One abusive client

`onsale` at 3,000 visits/s beside one client that abuses one gateway; one run each, before the fixes 2 to 5.

| Abuse | Commits/s | Cold p50 | Cold p99 | Others' rejections |
|---|---|---|---|---|
| none | 3,670 | 14 ms | 79 ms | 0 |
| 400,000 reads/s of high priority | 3,420 | 129 ms | 3,523 ms | 0 |
| 10,000 reads of 1 MiB, with replies left unread | 3,445 | 19 ms | 118 ms | 0 |
| 8 MB transactions without a pause | 2,453 | 155 ms | 635 ms | 0 |

Nobody starves, but a flood and huge transactions cost the others latency; the 3.5 s are unexplained. Of the large reads,
11 were answered and the rest refused: a connection starts only as many reads as its recent reply sizes allow.

## Long transactions

Thread CPU time of the classes alone, three alternating runs each.

| | Before | After |
|---|---|---|
| Check 20,000 reads against 80 generations | 82-88 ms | 21-23 ms |
| Insert one write | 34-51 ns | 54-59 ns |
| Scan page over a million deleted records | 7.6-9.0 ms | 0.15-0.55 ms |

A full generation got a Bloom filter of 128 KiB ([since replaced](conflict-table.md#second-round)). It has no false negatives, so no verdict changes. Building it on first
use would spare the inserts, but a rare large transaction would then pay for all generations at once. A scan page ends
after 8,192 skipped records and names the sort key at which to continue.

## On a quiet machine the client collapsed

The rest of this page is from a quiet 32-core virtual machine: `scripts/load-benchmark overload --server-cpus 4`, with ten
CPUs for the generator and a second cluster on other CPUs. The first run, with four generator threads, committed 24% of
the capacity, and refusals took up to 5.6 s. The gateways' memory did not move, so the queue was elsewhere.

The guess was the cost of an exception per refusal. The generator's collector log, from a repetition on the busy machine,
showed another cause: most of each young generation survived, the heap reached 4.7 GB, and pauses reached 2.6 s. A
CPU-bound gateway refuses little, so everything beyond the window backed off for a second before it failed. Each pause
then added to that backlog.

1. **An ordered queue in place of the backoff.** It is sent as the window opens. If it grows for three intervals of 50 ms
   while the gateway answers, it is refused, and so is whatever finds the window full afterwards. A failover has no
   answers and then a shrinking queue, so it is not taken for overload.
2. **A smaller window.** Refusals were now prompt, but each gateway held up to 11,000 requests and refused up to 39,000/s,
   and the sequencer filled 20-50 holes a second. With a window of 256 there were no gateway refusals and one hole.
3. **Smaller only under overload.** A fixed 256 would limit a distant client to 256 transactions per round trip (reasoned).
   The window is now what was admitted in 20 ms plus twice the least delay seen, so it grows when it is itself the limit.
   That delay is never forgotten, so a path that later becomes slower by over 20 ms can prolong an overload.

| Variant, eight generator threads | Commits in the burst, of capacity | Commit p99 after its first second | Refusal p99 likewise | Objective met after |
|---|---|---|---|---|
| backoff | 53%, 84%, 119%, and one run stopped at its time limit | 0.2-4.8 s | 0.03-5.8 s | 3 s once; twice not in 5 s, once with 190 unknown outcomes |
| ordered queue | 63%, 91% | 224-508 ms | 28-206 ms | 3 s, 1 s |
| and a fixed window of 256 | 141% | 37-90 ms | 27-31 ms | 1 s |
| and a window by Little's law (the product) | 147%, 150%, 155% | 57-84 ms | 41-50 ms | 1 s each |

The last three runs of the first row alternated with the last row. More than 100% means that the closed loop understates
the capacity: commits also rose throughout most bursts, probably because four CPUs had not finished compiling.

The backlog of a paused sequencer caused about 900 refusals with the backoff, and none in one run with the queue. Two
other runs had several faults and 3,600 and 34,000 refusals, none of them visible in the sequencer's seconds. Killing one of two
gateways at 120,000 commits/s caused lasting refusals with the backoff, and none in three runs with the queue at 78,000 to
102,000, which is not the same load. In that run with the backoff, the gaps of a killed, paused and slow gateway were
102, 164 and 192 ms, and the objective was not met during any of them. A slow gateway keeps its clients, also with three
gateways; moving them was [built later](gateway-failover.md).

## The load generator sustained its own overload

With 40M records, 60,000 clients on 256 connections and 350,000 visits/s, a run held 215,000 commits/s for 15 s and then
collapsed. The suspects were a full collection in the generator, the start of checkpoints, and the servers' admission
control. A repetition collapsed within three seconds of its cold start, and the generator's collector log showed why.

Each of its seven threads allowed 250,000 open visits. After any stall they filled up, to 1.35 million transactions and
about 2 GB of live objects. Every young collection then copied all it found and took 600 to 800 ms, about 80% of the
time, and the heap grew to 30 GB without one full collection. The generator could no longer finish visits as fast as it
started them, so the state was stable whatever the servers did.

- **Arrivals wait without memory.** A thread has at most 40,000 open visits. Poisson arrivals are drawn one at a time, so
  a later one is only a timestamp. It starts when there is room, its latency still counts from the schedule, and after
  10 s it is a timeout.
- **The rate rises during the first half of the warm-up.** The first second of a cold start committed 25,000.
- **Paid bookings are primitive arrays**, and objects are promoted after one collection.

These were not measured apart. Together, on the busy machine and just above capacity, refusals lasted 11 s and then ended
by themselves, with commits never below 160,000/s and a p99 of at most 390 ms.

Drawing arrivals late had a flaw that a review found: a late one got the rate of the moment at which it was drawn. A
generator that fell behind in a burst thus offered less of it, and would recover too soon. The rate is now that of the
scheduled time. The burst figures above are not affected: their refusals took about 50 ms from the schedule, so the
generator was at most that late (reasoned). One run afterwards, on a busy machine, committed 121% of the capacity and met
the objective after 3 s.

Two more costs grew with the overload itself. Both were found by reading profiles, and neither gain was measured alone.

- The client's throttle was per connection, so with 60,000 connections it never saw enough answers, and every refusal
  was retried. In a unit test, 10,000 such clients of a gateway that refuses everything sent 11,720 requests in a second
  when their first request escaped the throttle. The admission rate is now shared by a thread's connections to a
  gateway, and they send fewer than 5,000. The window stays per connection: a shared one would hold back the requests
  by which each connection notices a paused gateway.
- Every tick of 10 ms visited each request older than 50 ms, with several cache misses. That was 4% of a saturated
  client. A request is now visited when its connection could need a ping, or after a disconnect.

## A backlog is not an overload

At 70% of capacity, a killed storage node or reader with a commit gap of 40-70 ms caused 12,000 to 33,000 refusals. On
virtual machines, a sequencer's gap of 700 ms caused refusals for 3 to 11 s. The suspects were a retry storm and a slow
recovery of the client's `AdmissionRate`. By its constants that rate returns from its minimum within 750 ms, and retries
pass through it, so it was left alone. Client and gateway instead shared two flaws, which were found by reading and then
reproduced in their unit tests' models.

1. **150 ms without draining counted as an overload.** After a gap of 700 ms at 70% load, a tenth of the backlog drains in
   160 ms at best (computed), and capacity is lower while the JVMs compile the failover's paths (reasoned). The client then
   refused its whole queue.
2. **Any refusal prolonged it.** The limits of an overload allow 20-25 ms of queueing, and it ended only after 250 ms in
   the client, or 1 s in the gateway, without one refusal. A stall of 40 ms every 500 ms kept a gateway there at 70% load.

`OverloadDetector` now serves both. A queue is an overload if it has grown by 200 ms of work while the server answered, or
has not shrunk by a tenth in 1 s. At four times the capacity that growth takes 67 ms, so the minimum of 150 ms still decides.
The overload ends when less than a tenth of the requests is refused; throttled clients cause 23% in a real one.

Three new tests fail with the old rules and pass with these. The two changes were not measured apart on real processes.
The one run of the old rules on that day had no refusals after those kills either, so the [suite](../measurements/fault-runs.md#what-a-fault-costs) does
not prove the cause, and the virtual machines were not part of this work.

The cost was measured with `load-benchmark overload --server-cpus 4`, two gateways and eight CPUs for the generator, in three
alternating runs on a shared, busy machine.

| | Old rules | `OverloadDetector` |
|---|---|---|
| Commits in the burst, of capacity | 142%, 129%, 119% | 145%, 119%, 131% |
| In its first second | 122%, 95%, 76% | 99%, 70%, 86% |
| Commit p99 in its first second | 358, 311, 365 ms | **350, 557, 524 ms** |
| Commit p99 in the other seconds | 69-119 ms | 73-184 ms |
| Refusal p99 likewise | 40-52 ms | 42-57 ms |
| Objective met after | 2, 1, 1 s | 1, 1, 1 s |

So an overload starts with up to 200 ms more latency. One of a few percent is now refused only from time to time, and its
queue grows in between; `limitsDelayOfSlightOverload` bounds that at 250 ms. Both were accepted, because a failover is more
frequent than an overload in a cluster of the right size, and a refusal costs its user more than 200 ms do.

## One detector

The client and the gateway each had an `OverloadDetector` and their own limits, and in one test the client refused 117,000
transactions that no gateway saw or counted. The client needed a detector because its window hides the queue from the gateway.

| Option | Result |
|---|---|
| The gateway advertises only a window per connection | Not built. The queue behind the window stays invisible, and 60,000 connections with one request each need a share below one. |
| No queue in the client | Not built: a failover's backlog would be refused, or lie in sockets, which had [collapsed](#what-failed) |
| The client reports its queue and its refusals, and the gateway decides | Chosen |

A report goes out at most every 25 ms, and only if something was held back. The gateway's notice names the share to send,
which `AdmissionRate` used to compute. Only a connection that is refused or at its window gets one, so a flood throttles no
other client. The size of the window under overload is still computed by the client, which alone knows its round trip.

At first a notice simply expired. A client that sent too little was refused nothing, so it got no new notice, and stayed at
56% of the capacity in the unit test's model. The share now grows in the client at the rate at which it grows in the gateway.

`load-benchmark overload --server-cpus 3`, in the order new, old, old, new, on eight CPUs of a machine with nearly twice as
many runnable threads as cores. The noise exceeds any difference, so this shows only that nothing collapses.

| | Two detectors | One |
|---|---|---|
| Commits in the burst, of a capacity of 32,000 to 49,000/s | 133%, 90% | 109%, 179% |
| First seconds with a commit p99 above 400 ms | 3, 5 | 4, 2 |
| Commit p99 afterwards | 118-207, 97-150 ms | 77-108, 86-132 ms |
| Refusal p99 afterwards | 13-98, 28-60 ms | 16-35, 14-56 ms |

## Refusals that outlast the queue

On separate machines, the clients of a few gateways were refused for about 7 s after a stall. There are no figures per gateway, so this
cause is a candidate, found with `ConcurrencyLimit` in a model of 8 or 24 gateways and one queue.

The base delay is that of an idle cluster, say 5 ms. An overload then starts above 57 ms, and its target is 32 ms. If batching keeps the usual delay at 34 ms, no
refusal reaches that target. The limit falls by 5% per round, down to its minimum, and only there is the base measured again. Refusals ended 1.6 to 3.7 s after the
capacity had returned, differently on each gateway, although the queue ended after 0.1 s. A usual delay of 60 ms recovered in 1.2 s, because it falls faster, so
the existing test with 150 ms saw nothing.

The target is now at least 1.25 times the usual delay, a minimum that rises by 4 ms per second outside overloads. The worst of 60 cases is 0.7 s. Raising
the target to the threshold would cost every overload 25 ms.

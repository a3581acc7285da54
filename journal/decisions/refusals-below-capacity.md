# Refusals below capacity

## Problem

At [full size](../measurements/full-size-0.5.0.md), 250,000 commits/s came with 3,165 refusals a second, and 7,159 in a second run, although every server had idle time.
The gateways' metrics and the generators' logs of that second run showed four causes.

1. **A slowdown counted as an overload.** A machine that loses a core for 250 ms leaves 175 ms of work in the queue, which was the detector's threshold.
2. **The throttle prolonged each burst.** Nothing is admitted while that queue drains, so the clients' share fell to 2%, and needed 750 ms to return. A throttled call fails without a retry, so nearly every refusal that a user saw was made in the client.
3. **Work left a slow gateway only with its connections.** One whose weight fell to 1 kept half of its 2,400 connections for 4 s, because each needs a handshake.
4. **A cluster-wide backlog moved half of all connections.** After a restart, 20 of 24 gateways halved their weight within 2 s. An overloaded gateway needed only one slow probe, and the median was still that of the idle cluster. Gateways then had 500 to 5,400 connections, and the full ones refused calls for 25 s.

## Changes

| Change | Rule |
|---|---|
| Backlog | `CompletionDeficit` counts the completions that are missing against the usual rate. So many queued requests are no overload, up to 1 s of work and for 10 s. A rise of the load leaves no deficit, so it is detected as before. |
| Overflow | A gateway whose queue exceeds 1.5 times its limit says so with its replies. For 100 ms, its clients then send first reads to other gateways, on connections that a thread shares. Their windows start at 16 requests, so a silent or congested target delays few. A gateway that has reported congestion gets no overflow for 1 s. |
| Share | While the queue of an overload drains, completions count as admissions. |
| Weight | The quick step of an overloaded gateway needs seven slow probes and a smoothed latency that is still above the median. There is none for 10 s after an outage. |
| Pings | A request that has waited less than 1 s causes no ping while its gateway reports congestion to the same thread. |

## Each change by itself

The model of `AdmissionControlTest`, with a client that obeys the notices: 28 requests per millisecond, a capacity of 35 and a delay of 20 ms. Cells are the refusals during the slowdown, and after it.

| Capacity | For | Before | Backlog | Backlog and share |
|--:|--:|---|---|---|
| 1 | 0.25 s | 1,400; 5,885 | 0; 0 | 0; 0 |
| 10 | 0.5 s | 6,300; 8,655 | 0; 0 | 0; 0 |
| 18 | 2 s | 21,031; 50 | | 0; 0 |
| 14 | 2 s | | 21,000; 20,051 | 21,000; 4,783 |
| 14 | 4 s | 56,529; 355 | 60,785; 355 | 55,706; 320 |

`CongestedGatewayScenarioTest`, one seed: 500 connections offer 16,000 visits a second to one of three gateways. Cells are failed calls, and the p50 and p99 in ms, of 4 s.

| Fault | Before | Backlog | Overflow | Both |
|---|---|---|---|---|
| The gateway has half of its speed for 3 s | 15,816; 27, 1,225 | 0; 236, 1,803 | 0; 12, 611 | 0; 12, 611 |
| The readers are slow for 1 s | 6,966; 10, 332 | 0; 10, 544 | 5,764; 10, 427 | 0; 10, 543 |

So a queue alone only hides a slow gateway, and the overflow alone cannot help if all gateways share the cause.
With 2,000 connections, postponing the pings cut them from 7,430 to 4 beside slow readers, and the p99 from 683 to 583 ms. Beside the slow gateway it cut them from 4,589 to 2,297, with the same p99.
In `LatencyWeightTest`, a rise of all latencies from 5 to 200 ms halved the weight, and now leaves it.

## Real processes

Four gateways and their generator shared four CPUs, with 40,000 visits a second on four connections. `SIGSTOP` imposed the duty cycles. Cells are refused calls in three alternating runs.

| Fault | Before | After |
|---|---|---|
| One gateway runs for 2 ms of every 32, for 3 s | 0; 0; 5,071 | 0; 0; 0 |
| The reader runs for 1 ms of every 41, for 0.7 s | 2,682; 16,491; 16,861 | 0; 0; 0 |

The worst second's p99 was 230 to 578 ms before, and 350 to 391 ms after, for the gateway. For the reader it was 358 to 537 and 303 to 350 ms.
At full size, one run of 130 s had 255,891 commits/s, no refusal and a cold p99 of 301 ms. It included other changes, and its readers lost less CPU to their hosts than in the runs above.
A later run with expiring holds, at 192,000 commits/s, refused nothing while a reader was away. That also needed [a fix here](../bugs/flow-control/reader-refusals-count-as-completions.md) or the reader's own, which were not measured apart.

## The cost at four times the capacity

`scripts/benchmark load overload --server-cpus 4 --cpu-count 16 --bench-options "--scale 0.03"` on a quiet 32-core machine, in three alternating runs. They preceded the pause of 1 s in the overflow.

| | Before | After |
|---|---|---|
| Commits in the burst, of capacity | 110%, 109%, 96% | 105%, 128%, 91% |
| In its first second | 80%, 62%, 107% | **49%, 78%, 25%** |
| Commit p99 in its first second | 367, 377, 500 ms | **408, 463, 647 ms** |
| Commit p99 in the other seconds | 61-135 ms | 62-106 ms |

A second series had the final rules, and `--scale 0.01 --duration 3`. With so few seats, both versions fell below the capacity.

| | Before | After |
|---|---|---|
| Commits in the burst, of capacity | 135% (of a low 66,000/s), 63%, 76% | 59%, 58%, 62% |
| Commits in the burst, thousands a second | 89, 60, 67 | 61, 57, 65 |
| In its first second | 79, 84, 75 | **31, 59, 33** |
| Commit p99 in its first second | 258, 272, 303 ms | **590, 502, 614 ms** |
| Commit p99 from its third second | 62-148 ms | 68-168 ms |

**So the first second of a real overload is worse:** 40 to 330 ms more latency in all six pairs, and fewer commits in five. The cause was not found. The simulator has the same first second with both rules.
The guess was that the first congestion discards the compiled code of every reply. A variant that took that branch every 200 ms spent 1.05 and 1.2 s on compiling in a burst, against 1.0 and 1.3 s without it, on a busy host, and was dropped.
The other guess was that a dip at the start of the burst counts as a deficit, and so delays the limit. [A model refutes it](../bugs/flow-control/overload-starts-slowly.md).

## What failed, and what was not built

- **Subtracting the backlog from the detector's input** refused the backlog of a failover. The remainder does not shrink while the queue drains, so it looked like a standing queue.
- **A usual rate that outlived an overload** let a lasting overload of 4% queue for 380 ms instead of 250. An overload now resets it.
- **Overflow to a gateway as soon as its own report had expired** filled the sockets when all were overloaded. In the simulator, the p99 of a lasting overload was 512 to 573 ms instead of 242 to 251. With a pause of 1 s it is 242 to 246.
- **Retrying throttled calls** was not built. It is a queue in random order, and a burst of 2 s would exhaust a client's budget of 20 retries.
- **Moving commits** was not built. First reads are about two thirds of the on-sale's requests, and a read has no outcome to resolve. A workload without reads still depends on the weights.

## What remains

- **The limit still collapses if the path's delay rises during an overload.** In the model, a delay of 80 ms after a base of 20 refused 24,600 requests after a burst, against 4,600, until the limit reached its minimum and measured the delay anew, 1.2 s later.
  Measuring it above the minimum would take the queue of a noisy overload for the path, and raise the latency of every overload.
- **A shard or a sequencer that lacks over 1 s of work** causes refusals at all gateways. That is a lack of capacity, for that time.

## Reservations after an outage

For 50 s after a restart at full size, the sequencer refused up to 12,500 writes a second for reservations. The guess was a queue that sustains itself.
In the simulator, with 1,000 visits per second and seat, and up to all clients delayed by seconds for 8 s, the queue of 2,400 was gone within 4 s of the delay's end, in four runs of four.
So the storm most likely lasted as long as the clients were slow, which the migrations of cause 4 prolonged. [One queue that did sustain itself](../bugs/contention/stress-hot-key-queue-never-drains.md) needed functions that work before their first read.
In a later restart at full size, up to 18,000 such refusals a second ended about 5 s after the clients' p99 had returned to its usual level.

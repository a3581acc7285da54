# Packets between clients and gateways

## Problem

At [full size](../measurements/where-the-time-goes.md), a gateway's machine sends three times as long as it computes. Its socket thread is runnable 85% of the time, and waits for a CPU for a third of that, while the machine has an idle core.
The plan was to remove round trips and packets. **Few can go, and the cold p50 stays at about three times the floor.**

One host has no tunnel that shares its cores. So the question for separate machines was: do fewer acknowledgements, paced or bursty system calls, or another scheduling of that thread lower the machines' CPU time and the latency?

## Method

- **Counts** are from one host. Client, gateway and the other roles each had a network namespace, joined by a forwarder that delayed and classified every segment. 1,000 TLS connections sent 13 to 17 requests a second each.
- **Times** are from a build whose variants alternated every 3 s, in a shuffled order, on all machines at once. It ran on two pairs of a gateway and a generator of 3 cores each, and then for 130 s at full size.
  The hosts' other tenants moved a pair's cold p50 between 15 and 200 ms. So each effect is a regression of the logarithm on the variant and on both machines' steal time, ± one standard error. At full size, the 24 pairs of one period count as one sample.

## What a commit sends

| Per commit, at full size | Requests | Could it go? |
|---|--:|---|
| The first read of a visit | 1.74 | No. Four fifths of them decline, and their barrier already saves a validation. |
| The commit | 1.00 | No |
| A commit that loses a hot seat | 0.29 | A quarter at most, [by arithmetic](first-change.md). Its refusal has the values, so no read follows. |
| The read of a refund | 0.25 | Only by reusing older commits, which [breaks a promise](../measurements/latency-budget.md#reuse-at-any-age-broke-a-promise) |
| Pings | 0.003 | They rise to 5% of the requests at a starved gateway. |
| Witnesses | 0.001 | |
| Validations, reservations, reports of a backlog | 0.000 | |

The counted total is 2.0 reads and 1.3 commit requests; their division follows from the workload's rates. A request costs each end one `send`, one `recv`, 0.16 `setsockopt`, 0.06 `getsockopt` and 0.09 to 0.14 calls of `epoll_wait`.

| Pure acknowledgements per request | Client | Gateway | Gateway, now |
|---|--:|--:|--:|
| After 40 ms without output | 0.17 | 0.08 | 0.10 |
| At the read of a second segment | 0.12 | 0.17 | 0.03 |
| At once, after an expired timer | 0.01 | 0.01 | 0.01 |

## Where the latency goes

Medians at full size, before these changes, in ms. The two middle rows count from the first unanswered message of a connection to the next in the other direction, so they are approximate.

| | Time | Added by |
|---|--:|---|
| At the gateway's loop: 15 for a read, 21 for a commit | 18 | The other roles, and the tunnels to them |
| From the gateway's `recv` to its `send` | 25 | 7: the handoffs, and the waits of both threads for a CPU |
| From the client's `send` to its `recv` | 35 | 10: the tunnel, whose least round trip is 1 to 2, and the waits before both reads |
| A cold transaction | 50 | 15: two fifths of them need a second round trip |

So nearly a third of the median is the second round trip, which the floor has too. A pair without steal time had 13 ms for a request and 18 for a transaction, with as many requests, and small other roles.

## What was kept

| Change, by itself at full size | Cold p50 | Gateway's machine, CPU | Its socket threads | Generator's machine, CPU |
|---|--:|--:|--:|--:|
| The second request stays in the socket | -2 ± 7% | -0.3 ± 0.5% | -1.4 ± 0.6% | -2.3 ± 0.5% |
| Sends follow each other | -2 ± 5% | -0.6 ± 0.4% | -2.3 ± 0.7% | -1.9 ± 0.5% |
| Two socket threads on 3 cores | -9 ± 7% | +2.0 ± 0.5% | +7.8 ± 1.0% | +1.4 ± 1.4% |
| All three | -13 ± 6% | +1.4 ± 0.4% | +6.5 ± 0.7% | -4.2 ± 0.6% |

With all three, the median pair's cold p50 was 43 ms instead of 50, and its p99 119 instead of 137. These are the prototypes; of the final code, only the packets were counted.

- **The second request stays in the socket.** Linux acknowledges two small segments when a read empties the receive queue (`ICSK_ACK_PUSHED2` in `tcp_cleanup_rbuf`), whatever `TCP_QUICKACK` says. A gateway's socket threads now read the second unanswered request with `MSG_PEEK`, and `SO_RCVLOWAT` keeps the socket from being readable.
  The reply then acknowledges both. A third request, or 1 KiB, is acknowledged at once, because the client's congestion window may be 4 segments. In three alternating pairs, packets per request fell from 2.54, 2.55 and 2.55 to 2.43, 2.43 and 2.42.
  It costs three more system calls for a sixth of the requests.
- **Sends follow each other.** `SendBatch` encrypts up to 128 small outputs first. On one host that [had gained nothing](gateway-socket-thread.md#the-cost-of-the-handoff). Beside a tunnel, the gateway's machine sent 3% fewer segments of all kinds, presumably because the tunnel took more packets per wake-up.
  On 4 busy CPUs of one host with 128 shared connections, alternating runs committed 38, 45, 51 and 46 thousand a second without it, and 42, 46, 46 and 43 with it.
- **Two socket threads.** An earlier run had found no gain, but its latencies omitted the wait for the thread. The two pairs gave -13 ± 12% and -11 ± 7%, and all variants at full size -8 ± 4%. **That gain is likely, at under three standard errors in all.** A third thread lost it again.

## What failed

Cells are the two pairs, with 4 to 6 periods each, so differences in the p50 below about 18% are noise.

| Option | Cold p50 | Result |
|---|---|---|
| The socket thread reads once per millisecond | +17%; +15% | No less CPU time |
| It and the client do so every 2 ms | +7%; +24% | The client's thread takes 6 to 9% less, and the machines the same. |
| Niceness 0 for the busy threads | +4%; -5% | |
| Niceness -10 | +20%; +7% | |
| `SCHED_BATCH`, in 21 periods | 0%; +3% | |
| `SCHED_IDLE` | +38%; +13% | |
| The socket thread pinned to one CPU, the loop to the others | +51%; -3% | 5 to 7% more CPU time |
| Reno instead of BBR | -1%; -1% | |
| Huge pages for `malloc` | Not compared | The socket thread took 1.72 and 1.79 times the loop's CPU time, against 1.73 and 1.74. |
| Restoring delayed acknowledgements after 15 ms instead of 40 | Not compared | 2.64 packets per request against 2.65, on one host |
| The client peeks too | Not compared alone | 3% fewer packets, and 2% less CPU time on its machine. Java 17 has no `MSG_PEEK`. |

## Wrong guesses

- I expected a packet to cost the same whatever it holds. But 5% fewer packets saved the gateway's machine under 1%: the tunnel batches, and its cost follows wake-ups more than packets.
- I blamed the gateway's acknowledgements on a late read, which would hide the expiry of the timer. Classifying them showed that this is a twentieth of them.

## What stands in the way

- **Only a sixth of the requests are neither first reads nor successful commits,** and a sixth of the packets are acknowledgements.
- **A gateway's machine uses 2.0 of its 3 cores:** 1.1 for the tunnel and the kernel's receive path, 0.55 for the socket threads and 0.35 for the loop. The socket threads' time is half system calls and 30% TLS, both mostly cache misses.
- **The latency follows the steal time.** At the same load, a pair's cold p50 was 18 ms without any, 54 when its machines lost 0.8 cores, and 162 when they lost 1.8. No option here changed it by more than a seventh.

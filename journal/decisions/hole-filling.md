# When the sequencer fills a hole

## Problem

Release is in order, so one gateway that stalls between its `Grant` and its `Write` stalls every client. The other
gateways' clients should lose at most 100 ms. But a marker that comes too early discards a good entry, and a gateway
that is always slower than the timeout never commits. The design below was reasoned; the simulator's scenarios and the
fault benchmark test it, but its constants were not tuned against alternatives.

## Options

| Option | Why not |
|---|---|
| One fixed timeout | Too short for a slow gateway or a large entry, or too long for everyone else |
| One adaptive timeout for all | A gateway that resumes after 5 s inflates it for the next hole of any gateway |
| Fill as soon as the timeout passes | When a stripe's disks stall, the markers queue behind the entries that they replace, and every batch is appended twice |

## Decision

- Each grantee has its own timeout, estimated like TCP's, from 25 ms to 1.6 s, plus 50 ns per byte of the entry.
- It doubles after each round of holes, so a slow but live gateway succeeds in the end. From the third round on, the
  grantee is suspended for twice its timeout, which limits the share of time for which it can stall the others.
- The timeout applies as it is only if the stripe has completed a later offset, which shows that its disks work.
  Otherwise it is tripled.
- An entry of [staged batches](append-path.md) has no gateway to wait for. Those of a stripe share one timeout, from 50 ms.
- `Filled` tells the grantee at once. It is only a hint: a gateway also appends again when the readers have passed its
  offset without a verdict, so no lost message loses an append.

## A gateway that does not reach its stripe

The [second audit](../measurements/independent-audit.md#second-findings) saw repeated gaps of 0.3 to 0.8 s for all clients.
`GatewayLinkScenarioTest` reproduced them at once: 6 gateways with an open-loop client each, round trips of 2 ms, and one
gateway cut off from 1, 2, 3 or all replicas, in either or both directions. There were four causes.

1. **The gateway never learned anything from a hole.** It appended again at once, to the same stripe.
2. **The backoff was built for a slow gateway.** Each failure doubles the timeout so that the gateway succeeds in the end,
   and everyone else waits for that timeout: 55, then 205, then 410 ms. With several stripes it never grew, because writes to
   the other stripes reset it, and the gaps of 40 to 55 ms recurred five times a second instead.
3. **Exclusion made it worse.** A gateway that had lost a staged batch got grants, which name any stripe.
4. **Its own clients never left.** A connection pings only when it gets no replies at all, and reads without a barrier were
   still answered. I had assumed that they left after 750 ms; no transaction that needed the stripe finished while the cut
   lasted. The same held for a gateway cut off from the sequencer, and for one that only missed the replicas' replies.

| Option | Why not |
|---|---|
| The gateway probes all the time, and stops when a reply is late | It would have to react within 25 ms, which ordinary round trips of a loaded cluster exceed (reasoned) |
| Replicas tell the sequencer which batch is missing | A new message, and no help on the direct path |
| The sequencer suspends a gateway at its first hole | It cannot tell which gateway of a merged entry is at fault, nor when the link is back |
| After `Filled`, the gateway proves that it reaches a stripe | Chosen. `ConfirmRequest` follows the lost write on the same connections, and costs nothing without holes |

That alone would leave other clients two or three timeouts (reasoned), so the sequencer changed too. These were not measured apart.

- Offsets granted just before the first hole was filled had a whole timeout left. They are now filled with it, and so are the
  requests of the next 10 ms, which were already on their way. With a round trip above 10 ms, a second gap remains possible.
  The price is that one late batch discards all unfinished entries of its stripe; that was not measured on separate machines.
- If every entry of a stripe names the gateway, the stripe looks like one with stalled disks, and the timeout triples. An
  empty entry, sent after one timeout, tells the two apart.
- Exclusion applies only to the stripe of the hole. A gateway that has moved can still be excluded at its new stripe by
  another's hole, and then get grants for the one that it does not reach.

| Cut, in the simulator for 3 s | Others' gaps before, ms | After, ms | Own client before | After, ms |
|---|---|---|---|--:|
| One replica | none | none | 25 ms | 28 |
| Staged: the only stripe, or all three | 6 to 9, up to 417 | one, up to 63 | no end | 818 |
| Staged: one of three stripes | about 15, up to 60 | one, up to 63 | no end | 125 |
| Direct: the only stripe, or all three | 3 to 5, up to 416 | one, up to 41 | no end | 823 |
| Direct: one of three stripes | about 12, up to 55 | one, up to 41 | no end | 125 |

The gaps are those above 40 ms, and the own client's figure is its slowest transaction. "Before" is one seed and "after" the
worst of three. The holes of a run fell from 78-253 to at most 14. At 125 ms the gateway has moved to another stripe, and at
800 ms the [client to another gateway](gateway-failover.md#a-failover-moved-every-client).

Three tests had depended on the seed, and failed when the random sequence shifted: one needed no trim to happen, one needed a
certain replica to acknowledge first, and both now arrange that. The third, the peak of `CheckpointPaceScenarioTest`, reached
1.61 against its limit of 1.5 with an intermediate version that only added a timer. It is 1.25 to 1.43 with four other
seeds and was left as it is, so it can fail again after an unrelated change.

## Parameters of version 0.4.0

These complete [the protocol](../../docs/protocol.md#holes-and-slow-links).

A commit with over 512 KiB of values is [split](../../docs/protocol.md#split-commits) into parts of 128 KiB, of which a gateway has four in flight, or up to 32 on a slow network.

A batch of 256 KiB or more and a checkpoint's entry send their `BindRequest` only after f+1 replicas have answered a
`ConfirmRequest` behind the `Stage`, so no offset waits for their transfer.
A stripe that is clearly fuller than the median gets only every second entry that would be staged there.
A replica keeps a staged entry for up to 2 s. A `Watermark` waits for the `Bound` of the same gateway, and shares its packet.

The sequencer fills an offset that is not durable within an adaptive timeout. If the stripe has completed a later offset, the
grantee's other unfinished offsets and those of the next 10 ms are filled too. The grantee waits as long, and sends
`ConfirmRequest` to every stripe. Until all have confirmed it asks for no `Grant`, and stages its batches at one that has. A
read barrier that its stripe does not confirm within 100 ms likewise moves to another.

An appender has 1 MiB or one entry in flight, and 256 KiB after a loss. While it is reached, that limit doubles with each round trip of under 1.5 s whose grant takes under 0.5 s. Longer ones shrink it, and the batches with it.
The `ConfirmRequest` after a hole measures the link. On a slow one, smaller entries also await their transfer, and a stalled gateway keeps its clients and delays its stall report for up to 1 s.
The timeout of a request allows for a link of 20 MB/s, and that allowance doubles whenever a request of 1 MiB or more times out. A read that waits 3 s for its barrier is refused as `UNAVAILABLE`.

While a stripe completes no later offset, the sequencer waits at least three times as long as the stripe's last write took, up to 30 s, before it fills a hole.
When a bound offset is overdue and its stripe has completed no later one, the sequencer sends an empty `Bind`, to distinguish
a missing batch from stalled disks. After a hole, each gateway of that entry that stages there again gets a `Grant` for a
while, so one whose batches do not reach the replicas cannot keep discarding those of others.

## Rules of version 0.5.0

1. The sequencer fills a hole.
2. The gateway then sends `ConfirmRequest` to every stripe, and stages its batches at one that has answered. A read barrier that gets no answer also moves to another stripe.
3. A large batch sends its `BindRequest` only once f+1 replicas have received it, so that no offset waits for its transfer.
4. Each gateway limits its bytes in flight to what its link carries.

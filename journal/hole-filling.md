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
- An entry of [staged batches](append-path.md) has no gateway to wait for. All of them share one timeout, from 50 ms.
- `Filled` tells the grantee at once. It is only a hint: a gateway also appends again when the readers have passed its
  offset without a verdict, so no lost message loses an append.

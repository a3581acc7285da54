# A primary that returns after a forced failover

## Problem

`promote --force` asks the operator to stop the primary. But a supervisor restarts it, or a paused machine resumes, and it then [sold seats](../bugs/standby/returning-primary-commits.md) until something deposed it.
It must not serve again. Yet epoch changes, rolling restarts and a dead standby must not stop a running primary.

## Options

| Option | Result |
|---|---|
| A lease from the standby | A dead standby would stop the primary. |
| Ask the standby after each epoch change | The same, at the first failure of any node. A pause needs no epoch change either. |
| Ask it when one layout server restarts | A rolling restart would stop the primary. |
| **A lease that running layout servers renew themselves, and pass on** | Chosen. It ends only when all of them have stopped for 5 s, or restarted. |

| Detail | Reason |
|---|---|
| Gateways enforce it, on admission | A sequencer that refused would count as failed, and epochs would change without end. Gateways also refuse reads. |
| A lease starts when its query was sent | An answer can wait in a socket for the whole pause. |
| Only a member renews its lease | A gateway or spare that kept running would carry it across the stop. |
| A report needs a named incarnation without a vote | f+1 votes decide a failover before any server knows that. Even a vote for another layout can hide one, in a later epoch with other members. |
| The sequencer forwards the query | The manual promises that only sequencer nodes need a route to the other cluster. |
| The proposing controller has the first lease | Otherwise `standby start` and `upgrade finalize` would wait for the standby. Counting every server with a layout without a standby as confirmed was a wrong guess: a restarted one can have an old layout. |
| The successor in a switchover has none | The first version gave it one, which [sold a seat twice](../bugs/standby/standby-resumed-successor-promotes-itself.md). |
| No lease after a forced failover, until `standby start` | The peer is then the lost primary. A marker in `peerTimeline`, which a primary does not use, says so without a new format. A failover in an incomplete switchover sets none, because [that peer can still be promoted](../bugs/standby/standby-forced-primary-returns-without-lease.md). |
| `standby stop` is the operator's confirmation | It needs no new command, and is durable. |

The model has 2.1M states, and mutants that each admit a request after the failover.

## Cost

- A forced failover takes 5.5 s longer.
- A primary whose layout servers have all restarted or paused for 5 s is unavailable until its standby has a running epoch and answers, or until `standby stop`. With tolerance 0, that is each restart of the one layout server. With a working standby, it costs a connection and a round trip.
- A switchover pauses commits for one more connection and round trip. If the former primary fails just then, the new one needs `standby stop`.
- A gateway of such a primary that reaches no layout server for 5 s refuses even stale reads. Before, a running epoch outlived all layout servers.
- The primary's sequencer keeps a connection to the standby, on which each layout server asks for the term once a second.
- Each gateway sends each layout server two queries a second, and reads the clock once more for each request and each batch of events. A cluster without a standby does neither.

## What no protocol can do

A reply that has passed the gateway's last check before a pause still leaves afterwards, like one that the network delays. Its commit is among the uncopied ones that a forced failover loses.

Take a primary that keeps running, and whose clients reach only it. In one run the standby is dead. In another it is cut off, and promoted by force.
The primary and those clients receive the same messages in both runs, so they act alike. A primary that stops in the second run therefore stops when its standby dies, which makes the pair less available than one cluster.
A standby that refuses the promotion in the second run also refuses it when the primary's region is lost, because it cannot tell those apart either. The search `standby-limit-running-primary` shows the run.

Only a third site can break the tie. That is [one cluster across three sites](../../docs/configuration.md#sites), which has no such failover.

A pause counts if the monotonic clock [or the wall clock](../bugs/standby/suspended-primary-commits.md) runs through it. A machine whose clocks all stop with it has the same view as one that is cut off.

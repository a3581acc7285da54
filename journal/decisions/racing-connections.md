# Racing connections

## Problem

A connection had five ways to change its gateway: failover, migration, probing, avoidance and a second handshake. Each closed the old connection first or had its own timeout.
Seven paused gateways of nine cost up to 12 s, and [two probes](../bugs/client-failover/failover-tries-silent-gateways-in-turn.md) were all that saturated gateways could bear.

## Design

One procedure remains. The connection keeps its gateway, opens a further one every 200 ms, and takes the first that answers.

Keeping the old connection is what makes more attempts affordable. If all gateways were paused or queue handshakes, the old connection answers first, and the attempts are abandoned.
So the client no longer needs to know whether a handshake is running, and a false suspicion costs no resend. That allowed a timeout of 400 ms instead of 600.

| Fault, with scripted gateways | Before | Now |
|---|---|---|
| One paused gateway | 0.6 s | Under 0.5 s |
| Three paused | Under 2 s | Under 1 s |
| Eight paused | Over 5 s | Under 2 s |
| Every reply takes 2 s | Under 6 s, with resends | 2 s, none |
| Every handshake takes 4 s | Under 14 s | 4 s |
| An upload of 1.75 s beside two paused gateways | Over 40 s | Under 10 s |
| All gateways unavailable for 25 s | The recovery is found after up to 7 s | Within 1 s, by pings on the open attempts |

**Cost.** During an outage a client holds up to nine connections instead of two. While all gateways are silent for 20 s it opens 24, in three races.

What failed: the round trip of a distant gateway was recorded only if its reply ended a race. An unrequested pong can come first, so every request raced again.

## What stays

- **Weights.** The review proposed one outlier threshold. But at 75% load on three gateways, one that keeps a third of its CPU must keep a part of its clients: the other two can carry only 67%.
- **The gradual return,** which removed about 8,000 refusals per restart of a gateway.

## Slow uploads

A ping waits behind an upload, so the upload looks like silence. The client guessed its progress from its own output queue, which omits the kernel's.
Asking the kernel needs a system call per platform, and a timeout per byte would delay the failover of a large commit by seconds.
Instead, a node that has been receiving one frame of a client for 100 ms says so, with `UploadProgress`.

## Parameters of version 0.4.0

These complete [the protocol](../../docs/protocol.md#client-failover).

A race tries up to eight gateways. It ends after 3 s, and each further one of an outage lasts twice as long, up to 48 s.
If the winner falls silent too, the requests are probably slow, so the 250 ms after a ping double. They also stay above twice the round trip.
For 3 s after a return to a preferred gateway, the previous one takes what the new one does not answer in time, because a restarted process is slow at first.
Of the requests that keep being refused as unavailable, a connection resends one every 450 ms.

## Rules of version 0.5.0

A gateway whose queue exceeds 1.5 times its [limit](../../docs/contention-and-overload.md#overload) reports **congestion**. For 100 ms, first reads then prefer other gateways of its site and cluster, and a request causes no ping in its first second.

After a disconnect, a connection uses the next gateway at once. Otherwise it keeps its gateway, and starts a [race](#parameters-of-version-040): every 200 ms it connects to a further gateway and pings it. The first that answers and accepts the connection wins.

| A race starts when | It ends early when | The requests in flight |
|---|---|---|
| The gateway is unresponsive for 150 ms, and for 250 ms more after a ping | The gateway answers, or a large message advances | Are sent again |
| The gateway's weight is 0 | That weight rises | Are sent again |
| A reduced weight excludes this connection, a preferred gateway has been available for 3 to 6 s, or the gateway cannot serve the change feed | | Are answered on the old connection |

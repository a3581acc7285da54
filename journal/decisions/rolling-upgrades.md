# Rolling upgrades

## Problem

Two ends connected only with equal wire versions. The upgrade to 0.3.0 stopped commits for 47 s, all clients had to switch at that moment, and the only way back was a restore. A client of another version got `TIMEOUT`.
Version 4 must contain whatever the step to version 5 needs of the older side, because that side cannot be changed later.

## The version of a connection

Both ends used to send frames without waiting for the other's preamble, and frames are encoded when they are sent.

| Option | Result |
|---|---|
| Start in the lowest version, and announce a switch | No delay. But a first message that needs the new version cannot be sent, and each direction has its own version. |
| Send in the cluster version | A client or a restarted node does not know it. |
| Queue message objects until the preamble arrives | The limit of 64 MiB and the clients' backpressure count encoded bytes. |
| **Hold the encoded frames until the preamble arrives, and encode them again if the version is lower** | Chosen. A new connection takes one more round trip, and no message reaches a peer that cannot read it. |

A build with one version could skip the wait, but the path that version 5 depends on would then be untested. The preamble has the highest version where 0.3.0 expects its own, so that release prints `wireVersion=4, expected 3`.
It also has the lowest version. "The previous one" would imply it, but a later release may need to refuse more, and version 4 could then not say why.

## Old encodings

A second set of message classes, or tagged fields, would cost code or bytes in every message. `@Since` costs neither: the codec is composed from method handles, once per version.
An absent component decodes as its all-zero encoding, so no default is declared. Omitting another value is an error unless the component is ignorable, because an old acceptor would otherwise vote for a truncated layout.
`RecordCodec.encode` without a version stays at version 4 for ever, so a new component cannot change a file before its writer asks for it.

## The cluster version

It is a field of the layout, because storage nodes and layout servers replay no entry. Paxos decides it like any other field, so the models are unchanged.

- Each layout server checks the heartbeats of all nodes, and the trim leases of backups, which is the only place where a running backup is known.
- The command first asks every layout server in a dry run. Otherwise it could report one server's refusal while another carried the request out.
- A heartbeat of an old node withdraws a request that has not been proposed. A proposal may already be decided, so safety rests on a simpler rule: a node exits when it learns a layout above its version.

The first plan also put the cluster version into the preamble, to refuse old nodes there. That rule makes it unnecessary.

## The error

A request fails with `UNSUPPORTED_VERSION` when its connection ends for that reason. Its copy still counts as unanswered, because it may have been sent on an earlier connection, before the gateway was replaced.
So a commit that was in flight stays unknown. Nodes keep reconnecting, since the other end may be upgraded. A client of 0.3.0 still ends with `TIMEOUT`, whose message names both versions.

## Evidence

A temporary version 5 added components to eight messages, among them commits, reads and storage writes. Eleven nodes with TLS ran on four cores of a busy machine, under `onsale` from old clients (452 commits/s), the history checker from new ones, and a continuous backup.
The sequence was: upgrade, roll back, upgrade with one storage node killed, finalize, and restart two nodes. `upgrade finalize` refused while that node was down, and while the old backup ran.

| Run | Failed calls of `onsale` | Its longest commit gap | That of one serial client | Audit, history, backup |
|---|---|---|---|---|
| 1, in which `onsale` and the checker ended before the finalization | 0 | 137 ms | 150 ms | passed |
| 2 | 0 | 177 ms | 223 ms | passed |

`RollingUpgradeTest` repeats a small form with a next version that it compiles. No stored format differed in these runs.

## From version 4 to 5

`scripts/upgrade-check ed14c400 --rate 500` ran the same sequence between two real builds, on 11 nodes with TLS and eight busy cores. It made 34 restarts and one kill in 300 s. A repetition against `c6c7649c`, on a busy machine, had 636 commits/s, no failed call and a longest gap of 219 ms.

| New build | Commits/s of `onsale` | Failed calls | Longest commit gap | Audit, history |
|---|---|---|---|---|
| `feb95f25` | 631 | 0 | 190 ms | passed |

The history checker's own calls are not counted as failures, because it sets timeouts that are too short on purpose. The run found no bug. Raising the version took one line, and its first feature,
[named feeds](named-feeds.md), needed no second codec: one ignorable component per changed reply, and formats that appear only while a feed exists.

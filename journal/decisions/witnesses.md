# Witnesses of a joint rollback

**Problem.** After more than F disks of a stripe were rolled back and every process had restarted, the cluster served without acknowledged
commits, and sold their seats again. `RollbackScenarioTest` showed that as an expected failure ([joint-rollback](../bugs/identity/joint-rollback.md)).

**Why the cluster alone cannot know.** Take two executions. In one, all machines lose power at time T. In the other, the disks are copied at T,
the cluster commits more, and then starts from the copies. Every disk and process is in the same state in both, and the first must serve. So only
state outside the cluster can tell them apart, and commits can precede its arrival. The same holds for a rolled-back disk beside a declared one.

**Decision.** Rule 16 of the protocol: a client keeps a signed witness, and the layout keeps the timelines that it is compared with.

## What names a history

| Option | Result |
|---|---|
| The client's highest position | Misses the loss once the new history has grown past it. An application's minimum position would stop the cluster. |
| The position, with the epoch and sequencer incarnation of the gateway's layout | A stale gateway pairs a new position with an old epoch, which looks like a loss. The layout would also need every epoch's end, and a failover takes under a second. |
| A digest of the log at the position | A trim discards what it would be compared with. |
| **A timeline,** as in PostgreSQL | Histories diverge only at a seal that depends on restarted or declared replicas. Layouts already kept the last 100 of those as empty segments, which timelines replace: 24 bytes each instead of about 30. |

My first draft named the newest timeline. A cluster that is restarted, stays idle and is then rolled back has lost nothing, but that timeline is unknown. So a
witness names the timeline of its offset (mutant `rule16_witness_names_empty_timeline`).

## Why it is signed

A cluster that has once restarted as a whole looks like one that was rolled back. So any read-only client could stop it by claiming a higher offset, and no
check of plausibility helps. The key is in the layout, because it must survive the rollback, and a status omits it. I first meant to draw it from the
environment's generator. That is a `SplittableRandom` with a 64-bit seed, whose first output is the public incarnation, so keys have a secure generator of their own.

## When a client gets one

A witness in each commit reply would be exact, but costs 52 bytes per commit and a hash per entry. Instead a client thread asks 0.5 s after a served request. That
is at most two requests and barriers per second and thread, at any commit rate, and none while idle. A gateway tests four fields per request. Throughput was not measured.
The price: a rollback of only the last 0.5 s before the nodes stopped goes unnoticed, and so does one that only short-lived processes saw.

## How the cluster stops

| Option | Result |
|---|---|
| The sequencer grants no offsets | The failure detector would replace it forever, and a restart forgets. |
| A flag in the gateways' heartbeats | A restart forgets, and an acceptance must be durable anyway. |
| The seal refuses, as for a running node's watermark | Works only if the witness arrives before the seal, so it needs a second mechanism. |
| **The next layout states the loss** | Durable, reaches every gateway, and shares its path with a restore's gap. |

Reads stop too, because they would report a sold seat as free. A backup still works, so `export --from-log` shows what remains.

For an acceptance I first considered a new key. A second rollback to the same copies would then bring the old key back, and make all current witnesses look forged.
So witnesses carry a count of acceptances instead.

A client that saw lost commits stays refused after the acceptance. Its snapshots and cached writes belong to the other history, and the new one reuses their positions.

A witness can arrive before the recovery has decided, when nothing is missing yet, and its commit would then wait in the gateway and apply afterwards. So a gateway serves
nothing before its first barrier. That rule's mutant survived two versions of the test, whose commits first needed a read. Only a commit with a fixed id is sent at once.

## What remains

- The recovery has decided a layout that ends the log early, and a decided layout is never undone. So original disks help only together with those of the layout servers.
- A gateway that outlives the rollback can append the commits that it had admitted before.
- The HTTP service is a client inside a node, so its witness ends with the node. Without a Java client that keeps running, only a backup is a witness.

# Online operations

## The problem

Nodes and clients read the cluster file once, so adding a node meant restarting all of them. Gateways computed a key's
reader from the configured shard count, so changing that count meant an outage. SIGTERM was a crash.

## Distributing the configuration

The options were compared by reasoning; only the last was built.

- **The topology in the layout.** Consistent by construction, but a node needs addresses to learn the layout, so the
  file stays anyway, and every added gateway would cost an epoch change.
- **An admin message that carries the file.** Nodes would have to write their own configuration, which a hardened
  service cannot do, or else revert at the next start.
- **Nodes watch the file.** A file that is cut off between two `[[nodes]]` tables is valid, and would make the layout
  servers drop members. Clients do watch it, because a short gateway list harms nothing.
- **`reload` with a digest (chosen).** The operator copies the file, and each node adopts its copy only if it matches
  the operator's. A dry run comes first. Layout servers reload last, so nodes have the address of every member named.

Safety does not depend on nodes agreeing: a topology only decides which candidates a controller considers.

## Shard count

Readers report their bucket range, and a gateway cuts the buckets at every reported boundary. A reader keeps its range
until it restarts, so resharding is a rolling restart and needs no protocol of its own. A table scan keeps the shard
count of its first reply; since a resume token is a position in hash order, any reader can continue it.

## Stopping

A stopping node only sets a flag in its heartbeats. The layout servers move the sequencer and keep the node in its
groups for 15 s; otherwise every restart would copy a stripe to a spare. The rolling restart below took seven epoch
changes: one per layout or storage node, and one handover.

Two problems showed up in reading the code. A rolling restart would leave the last gateway without connections, so a
connection now returns to its assigned gateway, with a backoff. And after a stripe is added, a replica's index still
has the old stride, so its `Sealed` reply would have listed every entry as a run of its own.

## Measurements

`bench onsale --scale 0.02 --clients 512 --connections 8 --rate 10000` and `check --rate 300` ran during each
operation, on a local cluster. The 32-core machine was shared and overloaded (load average 27 to 57), so the runs
without an operation are the noise floor. A `*` marks a run whose load ended before the operation did. Every audit and
history check passed, and the benchmark had no timeout and no unknown outcome.

| Operation | Longest commit gap of each run, ms |
|---|---|
| None | 145, 38 |
| Add a gateway and a spare | 317, 23 |
| Remove them | 53 |
| Replace a storage node | 55 |
| Replace a layout server | 43 |
| Add a stripe | 36 |
| 1 to 2 shards | 87*, 37 |
| 2 to 1 shards | 84*, 982 (the bug below), 70 after its fix |
| SIGTERM of the sequencer, and its return | 85*, 147 |
| Rolling restart of ten nodes | 240 |

The 317 ms were measured on a cold cluster while a second cluster and a build started; that operation changes no
epoch, but the cause was not isolated. Earlier runs at a load average of 56 to 68 gave 397 ms with no operation, 803 ms
for SIGTERM and 111* ms for the rolling restart.

## A second measurement, with causes

`scripts/operation-benchmark` repeats this with TLS, at 23,000 commits/s, and records when each gap began. Beside it ran
two probes, of a 5 ms sleep and of an `fdatasync`, and every JVM logged its safepoints. The load average was 13 to 65. The
audit passed in all runs. In the first two, the load ended before the last operation did, and the script then exited
without the result of the history check; the third passed it.

| Operation | Run 1 | Run 2 | Run 3, after both fixes |
|---|---|---|---|
| None | 44 | 49 | 36 |
| Add a gateway and a spare | 16 | 27 | 36, 38 |
| Replace a storage node | 21 | 57 | 56 |
| Remove the added nodes | 11 | 14 | 32 |
| SIGTERM of the sequencer, and its return | 138 | 91 | 87 |
| Rolling restart | 110, with refusals | 140 | 82 |
| Replace the authority | 53 | 183 | 49 |
| Add a shard, remove it | 18, 33 | 53, 54 | 18, 32 |
| Add a stripe | 52 | 72 | 92 |
| Replace the sequencer's node | | | 67 |

- **The rolling restart refused 9,016 transactions in run 1.** It stopped the second gateway 150 ms after the first had
  started, so the whole load reached interpreted code. A gap never showed it, because some commits continued. `restart`
  now waits 15 s between gateways, which lets its connections return. A fixed time is crude, but a gateway
  cannot report its capacity before it has had the load.
- **The 183 ms ended about when a storage node logged the reload of its credentials,** which all nodes did on their event loops.
  That now has a thread of its own.
- Of the next seven gaps of run 2, five coincided with a young collection of 52 to 83 ms in one process, and two with an
  epoch change.
- The earlier 317 ms did not recur in four additions of nodes, and its cause stays unknown. A collection of 204 ms in run
  2 shows that a starved JVM can pause for that order of time.

## Separate hosts and systemd

`SeparateHostsTest` gives each node its own address, cluster file and credentials, and a supervisor. `reload`, the
replacement of the authority and `restart` worked unchanged. But a client with a retired certificate was told only
"connection closed by the other end", because in TLS 1.3 its own handshake has succeeded by then. The message now names
the certificate.

The packaged unit ran under systemd 252, booted in new namespaces with a minimal root, following the installation page:
ten nodes with TLS, `restart`, SIGKILL and `systemctl stop`. It logged each planned restart as a failure, so the exit
status 75 now counts as success.

## What went wrong

- **A new reader claimed to have caught up.** Until its first `Release`, it took the start of the epoch for the end of
  the log. The rolling restart believed one such heartbeat and stopped the other replica, and for five seconds most
  transactions were rejected. A reader now serves only after a
  sequencer has answered.
- **A resize waited for a stripe that never formed.** The likely cause is a node that had been drained and left
  running, which is no candidate until it restarts. The same resize without that drain took 6 s.

## Full disks

Storage refused writes silently, which clients saw as holes and timeouts. The layout servers already hear every disk's
state, so they answer the heartbeats of gateways and readers with `DiskPressure`, which expires by itself. Refusing at
the replica was rejected: by then the offset is granted, and the outcome is no longer certainly "not applied". Commits
in flight and resubmissions may use the checkpoint reserve for the same reason.

## Partial partitions and idle cost

Probing every member after each heartbeat finds a node that cannot receive within 500 ms, but triples its heartbeat
traffic. One probe a second finds a replica in about 2 s, which stops no commit. The sequencer is covered sooner by its
clients, which report how long they have not heard from it.

An idle controller now computes a placement every 100 ms instead of every 25 ms unless a change is urgent, and idle
replicas poll the sequencer a quarter as often. The two were measured only together: the sequencer's event loop went
from 4.0% of a core and 291 wake-ups per second to 3.3% and 231. The JIT compiler added 1.6% in the process's second
minute, when this was measured.

## A test that assumed a member

`OnlineOperationsTest` failed in 2 of 9 runs on two starved cores. It expected `reload` to refuse a file without the node
that `status` had just named as the sequencer. Pausing that node for 2.5 s between the commands reproduced the failure: it
returned as a spare of a fully replicated cluster, which `reload` rightly lets go. The test now omits four of the seven
nodes of two stripes, and the only storage node of another cluster. Both cases fail when the membership check is removed.

## Longest commit gaps of version 0.1.0

`onsale` at 23,000 commits/s and the history check, on a local cluster with TLS and an overloaded machine. No transaction failed
or was refused.

| Operation | ms |
|---|---|
| None | 36 |
| Add a gateway and a spare, remove them | 38, 32 |
| Replace a storage node | 56 |
| Replace the layout server that runs the sequencer | 67 |
| Add a stripe | 92 |
| Add a shard, remove it | 18, 32 |
| Stop the sequencer with SIGTERM, and start it | 87 |
| Restart all nodes | 82 |
| Replace the certificate authority | 49 |

# Table permissions, quotas and slow requests

In a trial of 0.3.0, a marketing identity deleted a payment, and the certificate of Prometheus read an e-mail address. No log named either identity.
Revoking one key meant replacing the authority on every machine.

## Where the settings live

| Option | Result |
|---|---|
| The layout | Every node has it, also in an outage. But each change is a new epoch, and backups lack it. Not built. |
| A new kind of entry | Replay, checkpoints and backups would each need a change of format. Not built. |
| One record in a reserved table | Chosen. Transactions order concurrent changes, and checkpoints and backups needed no change. |

Every node polls a gateway, which reads the record after a barrier. The first plan had only gateways poll. That left a revoked administrator able to read the whole log from
the storage nodes, and any client able to look keys up at a reader.

A lease, after which a node forgets the grants, was rejected: it would stop all stale reads in an outage, and all shards with the one that holds the record.
A gateway fails closed only from its start to its first reply, and during a restore, which replaces the record.

## Where they are checked

`AccessGuard` sees each message of a client in the transport, before any role. A request type without a case in `TableGrants` is denied to an identity with grants.
A commit is checked on its encoded fragments, so only a write that no table grant covers is decoded.

The HTTP service is a client with the node's identity. Checking its 15 routes separately would have repeated the rules, and missed the internal reads of its handlers.
Instead, an identity with a rule gets a connection of its own, whose first message, `Delegation`, lowers it to that identity. Other identities still share one connection, so a fleet
with a certificate per server costs the gateway nothing more.

## Idempotency keys

All keys share one namespace, and their records hold stored results. An identity that could delete another's key could make a payment apply twice.

| Option | Result |
|---|---|
| A namespace per identity | A first grant would hide the identity's existing keys, and its repeats would apply again. |
| The owner in the record | A blind write or delete would need a read first, and the record would outgrow its block of 72 bytes. |
| The key's name must match a grant | Chosen. It needs no state, and a program with other names fails with a message that gives the remedy. |

Read sets hold only hashes, so they cannot be checked. They reveal no value, and the manual states the limit.

## Quotas

In the same trial, one team filled the readers in 12 s, bookings fell by 94%, and nothing named the table.

| Option | Result |
|---|---|
| Replay decides a quota | Exact, but a reader knows only the sizes of its shard, and all readers must reach one verdict. Not built. |
| A periodic scan counts the tables | No cost per write, but a scan of 40M records takes longer than the incident did. Not built. |
| The store keeps totals, and gateways poll them | Chosen. It costs one hash and one lookup per stored or removed record, and a table overshoots by about 0.2 s of writes. |

A quota takes a pattern, because an identity with a grant for `mkt-*` could otherwise continue in a new table.

A rate holds per gateway. Dividing it by the number of gateways would give a client with one connection only a fraction, and a shared bucket needs a protocol.
A plain bucket refuses each request of a transaction independently, so under a tenfold excess few transactions of three requests would finish. Later requests therefore borrow tokens.
Resubmissions pass both quotas, as they pass the checks of capacity, because only the log can decide them.

A change of the settings was at first an ordinary put, which full readers refuse, so neither a quota nor a drop could have ended that incident. It now counts as a deletion.

A drop is a scan with deletes. A single log record would be faster, but checkpoints, the feed, conflicts and backups would each need a rule for it.

## Slow requests

A commit of 422 ms left no trace. The existing spans cover one entry in 8 and one read in 256, so they miss most single requests. Instead each call at a gateway keeps two
times, from the clock that its event has already read, and allocates a map only for a stage of 10 ms. A gateway cannot tell replication from replay; the stage histograms do.

A trace id is a message of its own before its request. A field in each of the eight requests would have changed their constructors everywhere, and cost a byte in those without one.
The threshold is fixed: the rate limit, not a setting, protects the log of a saturated gateway.

## Cost

Shares of the CPU samples of one process (async-profiler, about 2,500 samples, one run each), under `onsale` with TLS and 1,024 clients on 32 connections, on a busy machine.
"With limits" has four grants, four quotas and a rate. The shares of the stages include cache misses that the next line of code would otherwise have had.

| Code | Process | First version | Now |
|---|---|---|---|
| `AccessGuard` without limits | Gateway | 0.6% | 0.5% |
| `AccessGuard` with limits | Gateway | 5.3% | 3.8% |
| Stages of requests | Gateway | 2.4% | 1.4 to 2.0% |
| Totals of tables | Reader | 1.4 to 1.6% | 1.2 to 1.5% |

The guess was that matching tables would dominate. The largest items were cache misses on each connection's own copy of its name, and a read of the clock per request.
Connections now share one `Identity`, and a read visits its call only after a slow barrier.

## Details that the manual omits

- Nodes read the grants, and gateways the table sizes, five times a second. A gateway serves no records until it has read the grants.
- A grant of `monitor` gives no records, and a new `admin` identity has no limits. `access` warns if it finds no file with the identity's name.
- `outcome` needs no grant for a table, because a transaction's id is random.
- The status page lists the 100 largest tables. The metrics of tables have the labels `table` and `shard`.

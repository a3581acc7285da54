# An independent trial of grants, quotas and the TypeScript client

A tester who wrote none of it used a development build of 0.4.0: one local TLS cluster of 10 nodes with one shard, on a busy machine, at about 100 calls a second.

## Grants and quotas

| Check | Result |
|---|---|
| HTTP, Java and command-line calls outside a grant: reads, conditions, read sets, counters, scans, feeds, exports, backups, `log read`, hot keys, idempotency keys, reservations, writes to the settings | All denied. The same identity's calls on granted tables succeeded. |
| A `monitor` identity | Gets status and metrics, but no records, feed or hot keys. |
| Time from a revocation's audit line to the end of feeds, idle and busy HTTP connections | 0.08 to 0.21 s (14 connections, two revocations) |
| A revoked identity, a missing grant and a full table, probed during restarts of a gateway and of all nodes, without readers, and during a restore | No probe succeeded. A granted read did, once the cluster served. |
| A repeat of a committed request with an idempotency key, into a full table | A duplicate. |
| `table drop` of 10,000 records and five counters, beside a writer | Only the puts after the drop remained. |

## TypeScript under faults

Eight callers ran transfers, additions and payments; each payment was sent twice at once with one key. In 18 faults, gateways and the sequencer were killed or paused, and both readers paused.
Of 8,887 calls, 160 had an unknown outcome and 79 timed out. Every answer agreed with the 6,466 commits, and the balances summed to 0. Two feeds, one with a slow consumer, had each commit once and in order.
Closing a client during 400 calls, and 600 concurrent calls, gave no wrong answer.

## Finds

| Find | Control | Now |
|---|---|---|
| A read beyond a request rate stored a final refusal under a payment's key in Python. TypeScript had the same code. | Payments within the rate applied. | The key stays unused, as in Java. |
| TypeScript: one missing `await` committed half a transfer, and the call succeeded. | With `await`, both halves committed. | Nothing commits, unless the late call comes after the commit was sent. |
| TypeScript: a `Key` that was changed after `get` lost an update, and after `put` moved the write. | | Keys are copied. |
| TypeScript: `{min: 0}` let a counter reach -1, and an idempotency key in place of the options paid twice. | `{minimum: 0}` refused. | A `TypeError`. |
| `access revoke` with a mistyped name reported success. | | It warns if it finds no such certificate. |
| Two administrators revoked each other at the same moment. | Revoking oneself was refused. | The second change fails. |
| A gateway that was paused during a revocation accepted one later commit when it resumed. The command had listed it as unconfirmed. | The next request was denied. | A limit in the manual. |
| `table list` is denied to `monitor` and to identities with grants. | Identities without grants get it. | A limit in the manual. |
| A revoked administrator's `backup` reports "no gateway reaches the log". Its `status` names the revocation, but advises starting the nodes. | `log read` names the revocation. | A command that only gets denials fails with one of them. |

Not tried: several shards, a network partition, and the time until an idle connection to the binary port is closed.

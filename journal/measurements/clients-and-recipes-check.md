# Clients and recipes before 0.5.0

An independent tester (a model) ran these on real processes of f0b30eea, on three shared cores.

| Check | Calls and faults | Result |
|---|---|---|
| `checks/recipes` | 14,670 calls; 3 kills, 4 pauses, 6 outages of all storage nodes | No violation. Without the recipe's check of the holds, it found seats that differ from the orders in 8,800 calls, but not in 550. |
| `checks/lifetime-keys`, with clients of both releases | 4,149 calls on servers of 0.4.0, and 5,818 on this build, with pauses | No violation by a new client. On 0.4.0, 47 Python calls got `invalid_request`, as the upgrade step says. |
| Blind puts beside expiries, with timeouts of 0.15 to 3 s, while a shard's only reader pauses | 8,816 puts | Each acknowledged put is present, and no refused one. Puts without a key never failed; those with one as often as on 0.4.0. |
| TypeScript functions with up to 15,000 races | 9 shapes before the fix, and 6 after it | Found [typescript-races-block-event-loop](../bugs/clients/typescript-races-block-event-loop.md). After its fix, 15,000 races commit in at most 4.3 s, and 0.4.0 needed 0.7 s for 10,000. |
| `checks/typescript-awaits` | 1,500 programs with a missing `await` on 5e585aae, and 3,000 on c513b315 | 36 and 6 committed a part: [typescript-returned-promise-commits-part](../bugs/clients/typescript-returned-promise-commits-part.md). All 1,500 correct programs committed. |
| The recipes of both releases on one cluster | 2 orders | Found [recipe-update-misreports-earlier-orders](../bugs/requests/recipe-update-misreports-earlier-orders.md). |

A trial on a copy of c513b315 removed the last 6 cases (0 of 4,500, on Node 20 only). It follows the parent of the continuation that settles a returned promise, and counts no ended handler of `then` as a loser.

Not run: a deletion of keys during a rolling upgrade together with a restart of readers, the remainder of [old-gateway-deletion-hides-commit](../bugs/requests/old-gateway-deletion-hides-commit.md).

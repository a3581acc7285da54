# Attacks on the last fixes of expiry and standbys

An independent tester (a model) ran these on 09780a21, on eight shared cores. No run lost a commit. `checks/blind-writes` and `checks/standby-regions` have four of the scripts.

| Check | Size | Result |
|---|---|---|
| Blind puts with times to live of 1 to 600 ms, compared with the feed | 28,295 commits, 7 faults | None lost or refused. 2,111 overwrites lacked the `DELETE` of an expiry under 100 ms before them (`feed-omits-expiry-delete`), and none that of an older one. |
| Deletion of idempotency keys by prefix, then a backup, a restart and repeats | 24,500 of 25,000 keys | Exact. No marker showed in the feed or the table list. |
| Reads and blind deletes beside expiries, on full disks and beyond memory | 1,311 calls, and a drop | All succeeded, without an overdue record. |
| A standby of an evicting primary, on a link without delay | 7,910 commits beside bulk writes, 3 cuts, 2 kills | Both compared tables were exact after a switchover. |
| `STALE` at a standby whose primary is down, also after its restart | 26,000 records | Table scans work. Only the read of an overdue record fails. |
| `standby stop`, a new start, a switchover, a replacement and a forced promotion | 1 run | Passed. The replaced standby refused its promotion. |
| TypeScript: timeouts by `Promise.race` and `any`, with and without a missing `await` | 144 variants | No correct function failed. 12 committed in part, all with a shared deadline. |

## Findings

- **TypeScript.** If a function races two successive steps against one timeout promise, all its later work counts as part of the loser. A missing `await` after the races then commits part of the transaction. The last release detected no such case either.
- **Blind puts can need their shard's reader now.** While a shard has no reader and a record of another shard is due, its blind puts into tables with expiring records are refused: 24 and 27 of 64, against none with nothing due or in the last release. The failure model promises no service then.
- **`export` never runs at a standby,** as in the last release, because it makes no `STALE` read.

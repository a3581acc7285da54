# A trial of stripe removal, named feeds and erasure

An independent tester (a model) followed the manual on real processes of `e04fc881`, later with the two fixes below, on one overloaded machine with F = 1.
Writers recorded each commit with its puts, deletes, expiry and counter additions. A feed is **exact** if it had every acknowledged commit once, at its position, with those changes and the running sum of each counter,
no refused commit, and one delete per expiry, and if its replica equalled a table scan. Most runs with feeds used a build that checkpoints after 1.5 to 8 MB and archives verdicts early.

## Finds

| Find | Shown | Control | State |
|---|---|---|---|
| After a restore, a repeated `feed create` [skipped the lost changes](../bugs/feed/repeated-creation-skips-restore-gap.md) without an error | The feed moved past 4,873 unread commits | Until that repeat it was overtaken | Fixed |
| With a running consumer, `checkpoint --erase` [kept the value](../bugs/storage/interrupted-repair-keeps-deleted-value.md) and exited with 0 | On all three replicas, in 1 of 2 runs | No feed: erased in 6 of 6 | Fixed: erased in 2 of 2, and a stalled feed gives exit code 3 |
| Overlapping split commits overtake a feed below its limit | 24 writers of 1.6 MB commits, a lag of 60 MB, a limit of 149 to 179 MiB | The same lag in commits of 0.4 MB: at most 44% used | Documented |
| Retention counts from the position, not from the next change | With `--retain 25s`, a feed was overtaken when its first change was 16 s old | None | Documented |
| A feed's log can block a removal, and the remedy names only `checkpoint` and disk space | Two drains timed out | It completed after `feed delete` | Documented |
| `--table 'mkt-*'` is a name, although grants take patterns. A definition is limited to 1,024 bytes. | The manual said neither | | Documented |

**The split commits.** A reader cuts the log only at an offset without pending parts. Under saturation only a checkpoint's discard creates one, so the feed loses a whole interval at once, and on small disks that is about its limit.
`feed list` counts from the same offset, so it warns in time. My guess was that the marks of every 100 ms miss short pauses. A mark after every split batch changed nothing, with 5 of 52 samples overtaken, and was not kept.
A fix needs the lowest pending part in each `LogMark`, which changes the format.

## Stripes

Eight removals and four additions lost nothing. After each completed removal, the drained nodes' directories were deleted, and the readers restarted.

| Case | Result |
|---|---|
| 3 to 2 to 3 to 1 stripes under load, with checkpoints, two stalled feeds and a continuous backup. Two disks were wiped just after the first `reload`, and all nodes were killed during the last copy. | 4,873 commits, 118 of them split. Both feeds were exact, `log verify` found no difference, and the restored table was equal. |
| Two or three of the remaining disks filled up during the copy, twice | The history checker found no violation in 53,675 calls. |
| 3 to 1 to 2 stripes with lagging feeds, reader kills and checkpoints | No violation in 39,026 calls |
| Disks of 256 MiB that lacked the space | The removal waited, and named the bytes. Afterwards all 9,100 records were present. |
| `drain` before the edit or the `reload`; nodes deleted in the same edit | Refused |
| All surplus nodes killed during the copy | `drain` and `reload` refused, and a commit succeeded. After a restart without those nodes, reads failed. With them, the feed was exact for 1,477 commits. |
| Cluster version 4, written by `ed14c400` | `reload` and `feed create` refused. Nodes that started with the lowered file kept both stripes and served. After `upgrade finalize` and a kill of the surplus nodes before the change, the removal completed on their return, with all 1,852 records. |

## Named feeds

| Case | Result |
|---|---|
| Four counters per commit, 3 reader kills, resharding from 1 to 2 to 1, and two kills of all nodes, with the consumer down throughout | Exact for 6,548 commits, 37 split ones and 1,309 expiries, after 569 reads of archives. With a prefix, Java, Python, TypeScript and the command line returned the same 22,389 changes. |
| A stalled feed on disks of 256 MiB | It was overtaken at its limit. None of 10,060 calls was refused for space or load. |
| Recovery after a restore: export, two checkpoints, a kill of all nodes, and an acknowledgement of the export's position | The next read had the one later commit. An acknowledgement of a position of the old cluster left the feed overtaken. |
| Delete and create with other tables, then an acknowledgement by the earlier Python consumer | It skipped nothing. |
| Grants and `monitor` access, over HTTP and the command line | Each read and acknowledgement of another table's feed was denied, as were `create` and `delete`. |
| About 40 invalid requests | Clear errors, and no change. A negative acknowledgement succeeds without an effect. |

## Erasure

One `checkpoint` left the value in three log files. `--erase` removed it, with two spares, from a stored file, after a replica was killed, and with a replica paused for 1.5, 3 and 5 s.
The procedure of the released manual, with a checkpoint, a restart of each storage node and another checkpoint, also removed it.

## Replaced tests

| Test | Judgement |
|---|---|
| `ErasureScenarioTest`, `SlowSpareScenarioTest` | Weaker. Both earlier tests still failed, so they are expected failures and known issues again. |
| `SpaceLimitScenarioTest` | Weaker, because eviction now avoids the full reader. The refusal stays listed as `large-partitions-stay-in-memory`, and `FullMemoryScenarioTest` asserts it. |
| `ExpiryScenarioTest` | A stricter bound, but no longer for appends without staging. |
| `RemedyScenarioTest` | The operator may answer a problem that appears one check later. The count of remedies and the final assertions are the same. |
| `GatewayLinkScenarioTest`, `LogClientTest`, `LazyLoadScenarioTest`, `CheckpointFilesTest`, `FirstChangeScenarioTest`, the checkpoint trace, and the tests that fill a reader | As strict, by their diffs |

## Not tested

- F = 0 or 2, nodes with all roles, and sites during a removal.
- A held log above 300 MB, a downtime above three minutes, wrong clocks, and feeds on a standby or with evicted partitions.
- Grants through the Python and TypeScript packages, which use the HTTP paths above.
- A gateway that pauses between an HTTP read's lookup of the feed and its page, while the feed is created anew with more tables. By the code, that page had the old filter, and its acknowledgement reached the new feed. It is [fixed](../bugs/feed/http-page-with-filter-of-replaced-feed.md).
- An interrupted `feed create` on real processes. The simulator's random runs repeat failed ones.

# simulator-exemptions

Found by a review of the project's records (by a model). The simulator would have missed four kinds of bug.

| Exemption | Now |
|---|---|
| Any `SNAPSHOT_TOO_OLD` of a record with reads passed. | `RetentionOracle` counts the writes and sort keys since the snapshot, from the clients' requests, and requires that they exceed a size of the `ReplayFormat`. The mutant `8-eviction-too-early` fails with the first seed. |
| Reads never failed. | The fault `UNREADABLE_SECTOR` fails every read of a sector until it is written again. 120 of the first 700 seeds had a failed read. |
| Lasting faults end when a group lacks its recovery quorum. | Unchanged. That is the open bug dead-host-plus-restart, and the condition is exact: a member must have restarted on a damaged disk. |
| No TLS and no backup. | Unchanged. Both need threads and real files, so tests with real processes cover them. |

A fifth exemption came with the fix of repeats after an unknown outcome: any duplicate of such a commit passed, however long after its key had expired. The manual promises that only
for repeats that are less than the key's lifetime apart, and `HistoryOracle` now checks that on the client's own clock, which can jump or stop.

**Wrong guess.** The tighter oracles were expected to find a bug, and 700 seeds found none. The first version of the read fault also hit state files, and 20 of 300 seeds then ended
in the documented refusal to start (unreadable-state-file-stops-node) or declared the device failed: the simulated files are smaller than the block that the device check reads.

**Joined ids.** Since a repeat's id [names running and committed calls](../requests/joined-id-omits-running-call.md), `JoinedIdOracle` is less strict than the check before it, as an independent tester (a model) found by reading.
It accepts an overlapping commit although the key was deleted since, which hides id-names-earlier-payment; one unmapped id of the session for each running call; and the id of such a call's earlier attempt. No check detects an omitted part.

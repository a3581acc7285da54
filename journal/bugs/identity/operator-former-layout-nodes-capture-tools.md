# operator-former-layout-nodes-capture-tools

**Found by** an independent tester (a model) of the operator's tools, as a gap in [log identity](log-identity.md).

**Symptom.** After a restore on new hosts, two repaired hosts were added as spares with their former disks. Neither exited. `status` showed the former log, the continuous backup
ended, and a restarted gateway served nothing.

**Cause.** They were f+1 servers of their own layout, so their log seemed able to have a quorum. The tools took the highest epoch of any log.

**Fix.** A layout node whose incarnation its layout does not name also stops when most layout nodes have another id. The tools first choose a log: one that is available, or else that of most answers.
Counting only the layout nodes that run was rejected: during a restart of the real cluster, its first node would exit and ask to be emptied.

The first version counted any majority. An independent tester (a model) of the disks then saw a restarted real member exit beside four former hosts (disks-former-majority-stops-current-member).
The majority must now include a named incarnation, which a log that has not run since lacks (`keepsRestartedServerBesideMajorityOfFormerDisks`).

`ClusterAdmin.fetchLayout` still returned 0.1 s after any f+1 replies, so a backup or a restore took the former log if its two hosts were that much faster. It now does so only if one of them is available.
Otherwise it waits up to 2 s for the others (`ClusterAdminTest`, with mock servers).

**Second fix,** by a developer (a model). If the current log has at most half of the configured layout nodes, the former ones keep running, and a restarted gateway or reader stayed with them if they answered first.
A node without a disk now leaves a log that has not run since it started, for one with f+1 layout nodes of which one is named. Its next incarnation ignores the unnamed nodes of that log, which could always be the faster ones.
Waiting for a named answer before the first join was rejected, because no node is named after a restart of the whole cluster, and every such restart would wait.

**Tests.** `LogConflictScenarioTest.refusesFormerDisksOfTwoSpares`, `leavesFormerLayoutNodesThatAnswerFirst` and `ClusterStatusTest`.

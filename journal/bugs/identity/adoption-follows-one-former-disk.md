# adoption-follows-one-former-disk

**Fixed. Found by** an independent tester (a model) of the upgrade, on real processes, before the release.

**How it showed.** A cluster of 0.2.0 ran on the nodes 3, 4 and 5, and was created anew on 1, 2 and 3. At the upgrade, node 3 had its former disk. `upgrade adopt` succeeded on all hosts, and replaced the
layouts of the nodes 1 and 2 by the former one. Both then exited, and none of 1,473 commits was readable. With its own disk on node 3, all were.

**Cause.** The log is that of the newest layout. A former one was noticed only if it named a node with a current directory, or if the logs had different entries at one position. This one had other nodes,
and its trim had removed the early entries. So both current directories passed as spares, which lose their layout and trim offset. Every test had used the same nodes for both logs.

**Fix.** An unproven directory is adopted only if one group of the newest layout has more than f proven directories. At most f of a group can be of a former log. The tolerance is the highest
of any stored layout, because the former cluster can have had a lower one.

**Rejected.** Counting all proven directories: one host has a layout node and a storage node per stripe. Requiring a quorum in every group: a shrunken group with a lost member must still upgrade.

**Found on the way.** Two inputs made hosts decide from different reports:

- Each host had empty directories at the paths of all nodes, as a provisioning script may create them. Each took them for the other nodes, and adopted its own directory alone. A host with an earlier layout
  got another id, and its node exited. On several hosts, a directory now counts only if a node has run in it, or if it holds the node's log.
- Reports remained from an abandoned upgrade. The first pass used them, and advised moving intact directories aside. A host now refuses the reports if its own directory has changed since then.

The remedy for a contradiction was to create an empty directory. With equal data paths that has no report, so the remedy is now `--lost`.

**Fixed later.** A former spare that contradicts nothing is adopted. If it had released more of an epoch than the current log has, its node exited with "acknowledged commits are lost", although none was.
An unproven directory now loses its released offset too, in the state and in each copy of the progress files (`discardsReleasedOffsetOfFormerSpare`).

**Tests.** `FormerDiskUpgradeScenarioTest.refusesHigherFormerLayoutOfOtherHosts`, and in `AdoptionTest`, `givesSameLogIdOnHostsThatExchangeReports` and `refusesReportsFromBeforeLastRunOfNodes`.

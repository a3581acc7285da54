# A transient read error dropped start records for good

**Fixed. Found by** an independent tester (a model), before the release.

**How it showed.** Reads of both progress files failed with EIO on all three replicas while they started. The cluster then refused to serve, also after the error had ended and after a restart.
With the same error on the newest log files, it was unavailable until a restart.

**Cause.** An unreadable block counted as a damaged one. The start then removed the start records from the state and replaced the progress files, and so destroyed what a later read would have found.
An unreadable marker did the same. `DeviceCheck` catches only an error of most files. A running node never read a dropped entry again.

**Options.**

| Option | Result |
|---|---|
| Wait after every read error, until the other members are known to be intact | One bad sector on each of two replicas would stop a cluster that can recover today, and one on a single node would stop it at tolerance 0. |
| Change nothing durably, and run without start records | The node must write its progress files and end its log file, so it would need a second set of files and a bound of the affected epochs. |
| Restart the node when a block becomes readable | It costs an epoch and the node's other roles, and a flaky sector would repeat it. |
| **Chosen:** divide the errors by whether a summary counts what is unreadable | See below. |

**Fix.** If a summary counts the unreadable records, every start misses them again, so nothing needs to be stored. A lost marker now hides the start records only in memory, as a lost entry already
raised a bound only there. `ReadRetry` reads those files and the dropped entries again until they are repaired or trimmed. In the remaining cases the start would lose a start record or the uncounted
end of a file. It then waits, by the mechanism that an unreadable state file already had.

**Tests.** `TransientReadErrorScenarioTest`, and two cases in `ProgressTest`.

**A regression.** At first any read error made such a start wait, even one of an index file, and a member of a shrunken stripe waited for more confirmations than that stripe had members. A random seed found it.
Only progress files and unfinished log files now count, and the confirmations are those that a seal needs (`repairsReplicaOfShrunkenStripeAfterRestartOfAllNodes`).

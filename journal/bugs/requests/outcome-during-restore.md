# During a restore, a committed and restored transaction was reported as not applied

**Reports.** backup-restore-window-wrong-outcome and java-resolve-outcome-during-restore. Found by two independent testers (models), of
backups and of the Java client.

**Symptom.** A payment commits and its reply is lost. The cluster is restored from a backup that holds it, while a job keeps looking up the
transaction id. The answer became "not applied", and stayed so after the restore.

**Cause.** A transaction id did not name its log. Once the new log's head was above the id's origin position, and until the restore's fence,
replay took the cancellation for the record's first copy.

**Fix.** A transaction id holds the [log id](../identity/log-identity.md), and the client sends it to no other log: the outcome is unknown, from the
new cluster's bootstrap on. The same holds for everything else that a client keeps of a log. A commit in flight ends as unknown, an open
transaction or table scan fails with `SNAPSHOT_TOO_OLD`, and the read-your-writes position and the last commit are forgotten. A request without
such state is just sent again.

A client cannot tell which of two logs is the newer one. So it changes only to that of a gateway that completes requests, and before it calls an id
foreign, it reads the cluster's present log behind a barrier. Without that read, a client of the former log would call the new log's ids forgotten.

Setting the restore's fence earlier would not have been enough, because cancellations precede it in replay. The report's second symptom, a
read with an old minimum position before the fence, belongs to the order of the restore's steps.

**Cost.** An id has 82 characters instead of 66. The first lookup of a new client takes one more round trip. Versions and feed positions that a
program has stored still name no log; only a restore's gap protects them.

**Tests.** `FormerLogClientScenarioTest` and `PrintableIdsTest`.

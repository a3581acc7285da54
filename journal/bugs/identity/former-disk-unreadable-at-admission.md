# former-disk-unreadable-at-admission

**Found by** an independent tester (a model) of the upgrade. Version 0.2.0 admits any such disk.

**How it showed.** The log files of a former 0.2.0 cluster's disk gave read errors for a few seconds at its first start. It was admitted, and after its restart and a repair, 50 of 100 records had the former values.

**Cause.** An unreadable block reads as zeros, so the admission [found no entry to compare](former-disk-with-empty-tail-replaces-commits.md). The next start found the entries, and the `owner` file.

**Fix.** After any failed read of its log files, a directory joins only with proof. A replica of epoch 1 had even counted as empty, and now does not.

**Incomplete at first.** That held only if a state file showed the version. With that file damaged or deleted, as its error message advises, the directory still counted as empty.
This was found by reading, during the fix for [unreadable state files](upgrade-unreadable-state-file.md). Now it does not.

**Wrong guess.** Counting no directory with a read error as empty let one bad sector block the bootstrap of a new cluster (one of 1,000 simulated runs). An intact state of this version without a log id still shows that
the directory is new (`bootstrapsDespiteUnreadableLogFileOfNewDirectory`). Without that state, the operator must empty it.

**Cost.** Such a spare stays unused until it is restarted without the error, or emptied. `status` names it.

**Test.** `UpgradeScenarioTest.admitsNoFormerDiskWhileItsEntriesAreUnreadable` and `UnreadableUpgradeScenarioTest.admitsNoFormerDiskWithoutStateWhoseEntriesAreUnreadable`.

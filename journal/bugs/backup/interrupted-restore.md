# interrupted-restore

**Found in** the project's own records: the operations manual says that every command can be interrupted and repeated, and the backup manual that `restore` cannot.

**How it showed.** After the first commit of a restore, another `restore` fails with "the cluster holds an incomplete restore". The cluster must be created anew. Nothing is lost, since the backup is unchanged.

**Cause.** A restore begins only without a fence, in an empty cluster.

**Fix.** A restore that finds a fence takes it over (`RestoreTakeover`). I had assumed that this needs a new kind of record, because the fence refuses the reads that would find the
earlier records. It does not:

1. Additions of 0 pass the fence, so their bounds find its value by bisection.
2. Lowering it by 1 excludes the earlier restore, each of whose records names the value.
3. A temporary backup of the cluster's own log shows the records and counters, which are then deleted. They may be of another backup or position.
4. The restore continues as usual, with a gap that ends above the earlier one. The final digest also proves that nothing remained.

Overwriting without step 3 would serve only the same backup, and would add each counter twice. The fence of log version 1 excluded no client, so it is not taken over, and `status` and `restore` advise a new cluster.

**Cost.** A second `restore` ends one that still runs, instead of being refused. It needs temporary disk space for the log so far, and fails on a cluster that is full.

**Tests.** `InterruptedRestoreTest`, `BackupTest.hidesAnInterruptedRestore` with a killed process, and `restore_takeover_model.pml`.

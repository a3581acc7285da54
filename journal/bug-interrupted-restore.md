# interrupted-restore

**Found in** the project's own records: the operations manual says that every command can be interrupted and repeated, and the backup manual that `restore` cannot.

**How it showed.** After the first commit of a restore, another `restore` fails with "the cluster holds an incomplete restore". The cluster must be created anew. Nothing is lost, since the backup is unchanged.

**Cause.** A restore begins only without a fence, in an empty cluster.

**State.** Open. Every record of a restore names the fence's value, so a successor that changes it would exclude the earlier one. But it must then delete the earlier one's records and
counters, which may be of another backup or position, and the fence refuses the reads that would find them. That needs a new kind of record and a change of the restore's model. It is reasoned, and not built.

**Test.** `InterruptedRestoreTest`, expected to fail. It makes that first commit itself, because a killed process could have finished.

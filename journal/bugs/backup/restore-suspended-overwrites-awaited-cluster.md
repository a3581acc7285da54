# restore-suspended-overwrites-awaited-cluster

**Found by** an independent tester (a model).

**How it showed.** In a cluster from `bootstrap --for-restore`, a restore was suspended during its first pass, and its repeat finished. When it resumed, it overwrote the serving cluster, and 100 sold seats were free again.

**Cause.** It had seen before that pass that the cluster awaited a restore, and then set its fence with a blind commit. That took a new snapshot, so replay found no later write.

**Fix.** The command creates the id of the fence's transaction before it checks the layout, which fixes its snapshot and allows one attempt. Replay refuses it after any later write, as it does in a cluster without `--for-restore`.

**Test.** `AwaitedRestoreTest.suspendedRestoreKeepsCommitsThatFollowItsRepeat`.

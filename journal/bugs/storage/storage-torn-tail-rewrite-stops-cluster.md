# storage-torn-tail-rewrite-stops-cluster

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** On two of three replicas, a write of a progress file and the next write both failed and garbled their sectors. Both disks then counted as old, and the cluster refused to serve for good, although no acknowledged record was damaged.

**Cause.** After the loss of a progress file, the complete last group proves that nothing is missing. The start wrote that group again in place, because its fsync may have failed, and the second failure destroyed it.

**Fix.** The start first stores the group in a file of its own (`TailCopy`), which the next start prefers to the log, and deletes it once the state file counts the group. The rewrite may also use the reserve files now.
Writing the two copies of a progress file separately was rejected, because it adds an fsync to every commit.

**Test.** `ProgressTest.keepsLastGroupWhoseRewriteIsTorn`.

**Cost.** Two more fsyncs in a start after the loss of a progress file. A disk without space for one group rewrites it without the copy, as before.

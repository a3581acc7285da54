# standby-full-disk-never-recovers

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** A primary and its standby of the same size filled their disks. Deletes freed the primary, but the standby stayed full, and then could not be promoted or lost all later commits.

**Cause.** Only copied manifests could use the standby's reserve, so it never got past the deletes before them. And after a skip, the files of the discarded checkpoint stayed until a new one was loaded, which needed their space.

**Fix.** Every copied entry may use the reserve, because the primary has admitted it. A replica that has no space for a second checkpoint deletes its files when it adopts the layout of a skip, and the sequencer no longer relies on an anchor from before that skip.
Always deleting them was rejected: the next checkpoint often reuses some, and a slow link would have to copy them again.

**Tests.** `StandbyDiskScenarioTest`.

**Cost.** A standby whose disks another program has filled can use up its reserve, and then needs added space after a promotion. The deletion needs cluster version 6, and a replica that is down during the skip misses it.

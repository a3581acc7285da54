# standby-switchover-overtakes-named-feed

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** The standby's disk had been full for some seconds. A later switchover reported no loss, but a feed that the primary had served was overtaken.

**Cause.** Each cluster trims by its own disks, and the command compared only the offset to which the standby had skipped.

**Fix.** Before the handover, the command asks a reader of each cluster for the feeds, and waits while one is readable only at the primary (`FeedHandover`).
Comparing just the two trim offsets was rejected: readers cut at different marks, so these can differ for as long as a feed lags.

**Test.** `FeedHandoverTest`.

**Cost.** Such a feed blocks a switchover until its consumer has caught up, or it is deleted.

# expired-commit-reported-as-refusal

**Found by** an independent tester (a model) of [the start of a call](../../decisions/start-of-a-call.md), on real processes.

**Symptom.** A call that outlasted its key's lifetime got `ALREADY_REFUSED`, although the only other call with that key had committed. So did a call during which the committed key was deleted.

**Cause.** The check saw only that the key was written and is absent now. A commit whose record has expired or was deleted looks like a fence.

**Fix.** The conflict names the position of the key's last write. The call reads the key after that entry, where an expired commit still is, and before it, where a deleted one is.
The key had that outcome during the call, so the call is its duplicate. Only if both reads find none was the write a fence. If the readers have discarded those snapshots, the call is "forgotten".

The first plan was to report every call as forgotten that began over one lifetime ago. It misses deletions, and over HTTP it needs the time of the first id.

**Cost.** Two more reads in a call that a fence stops, and a validation if it is conditional. If that fence is older than the readers' snapshots, the call is forgotten instead of refused.

**Tests.** In `RunningCallScenarioTest`: `returnsCommitWhoseKeyHasExpiredOrWasDeletedDuringCall` and `reportsCallAsForgottenOnceExpiredCommitIsUnknown`.

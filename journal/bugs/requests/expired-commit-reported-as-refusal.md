# expired-commit-reported-as-refusal

**Open. Found by** an independent tester (a model) of [the start of a call](../../decisions/start-of-a-call.md), on real processes.

**Symptom.** A call that outlasted its key's lifetime got `ALREADY_REFUSED`, although the only other call with that key had committed. Before, it committed a second time.

**Cause.** The check sees only that the key was written and is absent now. A commit whose record has expired or was deleted looks like a fence.

**Fix.** Only the message is corrected. Such a call should be "forgotten" if it began over one lifetime ago. Over HTTP, that needs the time of the first id.

**Test.** `RunningCallScenarioTest.reportsNoRefusalAfterCommitWhoseKeyHasExpired`, expected to fail.

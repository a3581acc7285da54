# requests-fence-hides-expired-commit

**Found by** an independent tester (a model) of the fix of [expired-commit-reported-as-refusal](expired-commit-reported-as-refusal.md), on real processes.

**Symptom.** While a call ran, a second call with its key committed, the key expired, and a third call left a fence. The first call got `ALREADY_REFUSED`. The third could itself be a forgotten call, so that no call was refused.

**Cause.** The call examined only the key's last write. A deletion followed by a fence had the same effect, and a stored fence was taken for a refusal without any read.

**Fix.** The call examines every write of the key since its start, and finds each with the selector `changedSince`. It is refused only if none had an outcome, and forgotten if the snapshot of its start is discarded.

The tester proposed to refuse only within one lifetime of the start. That misses deletions, and calls that give the key another lifetime.

**What remains.** A reader ignores `changedSince` below its horizon, so a second read confirms that the snapshot is readable. If the two reach replicas with different horizons, and the first has applied nothing after the last fence, the commit is still missed. So it is below wire version 5, which lacks the selector. Neither was reproduced, and [both are closed](forgotten-within-lifetime.md).

**Cost.** A call that a fence stops makes two more reads, and four for each earlier fence since its start. One that has outlasted a snapshot is forgotten instead of refused, even if the fence is recent.

**Tests.** The cases with fences of `returnsCommitWhoseKeyHasExpiredOrWasDeletedDuringCall`, `returnsEarlierCommitWhoseKeyWasDeletedDuringCall` and `reportsCallAsForgottenOnceExpiredCommitIsUnknown` in `RunningCallScenarioTest`, and the mutant `fence-hides-commit`.

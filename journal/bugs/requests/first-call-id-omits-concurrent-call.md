# first-call-id-omits-concurrent-call

**Found by** an independent tester (a model), as a lead.

**Symptom.** With a lifetime key, `resolveOutcome` of a first call's id was empty although a concurrent call had committed. The id of a repeat returned that commit.

**Cause.** Only a repeat's id included the key id.

**Fix.** In Java and Python, every unknown outcome of a call with a lifetime key includes it, unless the caller has fixed the id.

**Cost.** The lookup of a commit that has not applied also closes the key. After the lifetime it is "forgotten" instead of empty.

**Tests.** `RunningCallScenarioTest.resolvesCommitOfConcurrentCallByIdOfFirstCall`, and the Python test of the same name.

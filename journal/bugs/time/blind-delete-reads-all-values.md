# blind-delete-reads-all-values

Found by an independent tester (a model), with `blind-put-fails-with-old-snapshot`. Both are **regressions** of the fix of [feed-omits-expiry-delete](feed-omits-expiry-delete.md).

**How it showed.** While other records of the table expired, every attempt to delete 1,500 evicted records of 1 MB timed out.
With short snapshots, 9 of 842 commits without reads failed with `SNAPSHOT_TOO_OLD`, which a key with a deadline would store as its final outcome.

**Cause.** `Purger` reads the keys of a blind write to find the expired ones. That read loads and returns every value, had no time limit, and passed each refusal but `UNAVAILABLE` on to the commit.

**Fix.** A blind write continues after 1 s, after half of the time until its deadline, or after a refusal of the read. It still waits for a purge that is in flight.
A read that loses its snapshot is repeated, at most 8 times, also for a commit that has read an expired record; that one then gets `UNAVAILABLE`. No check continues after its call's deadline.
One timer serves all checks, so a blind write adds no timer of its own.

**Cost.** The feed lacks the `DELETE` of an expired record whose key the check has not read by then, as in 0.4.0. A reply without values would be faster, but the loads would remain, and it needs a new message.

**Tests.** `commitsBlindDeleteWhoseKeyIsReadSlowly`, `commitsBlindPutWhoseReadsAreRefused` and `reportsExpiryBeforeOverwriteWhoseCheckLosesItsSnapshot` in `GatewayExpiryScenarioTest`, four mutants, and both reproductions.

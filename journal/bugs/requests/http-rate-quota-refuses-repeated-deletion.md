# http-rate-quota-refuses-repeated-deletion

**Found by** an independent tester (a model), on real processes.

**Symptom.** Beyond its identity's rate, a copy of an applied `/v1/delete-range` with `idempotencyKey` and `throughPosition` got `quota_exceeded` and `not_applied` instead of the first response.

**Cause.** The fix of [lost-position-accepted](../standby/lost-position-accepted.md) put a read that checks the bound before the keyed transaction. The rate counted that read, so the key was never looked up.

**Fix.** With an idempotency key, that read has high priority, at which the rate [admits a read without keys](clients-rate-quota-refuses-outcome-lookup.md). The deletion itself is still counted.
The other checks of that fix precede requests that the rate counts anyway, and none of those looks up an outcome.

**Cost.** That read has no limit.

**Test.** `QuotaTest.repeatsResponseOfBoundedDeletionBeyondRate`.

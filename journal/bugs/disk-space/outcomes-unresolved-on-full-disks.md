# outcomes-unresolved-on-full-disks

**Found by** an independent tester (a model), in the [audit of 0.4.0](../../measurements/independent-audit-0.4.0.md). **Fixed.**

**How it showed.** While the disks stayed full, `resolveOutcome` failed for 8,148 ids.

**Cause.** A call with a deadline key that gets `DISK_FULL` has an unknown outcome, because another caller may still commit the request. `resolveOutcome` ends that by storing a refusal, and the gateway counted that record as a put.

**Fix.** The records that a gateway creates for a client, which are refusals and the positions of named feeds, may use the first half of the space for deletes. Each replica reports whether that half is free.

Giving them all of it was rejected. At the peak rate, callers that resolve every refused payment would use it up within a minute. If the data does not fit, the operator could then delete nothing, and every checkpoint would make space for more refusals.

**What remains.** Beyond that half, and while a checkpoint uses the reserve, the outcome stays unknown until there is space. A final answer has to be stored, so some such limit must exist. The same holds under `MEMORY_FULL`, which these records can cause.

**Tests.** `FullDiskOutcomeScenarioTest`. Both fail without the fix.

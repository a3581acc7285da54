# http-504-names-other-id

**Found by** an independent tester (a model) of the core, in a random history of requests with several copies.

**Symptom.** A commit with id A ended as unknown at a gateway that was cut off. The caller cancelled A, and committed with id B and the same idempotency key at another gateway.
A copy of request B at the first gateway got a 504 that named A, and `/v1/outcome` of that id denied the sale.

**Cause.** All HTTP callers of a gateway share one client, which first resolves the earlier commits of a key, and reports their id if it cannot (`Repeat`). That is right for a call that has sent nothing, but a fixed id can have other copies.

**Fix.** `FixedIdConfirmation` lets the log decide the fixed id before any other id is reported, as it does before a refusal. If that lookup fails, the error names the fixed id.

Always replacing the id was rejected. If A is forgotten and its key may have expired, the caller would learn only that B did not commit, and never that A may have.

**What remains.** `/v1/outcome` answers for one id. A caller that has sent several must resolve each.

**Cost.** Such a 504 can cancel B, so its repeat gives 409.

**Test.** `FixedIdRepeatScenarioTest`.

# core-nested-commit-resolves-as-outer

**Found by** an independent tester (a model), on real processes.

**Symptom.** A purchase's function made a call of its own, and let its `OutcomeUnknownException` pass. `resolveOutcome` of the purchase's exception reported the inner commit, although the seat was unsold.

**Cause.** The function's exception passed as the call's own failure, and a deadline key even joined its id to it. Python and TypeScript passed it too.

**Fix.** In all three clients, another call's unknown outcome, stored refusal or reused key becomes the cause of a `CANCELLED`. Its other refusals still pass, because "not applied" is true of the outer call too. `runReadOnly` has no outcome of its own, and wraps nothing.

**Cost.** A program that caught the inner exception outside of the transaction must read the cause.

**Tests.** The last five conformance cases. Python's `test_passes_on_any_type_of_exception_from_one_snapshot` now expects the wrapper.

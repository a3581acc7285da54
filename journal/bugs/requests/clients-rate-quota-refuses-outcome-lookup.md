# clients-rate-quota-refuses-outcome-lookup

**Found by** an independent tester (a model), on real processes.

**Symptom.** Beyond its rate, an identity could not resolve an outcome in a new Java client or by `/v1/rollback`.

**Cause.** Both begin with a read, and only the requests that decide the outcome were exempt.

**Fix.** The rate also passes a read of one idempotency key, and a read without keys at high priority. A rollback reads after a barrier, so it needs no validation. A Java function whose read is refused looks its key up, like a conditional commit.

**Cost.** Those reads have no limit. A TypeScript repeat whose function reads stays unknown beyond the rate; one with an empty function resolves it.

**Tests.** `RequestRateTest.admitsEveryLookupOfAnOutcome` and `RepeatTest.returnsDuplicateAlthoughQuotaRefusesFirstRead`.

# recipe-reports-sold-hold-as-expired

**Found by** a model, and listed among the known issues without a reproduction. It is a remainder of [user-recipe-reports-unsold-seats-as-sold](user-recipe-reports-unsold-seats-as-sold.md).

**Symptom.** `purchaseSeats` answered `HOLD_EXPIRED` although the seats were held, or already sold to that order.

**Cause.** The key's name has the deadline that the call has read first. If a new hold replaced that deadline meanwhile, the refusal held only for the former one. A stored `LIMIT_EXCEEDED` had the same mistake, and then deleted the new hold.

**Fix.** After any refusal, one transaction checks that the order is still absent and the deadline unchanged. Otherwise the purchase starts again.

**Cost.** One more read-only transaction after `HOLD_EXPIRED`.

**Test.** `raceWithNewHold` in `DataModellingTest`, which runs the manual's code.

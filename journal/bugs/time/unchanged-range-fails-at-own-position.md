# unchanged-range-fails-at-own-position

**Found by** an independent reviewer (a model), in the diff of `be3f445e`.

**Symptom.** The simulator's oracle had been loosened to let `UnchangedRange` fail on any expiry at the condition's own position, although the manual says "after".

**Cause.** The oracle was wrong, and the product right. Two kinds of expiry shared a position with a commit:

| Cause of the expiry | The commit has read the record as | `UnchangedRange` with its position |
|---|---|---|
| The stamp of its entry | Absent | Must hold |
| The end of its own pin | Present | Must fail: otherwise its caller relies on a hold that is gone |

The second kind follows the commit. No caller can observe otherwise: a snapshot is the end of an entry, where no record lies, and the feed's `DELETE` has a later position.
The model put both kinds at the commit's position, and the loosened check then accepted either answer for both.

**Fix.** The model expires the records of an ended pin at the next position, and the exemption is gone. So the oracle now requires both rows, which is stricter than before `be3f445e`. The product is unchanged.

**Tests.** `GatewayExpiryScenarioTest.failsUnchangedRangeOnlyIfHoldWasPresentAtItsCommit`, and the mutants `unchanged-range-ignores-end-of-pin` and `unchanged-range-counts-own-stamp`.

# A read with a log id from before an adoption was refused

**Symptom.** After `upgrade adopt`, a read with the stored `logId` -1 failed with `INVALID_REQUEST`, although the stored position was valid.

**Cause.** `Attempt` compared the two ids directly, while feeds and conditional commits allowed for the adoption.

**Fix.** Both use `LogIds.conflictsWithStoredId`.

**Test.** `UpgradeScenarioTest.readsWithLogIdThatWasStoredBeforeAdoption`.

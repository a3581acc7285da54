# oracles-accept-any-marker

**Found by** an independent tester (a model), in the diff of the oracles. **Fixed.**

**Symptom.** Since removals of idempotency records delete a marker, `ClosureOracle` and `VerdictOracle` accepted any marker in any record, and required none.

**Fix.** `MarkerOracle` computes the markers from the model. A client's record has one for each key exactly if it only deletes, and deletes an idempotency record.
A closure has its key's marker if it replaces an expired record that is not purged. It may have one if a purge has followed its read, or if the record that it replaces is about to expire. No other record has any.

**A wrong guess.** The first version took the closure's snapshot for the position of its read. Seed 1370 showed that a refresh can raise the snapshot beyond a purge, so the oracle uses the origin position.

**Tests.** Every simulation. The seeds catch the mutants `every-closure-has-marker` and `marker-of-other-key`.

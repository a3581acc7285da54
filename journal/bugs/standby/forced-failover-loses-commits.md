# A forced failover loses the uncopied commits

**Found by** design, and shown by `standby demo`. **Open.**

**Symptom.** A commit that the standby had not copied is absent after `promote --force`, and a repeat with its idempotency key commits again.

**No fix is possible for a pair.** A primary behind a cut link receives the same messages as one whose standby is dead. If it confirms a commit in that state and its region is then lost, no surviving machine has that commit or its key.
If it confirms none, a dead standby stops all sales, and every commit waits for the link. Only a third site can tell the two states apart, which is [one cluster across three sites](../../../docs/configuration.md#sites).

**Test.** `LostPositionScenarioTest.keepsUncopiedCommitAndItsIdempotencyKey` is expected to fail.

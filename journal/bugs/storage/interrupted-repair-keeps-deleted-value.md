# interrupted-repair-keeps-deleted-value

**Found by** an independent tester (a model) of the log. **Open.** No fix was attempted, because no time remained to test one.

**How it showed.** A spare joined after its own restart, and left the stripe before its repair was complete, because it was drained or the former replica returned.
`status --wait` and two checkpoints succeeded with no `untrimmedNodes`, but a deleted value stayed in the spare's open log file, in three of three runs.

**Cause.** A trim deletes only finished files, and `LogRepairer` finishes the open one only after a complete repair.
So `ffbfa087`, the fix of [spare-keeps-deleted-value](spare-keeps-deleted-value.md), is incomplete. The code before it failed too, but that commit also removed the manual's step that avoids the bug.

**Remedy.** The manual again requires a `checkpoint` before the restart, which leaves no old entries to copy.

**Not tried.** To finish the open file when the node leaves its stripe, or when a trim passes all its records.

**Tests.** In `ErasureScenarioTest`, `erasesValueFromSpareThatLeftDuringRepair` is expected to fail. `erasesValueByCheckpointBeforeRestartDespiteInterruptedRepair` shows the remedy.

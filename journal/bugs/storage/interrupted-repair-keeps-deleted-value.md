# interrupted-repair-keeps-deleted-value

**Found by** an independent tester (a model) of the log. **Fixed.**

**How it showed.** A spare joined after its own restart, and left the stripe before its repair was complete, because it was drained or the former replica returned.
`status --wait` and two checkpoints succeeded with no `untrimmedNodes`, but a deleted value stayed in the spare's open log file, in three of three runs.

**Cause.** A trim deletes only finished files, and `LogRepairer` finishes the open one only after a complete repair.
So `ffbfa087`, the fix of [spare-keeps-deleted-value](spare-keeps-deleted-value.md), is incomplete. The code before it failed too, but that commit also removed the manual's step that avoids the bug.

**Fix.** Every node, member or not, finishes its open file once a trim has passed one of its records. No older record can arrive afterwards, so the next checkpoint deletes that file, whatever repairs and epochs came between.
`checkpoint --erase` runs both, and needs no restart. Under load a trim never reaches the open file, so this costs nothing there. An idle node has at most one partly filled file per kept trim.

Erasing with one checkpoint would need a copy of each partly trimmed file. That was not built: it adds a second way to move acknowledged records, and up to 64 MiB of writes to every trim.

**Tests.** In `ErasureScenarioTest`, `erasesValueFromSpareThatLeftDuringRepair` and `erasesValueByTwoCheckpointsWithoutRestart`.

**With a named feed,** the first `--erase` left the value on all three replicas in one of two runs, and exited with 0 and a `trimPosition` above the delete. The feed had acknowledged the delete, but not the checkpoints, so neither trim reached the end of the file.
The command now waits after each checkpoint until the nodes have trimmed its request, and lists those that miss either trim. `CheckpointFilesTest.erasesLogFilesOnceFeedAcknowledges` tests that.

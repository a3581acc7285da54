# repeated-declare-lost-fails

**Found by** an independent tester (a model) of the operator's tools, from the code.

**Symptom.** Every command can be repeated, but the repeat of a finished `declare-lost` fails with "is not configured" if the cluster file has dropped the node.

**Cause.** Neither the file nor the new layout names the node, so `LossDeclaration.checkNode` cannot tell its id from a misspelled one.

**Open,** and not attempted, for lack of time. The repeat has no effect. Accepting every unknown id would report success for a misspelled one.

**Test.** `LostHostTest.repeatsDeclarationOfMembersThatClusterFileHasReplaced` is expected to fail.

**Ended by** letting `declare-lost` accept an unknown id if the cluster waits for no node. See [the decision](../../decisions/restore-and-backup-markers.md).

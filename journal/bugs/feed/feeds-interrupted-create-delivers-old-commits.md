# feeds-interrupted-create-delivers-old-commits

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** A consumer that read a feed during `feed create`, or after that command was killed, received five payments from before the creation.

**Cause.** A new feed's counter is 1 until the command's second commit, and gateways returned that as its position.

**Fix.** A gateway that finds the counter at 1 first stores the version of the feed's record, on the condition that this record is unchanged. So the first commit alone creates the feed. Answering that the feed does not exist was rejected, because `feed create` of 0.4.0 looks it up.

**The other commands.** A delayed `feed delete` ran its transaction again after a conflict, and so deleted a feed that had been created again meanwhile. It now deletes only the version that it first read.
`feed create` no longer fails because the report of the disk space is missing, and says so if it has created a feed without learning its position.

**Tests.** `NamedFeedScenarioTest.startsAtCreationAfterInterruptedCommand` and `keepsNewFeedWhenDelayedDeletionResumes`.

**Cost.** None: the second commit has moved from the command to the gateway.

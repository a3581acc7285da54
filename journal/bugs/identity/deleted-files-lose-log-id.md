# Three deleted files left a log without an id

**Fixed. Found by** simulator seed 590 on f737c5cd.

**How it showed.** One fault deleted `owner` on a running node, and a second one `owner.copy` and `storage.state`. The node exited with "a log without an id", although the other replicas could have repaired it.

**Cause.** The id was in three small files, and the entries that it describes were in others.

**Fix.** The first record of each group holds the log id (storage format 4), so the entries and their id are lost together. It costs 8 bytes per group, usually of padding.

**Rejected.** Rewriting the owner files periodically would have saved this seed, but not one fault that deletes all three files. The header of a log file is written before a bootstrap has created the id.

**Tests.** `UnreadableStateScenarioTest.repairsReplicaWithoutOwnerFilesAndState` and `FormerDiskUpgradeScenarioTest.refusesFormerEntriesThatOnlyTheirGroupsIdentify`.

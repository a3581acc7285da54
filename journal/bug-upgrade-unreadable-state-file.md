# upgrade-unreadable-state-file

**Open. Found by** an independent tester (a model) of the upgrade.

**How it showed.** At the first start after an upgrade, one node could not read its state file. It restarted over and over without a heartbeat, and the cluster waited for it. Nothing was lost.

**Cause.** Without an `owner` file, the state files are read to find the directory's log, before the roles and [their repair](bug-two-unreadable-state-files.md) start.

**Why it is open.** That repair asks the nodes of the directory's log, which is what the unreadable file would tell. Treating the file as missing would admit the directory on less evidence, or as an empty one, although the error may be transient. No fix was tried.

**Remedy.** The node's log names the file. Delete it if the other members are intact, or run `declare-lost`.

**Tests.** In `UpgradeScenarioTest`, `servesDespiteUnreadableStateFileAtFirstStart` is expected to fail, and `servesAfterOperatorHasDeletedUnreadableStateFile` tests the remedy.

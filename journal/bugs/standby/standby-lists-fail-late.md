# `access list` and `table list` failed at a standby only after 10 s

**Found by** a model, in a trial of the standby.

**Cause.** Both read the settings in a transaction, which the client repeats at a standby until its timeout.

**Fix.** Without `--standby-config`, they first ask the layout nodes for the role. A stale read would answer instead, but could list an identity as unlimited that the primary has revoked.

**Cost.** One request to the layout nodes, which takes 2 s if they are silent.

**Test.** `StandbyCommandsTest.refusesListsWithoutWaitingForTimeout`.

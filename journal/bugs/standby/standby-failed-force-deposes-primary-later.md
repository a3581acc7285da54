# A failed forced promotion deposed the primary later

**Reports.** standby-failed-force-deposes-primary-later. Found by an independent tester (a model).

**Symptom.** `standby promote --force` timed out with exit code 1 while the standby's storage was down. The operator kept the primary. When the storage returned, the standby became the primary, without 20 acknowledged sales.

**Cause.** A layout server kept a `ReplicationRequest` until its epoch ended, however late. The command checked the primary once, and reported every timeout as a failure. `standby start`, `stop` and the handover had the same flaw.

**Fix.** Three rules, for all of these commands:

1. A request that is not repeated for 5 s still ends its epoch, but without the change. That covers a killed command. `status` lists the request as undecided until then.
2. A command that fails withdraws its request, and exits with 1 only once it has seen that epoch end. Otherwise, or if the change has begun, it exits with 3. Expiry alone would prove nothing: a proposal may already be accepted, and a paused server reads the request late.
3. A command changes only the role that it saw first (`ChangeTracker`), plans each step from new statuses of both clusters, and drops a step that is older than 5 s. So a suspended `standby stop` does not remove a standby that was started meanwhile.

**Cost.** A failing command takes up to 5 s longer. A failed command causes one epoch change.

**Tests.** `RoleCommandScenarioTest`, and exit code 3 in `StandbyTest`.

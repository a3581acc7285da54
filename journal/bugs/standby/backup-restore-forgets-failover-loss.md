# A restore forgot the positions that a failover had lost

**Reports.** backup-restore-forgets-failover-loss. Found by an independent tester and an independent reviewer (both models).

**Symptom.** After a forced failover, a backup and a restore, a read with the `minimumPosition` of a lost sale succeeded, and showed the seat as free.

**Cause.** Only the layout holds the lost ranges, and a backup does not copy it.

**Fix.** The manifest stores them, and a restore adds those below its position to the `OmittedPositions`, which later restores copy. `restore --position` refuses a lost position.

**Cost.** A manifest with lost ranges has version 6. It is written only once the cluster has that version, so a backup from before then, like one of 0.4.0, still lacks them until it is continued.

**Tests.** `StandbyTest.restoreKeepsRefusingPositionThatFailoverHasLost`.

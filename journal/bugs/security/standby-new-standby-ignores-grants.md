# standby-new-standby-ignores-grants

**Found by** an independent tester (a model).

**How it showed.** During `standby start`, the standby returned a payment to an identity that had never had a grant for it.

**Cause.** Its nodes read "no grants" from the empty log, and kept that for 200 ms after the skip to the primary's checkpoint.

**Fix.** A node of a standby reads no settings until a layout server reports that the copy has reached a watermark of the primary. Until then it serves neither records nor the log.
Its file `access` records the log and the pair, so it does not wait again after a restart, when the primary may be dead. Each later skip makes the settings unknown until they are read again.

**Cost.** With TLS, a new standby refuses stale reads for up to 0.5 s after it has caught up. A gateway with an empty directory refuses them while the primary is down and the sequencer has not heard from it.

**Test.** `SecureStandbyTest.standbyAppliesGrantsOfPrimaryAndLostRevocationIsReported`.

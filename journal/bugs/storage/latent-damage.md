# latent-damage

**Found in** [the project's records](../../decisions/verification.md). A verified disk was scanned at 4 MiB/s, so the time for which damage could go
unnoticed under `fullyReplicated` grew with the log: an hour per scan at 15 GB. In that time, damage to the same entry on other
disks could exceed the tolerance.

**Fix.** The rate grows with the log, so that a scan ends in 10 minutes, up to the repair rate of 100 MiB/s (60 GB) and a quarter of the
device's time. It costs more background reads above 2.5 GB of log.

**What no fix removes.** Damage is found only by reading, so some delay remains, and `sealstore_storage_verification_age_seconds`
reports it. A process cannot read past a hypervisor's or controller's cache. When such damage surfaces on more than F disks, the cluster
refuses to serve rather than omit the entry.

**Test.** `RepairTest.findsDamageInLargeLogWithinTwoScansOfTenMinutes`.

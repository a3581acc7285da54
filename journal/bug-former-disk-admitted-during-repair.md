# former-disk-admitted-during-repair

**Found by** a developer (a model) who wrote `admission_model.pml`, and confirmed in the simulator. Version 0.2.0 admits any such disk.

**How it showed.** One replica had missed all entries, a second was replaced by a spare, and the cluster was stopped for the upgrade before any repair.
The third replica then started with a former cluster's disk. It was admitted, the others repaired from it, and reads returned all 20 former records.

**Cause.** The [admission](bug-former-disk-with-empty-tail-replaces-commits.md) takes "no replica has this entry" for agreement, although absence proves nothing (rule 6). The other copy was on the former member, which is not asked.

**Test.** Two cases of `UpgradeDuringRepairScenarioTest` and the search `admission-limit-unrepaired-replicas` are expected to fail.

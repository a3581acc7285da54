# disks-upgrade-at-quota-never-starts

**Found by** an independent tester (a model) of the disks.

**How it showed.** Nodes of 0.2.0 whose Btrfs quota was used up failed every start of 0.3.0 with "owner.tmp: Disk quota exceeded", although their reserve files existed.

**Cause.** The [fix for lowered quotas](../disk-space/core-disk-quota-stops-cluster.md#a-quota-that-is-lowered-or-used-up) had missed the first write of an upgrade. `OwnerFile` released the reserves only if `statvfs` showed no space.

**Fix.** It measures with a trial too. `StateFile` still decides on its second copy by `statvfs`, which matters only if a quota leaves a few blocks after the reserves are gone.

**Test.** `UpgradeScenarioTest.upgradesDirectoriesWhoseQuotasAreUsedUp`.

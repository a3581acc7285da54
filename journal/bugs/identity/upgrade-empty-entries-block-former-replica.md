# upgrade-empty-entries-block-former-replica

**Found by** an independent tester (a model) of the upgrade. It was in no release.

**How it showed.** One of two stripes had only empty entries. After the upgrade, one of its members was dead and a former member stayed unadmitted, so `declare-lost` found too few nodes.

**Cause.** Empty entries are equal in any two logs, and prove nothing. The directory could then join only once no replica contradicted its entries, and it waited for the dead one's answer.

**Fix.** A position has one candidate entry (rule 1). Once any replica has returned an equal one, no other need answer for that position.

**Test.** `UpgradeScenarioTest.admitsFormerMemberWithEmptyEntriesWhileReplicaIsDown`.

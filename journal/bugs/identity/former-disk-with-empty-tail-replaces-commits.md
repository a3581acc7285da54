# former-disk-with-empty-tail-replaces-commits

**Found by** an independent tester (a model) of the upgrade. Version 0.2.0 admits any such disk.

**How it showed.** A spare still had its disk of a former 0.2.0 cluster, whose stripe ended in empty entries. It was admitted at the upgrade and later joined a stripe. A restarted reader then returned the former cluster's values for 20 of 140 records.

**Cause.** The [admission](log-identity.md) compared only the last 16 entries. Empty ones are equal in both logs, so nothing contradicted the disk, and it kept its earlier entries.

**Fix.** Without proof, the comparison continues backwards, 16 entries at a time and through all epochs, until an entry proves or refutes the log, or none is left above the trim offset.

| Rejected option | Objection |
|---|---|
| Sample the last entries that have records | A former disk with only empty entries would hide records of the current log. |
| Delete the entries of a directory without proof | A former member can hold one of the F+1 copies of an entry. |

**Cost.** At its first start, a spare or former member needs one disk read and one round trip for every 16 empty entries at the end of its stripe.

**Test.** `UpgradeScenarioTest.refusesFormerDiskWhoseLastEntriesAreEmpty`.

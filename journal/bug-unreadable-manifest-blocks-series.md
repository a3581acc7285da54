# unreadable-manifest-blocks-series

**Found by** an independent tester (a model) of the operator's tools, in two of two runs. **Open.**

**How it showed.** With a directory in place of the oldest manifest, `restore`, `verify-backup` and `backup --continuous` exited with 1 and named no file. A real `EIO` was not injected.
In one run, `verify-backup` also named only the first of several damaged manifests.

**Cause.** `selectIntactGenerations` catches only `DamagedManifestException`. No fix was tried. One must not let a passing read error make the retention delete that generation, or a restore take an older position.

**Test.** `BackupSeriesTest.verifiesGenerationAfterUnreadableManifest` is expected to fail.

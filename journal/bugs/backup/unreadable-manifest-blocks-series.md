# unreadable-manifest-blocks-series

**Found by** an independent tester (a model) of the operator's tools, in two of two runs.

**How it showed.** With a directory in place of the oldest manifest, `restore`, `verify-backup` and `backup --continuous` exited with 1 and named no file. A real `EIO` was not injected.
In one run, `verify-backup` also named only the first of several damaged manifests.

**Cause.** `selectIntactGenerations` caught only `DamagedManifestException`.

**Fix.** An unreadable manifest loses only its generation, and the error names the file. A read error can be transient, so:

- `restore` reads the newest manifest once. It used to read it again for the error, and a success then would have selected the older generation.
- The retention deletes that generation only if a newer, intact one covers the period.
- `backup` still fails if no manifest is readable, because it cannot identify the log.

**Cost.** A transient error on the newest manifest starts a new generation. `verify-backup` still names only the first damaged manifest.

**Tests.** `verifiesGenerationAfterUnreadableManifest`, `restoresNoOlderGenerationIfNewestManifestIsUnreadable` and `refusesBackupIfNoManifestIsReadable` in `BackupSeriesTest`.

# missing-manifest-restores-older-generation

**Found by** a developer (a model), who tested an open lead.

**How it showed.** Without the newest generation's `manifest`, or if `stat` failed on it, `restore` reported "Restored and verified" for the generation before.

**Cause.** A generation without a manifest counted as interrupted, so readers skipped it and the backup deleted it. `Files.exists` also returns false for an I/O error.

**Fix.** A continuous backup creates the empty file `completed` after a generation's first manifest, and deletes it before the manifest. With that file, a missing manifest counts as damaged.
Only `ENOENT` counts as missing. Refusing every last generation without a manifest was no option, because each successor looks like that until it has caught up.

**Cost.** One file per generation. A generation that only 0.2.0 or an ordinary `backup` has written lacks it. Nothing in a series reveals the loss of both files, or of the whole newest directory.

**Tests.** `restoresNoOlderGenerationIfNewestManifestIsMissing` and `restoresNoOlderGenerationIfNewestManifestIsUnreadable` in `BackupSeriesTest`.
`MissingManifestTest.restoresNoOlderGenerationWithoutCompletionMarker` is expected to fail.

**Ended by** the `unfinished` marker: any other generation without a manifest counts as damaged. See [the decision](../../decisions/restore-and-backup-markers.md).

**The whole directory.** After each manifest, a continuous backup renames the empty file `newest-generation-N` in the series. Readers count that generation as damaged if it is missing, so `restore` needs `--position` or `--time`.
The writer ignores the marker: it continues the older generation, or starts a new one, and moves the marker once that has caught up. Test: `BackupSeriesTest.restoresNoOlderGenerationIfNewestManifestIsMissing`.

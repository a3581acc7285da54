# An intact backup of 0.3.0 counted as damaged

**Symptom.** A continuous backup of 0.3.0 was killed while it copied its second generation. Version 0.3.0 verified it. This version failed with
"manifest is missing", and would have restored it only with an explicit position.

**Cause.** The marker was [inverted](../../decisions/restore-and-backup-markers.md): 0.3.0 marks finished generations with `completed`, and writes no `unfinished`.

**Fix.** A generation with both `completed` and a manifest shows that 0.3.0 wrote the series, so its rule applies. A continuous backup first deletes the unfinished
generations, then those markers, and only then writes. Its own generations therefore never fall under the old rule.
An upgrade step that deletes the generation by hand was the alternative, but nobody performs it on the backup of a cluster that is already lost.

**What remains.** Version 0.2.0 wrote no marker, so its unfinished generation equals one that has lost its manifest. Such a backup needs `--position` or `--time`.

**Tests.** `SeriesMarkersTest`, `MissingManifestTest.skipsOnlyUnfinishedGenerationOfVersion3`.

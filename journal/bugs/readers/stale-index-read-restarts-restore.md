# stale-index-read-restarts-restore

**Found by** a developer (a model), after an independent tester (a model) had restored the exact count of restores in `CheckpointTest`.

**Symptom.** A reader that was cut off during its load, and overtaken by the trim, restored twice more instead of once. It reported a file as missing that the storage nodes had. No answer was wrong.

**Cause.** Fetches share the read of a file's index, which is never cancelled. One that was sent while the reader was cut off failed after the next restore had joined it, and that restore took the failure for its own.

**Fix.** `LayerFetcher` repeats a failed read of an index if the fetch that started it has ended.

**Test.** `CheckpointTest.restartsPartlyLoadedRestoreThatTrimOvertakes`

# storage-deleted-progress-files-never-repaired

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** A running replica's checkpoint and progress files were deleted. It repaired the former and reported itself healthy. After a restart with one other empty disk, the cluster refused to serve.

**Cause.** `ProgressFile` keeps its handles, so it wrote to deleted files, and nothing read them before the next start. The prepared next log file holds no entry, and so was never read either.

**Fix.** A scan of `LogScrubber` ends with a check that the progress files and the unfinished log files exist. A deleted progress file is written again from memory, and a deleted log file ends the incarnation. My first fix ended it for both, which cost two epoch changes and the start record.

**Tests.** `RepairTest.replacesDeletedProgressFiles` and `endsIncarnationIfPreparedLogFileIsDeleted`.

**Cost.** One listing of the directory per scan, at most every 10 s on a verified disk, which the age of the verification includes. A listing in every scan delayed the other background tasks of a slow disk. The scan does not read the progress files: each commit overwrites one of them.

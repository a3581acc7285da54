# public-repeated-drop-deletes-later-puts

**Found by** an independent tester (a model).

**How it showed.** A `table drop` was suspended, and its repeat finished. When the first resumed, it deleted 200 of 200 puts that had been acknowledged since. Two overlapping drops did the same without a pause.

**Cause.** The drop set a flag in the settings, but its deletes were blind, and it scanned until the table was empty.

**Fix.** Each batch, and the write that clears the flag, requires the version of the settings in which the command last saw the flag. If that fails, the command reads the settings again, and ends unless a drop of the table is still running.
So overlapping commands share one drop, and the log orders every delete before the end of that drop. A drop id in the settings was not needed, and would have changed their format.

**The same mistake.** The start of a drop, `access grant`, `access revoke` and both quotas ran their update again after a conflict. A grant that was paused for seconds could thus end a later revocation.
Each change now also writes an empty revision record for its subject, and fails if that has changed since the command's first read. Comparing the settings would miss changes that cancel out.

**Cost.** One record for each identity, quota and dropped table. A batch of a drop involves the shard of the settings. Of two different changes of one identity that overlap, one fails and must be repeated.

**Tests.** `QuotaTest.resumedDropKeepsPutsThatFollowItsRepeat`, `AccessTest.delayedGrantDoesNotEndLaterRevocation`.

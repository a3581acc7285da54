# checkpoints-stay-urgent-after-full-disks

**Fixed. Found by** simulator seed 10886 on `b200a79f`. The defect dates from `743c1217`.

**How it showed.** The check that every replica holds every live file timed out, because the files were replaced faster than it read them. The readers started 2,334 checkpoints in a run of 70 s, mostly with empty disks and no load.

**Cause.** When full disks recover, the layout servers' last `DiskPressure` names no full node, but has `needsCheckpoint=true`. `DiskPressureTracker` let only a report with full nodes expire.
So each reader wrote full checkpoints without a pace whenever the log had grown, until it restarted.

**Fix.** Every report expires.

**Check.** The seed passes with the fix alone. In a scenario with full disks for 5 s, five small commits 10 s later started 15 checkpoint files before the fix, and none after it.

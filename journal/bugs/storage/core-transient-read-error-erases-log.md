# A transient read error of the whole device erased a node's log

**Reports.** core-transient-read-error-erases-log. Found by an independent tester (a model) of the core, as a regression of the fix of
[log-unreadable-index-block-crash-loop](log-unreadable-index-block-crash-loop.md). It was never released.

**Symptom.** All reads of the data directories returned EIO for 6 s while the nodes started. Each node took its state files for lost and its
log files for empty, and released those. The cluster then called itself not bootstrapped.

**Cause.** Every failed read counted as a bad block. Before that fix, the exception of the state file had happened to protect the log files.

**Fix.** After a failed read, `DeviceCheck` reads the first block of up to 16 files from the device. If most fail, the incarnation ends before
anything is changed. Otherwise the read is repeated, and counts as damage only if it fails again and a second check passes, so a fault that
starts or ends in between does no harm. All reads of log files use it, also those of a running node. An unreadable state or `layout` file always ends the incarnation. Writing a probe file and
reading it back would have needed free space, and would have said nothing about the older files.

**What remains.** A transient fault of only a minority of the files counts as damage of those. A node on which most files have a bad
first block restarts until its directory is emptied.

**Cost.** Up to 32 more block reads after a failed read.

**Test.** `RecoveryTest.changesNothingWhileWholeDeviceIsUnreadable`.

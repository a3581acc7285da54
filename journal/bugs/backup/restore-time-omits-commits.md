# restore-time-omits-commits

**Found in** [the project's records](../../decisions/continuous-backup.md). Commit times do not ascend, so `restore --time T` omits a commit X with a time before T if it
follows a commit Y with a time after T.

**No promise is broken, and no other result is possible.** A restore must produce a prefix of the log, because X may depend on Y. So it has both or neither, and
the manual promises "everything before the first commit with a later commit time". A commit's time has already passed when its gateway sends it, so Y was sent after T.
X is released after Y, so X was acknowledged after T too. Every commit that was acknowledged by T is therefore restored, and none that was sent after it with a later time.

`restore` prints the position that it chose, and `log read` shows the times around it. `ContinuousBackupTest.restoresATimeBeforeTrimsAndTheLatestStateAfterACrash` covers the rule.

# client-cli-fails-on-full-disk, put-fails-after-commit

**Found by** an independent tester (a model) of the clients; the second is from the project's own records.

**Symptom.** A `put` that had committed exited with 1, like a refused one: when the installation's disk was full, and when standard output could not be written. So did one whose outcome was unknown.

**Cause.** The launcher ran the real command with `-XX:ArchiveClassesAtExit`, and a JVM that cannot write the archive replaces the exit code. The command had one code for all failures.

**Fix.** The real command only lists its classes, which succeeds also on `/dev/full`. Another JVM writes the archive, once, and its result and output are ignored.
An unknown outcome exits with 3, and lost output of a successful command with 4.

**Cost.** The first run of each short command takes about 5 s more CPU time, instead of 2 s. After a failed attempt, that command has no archive until the next upgrade.

**Tests.** In `RecordCommandsTest`, `reportsCommitAlthoughClassArchiveCannotBeWritten` and `exitsWithOwnCodeIfOutputOfCommittedPutIsLost`; `LateCommitTest.exitsWithOwnCodeIfOutcomeIsUnknown`.

# damaged-replacement-disk-has-no-id

**A limit of the design.** One node stays down, and nothing is lost. **Found by** simulator seed 2326 on `b200a79f`.

**How it showed.** A storage node of a cluster with f=2 exited at its start with "the data directory holds a log without an id".

**Cause,** from the trace. Four faults hit the node within 1.4 s, during which no new epoch was decided:

1. Its disk was replaced.
2. A log file was deleted.
3. The first sector of another log file became unreadable.
4. Bits flipped in both `owner` and `owner.copy`.

No state file and no readable entry named a log. `OwnerFile.readLogIdOfRoles` refuses such a directory on purpose: an unreadable log file may belong to a former log, and become readable later
([former-disk-unreadable-at-admission](former-disk-unreadable-at-admission.md)). The simulator counts the exit as an unexpected exception.

**Fix.** None, because it takes independent damage to three files of a new disk. The error names the remedy, which is an empty data directory.
In random runs, the simulator's operator now applies it, so the rest of such a run is checked. It does so only for this error, on a disk that was never a member's, and has an unreadable sector and no undamaged `owner` file.

**Test.** `DamagedNewDiskScenarioTest.refusesUnreadableLogFileWithoutOwnerFile` has the refusal and the remedy. The seed reproduces the case only on that commit.

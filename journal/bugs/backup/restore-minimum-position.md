# restore-minimum-position

**Found in** the project's own records (the manual stated it as a limit).

**Symptom.** After a restore, a read with the minimum position of a commit that the backup lacks succeeded, without that commit.

**Cause.** The new log starts above every earlier one, and a reader only compared the position with its own.

**Fix.** A restore writes the range from after the restored position to the end of the gap into two counters (`OmittedPositions`). Every reader has them, and a later restore copies them and adds its own range.
A request carries the application's minimum position apart from the client's own, and a reader refuses one in such a range with `INVALID_REQUEST`.
A single field would not do: the client's newer position hides the application's, and a client that was connected to the empty cluster would be refused forever.
Refusing every position below the gap would break programs whose commits were restored.

**What remains.** A cluster that version 0.2.0 restored has no range. A position of an unrelated log is recognized only if it lies in a range.

**Cost.** 8 bytes per read request. A first attempt with a minimum position does not read the client's last commit locally.

**Test.** `RestoreTest.reachesOnlyMinimumPositionsThatRestoresInclude`.

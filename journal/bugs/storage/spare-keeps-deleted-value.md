# spare-keeps-deleted-value

**Found by** an independent tester (a model) of the operator's tools, once in four runs. A second one reproduced it. **Fixed.** The first fix left two cases, which [`checkpoint --erase`](interrupted-repair-keeps-deleted-value.md) closed, and which the plain command now closes too.

**How it showed.** After the manual's steps for erasure, `restart` and then `checkpoint`, a deleted value was still in a storage node's log file, although `untrimmedNodes` was empty.

**Cause.** A trim deletes only finished files, and the restart is what finishes them. A spare that joins after its own restart copies the old entries into its new, open file.
A slow start of the next node is enough to make it join. The first guess, from reading, was that the manual already allowed this; it does not.

**Fix.** A replica finishes its open file when its first repair since its start, or in another stripe, is complete. All entries from before the restart are then in finished files, as the manual assumes.

| Rejected option | Objection |
|---|---|
| Finish the file at the trim | It then holds the checkpoint too. |
| Finish it after the entry of the checkpoint request | Only one stripe stores that entry, and no former member does. |
| Finish it after every repair | Each epoch change could leave up to 64 MiB preallocated and unused until a trim. |

**Cost.** At most one more partly filled log file for each start or change of stripe.

**What remained.** A replica whose repair overlaps the checkpoint stores both in one file. `restart` returns only after the repair, so that takes a further failure, and a second `checkpoint` deletes the file if the repair has been completed.
`checkpoint` does not wait for repairs, because on full disks a repair waits for its trim. A rewrite of partly trimmed files was not attempted.

**Second fix.** An option that the operator must know is no fix, so every `checkpoint` takes two passes. It stops after the first if a named feed or a replica has prevented that trim, and reports them. `--erase` only adds the wait for feeds, and the exit code for a standby.

| Rejected option | Objection |
|---|---|
| Copy the live records of a partly trimmed file | A second way to move acknowledged records, and duplicates that 0.4.0 would have to read after a rollback |
| A message that finishes the open files before one pass | A repair or a lagging replica stores older entries afterwards, so it needs a second message that verifies the result, and still the second pass. |
| A delta as the second pass | A new kind of log entry, to shorten a rare command |

**Cost.** `checkpoint` takes twice as long, and writes the data twice.

**Tests.** `CheckpointFilesTest.erasesLogFilesByDefault` fails with one pass. `ErasureScenarioTest` has a repair during the first pass and during the second. Its expected failure ran a single pass, which the command no longer does, and was removed.

## Errors of the text

The second tester also found four false statements in the guarantees, which were corrected there. The longest time to live is 36,500 days, not 100 calendar years. Snapshots shorten at half
the memory limit if that is below 384 MiB. Clocks decide which reads wait for an overdue record's delete. Two known issues limit reads and deletes on full disks.

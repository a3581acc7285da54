# diverged-reader-answers

**Found in** the project's own records ([reader state](reader-state.md)).

**Symptom.** A value that a memory error had changed was served until a checkpoint or an overwrite met it. A changed counter decided verdicts, and entered the next checkpoint.

**Cause.** The digests are computed from the writes, and no read compared a record with anything.

**Fix.** Every version has two checksums of 16 bits: one of its key, version, size, expiry time and tombstone flag, and one of its value (`RecordChecksums`). Reads, scans,
comparisons, refreshes, expiry and checkpoints verify what they use. A lookup that finds nothing verifies the records with the same hash tag, so a changed key does not read as absent.
A reader that finds a mismatch refuses the read as unavailable, which moves it to another replica, and reloads. It needs no peer for that.
A row of the counter table has a checksum too, and a mismatch ends the incarnation before any verdict or checkpoint uses the row.

One checksum over everything was the first design. A comparison of versions, and every step to an older version, would then hash up to 1 MiB.

**What remains.** One in 65,536 changes passes. Nothing verifies the slots of the hash and tree indexes, where a change can hide a record until the next checkpoint, or the conflict
and client tables, where it can change a verdict until the next comparison of digests. A bug of replay is found only by that comparison. Closing these would need two
readers to confirm every answer, and one reader of a shard must suffice. Use ECC memory. `RecordChecksumsTest.failsReadWhoseHashSlotChanged` is expected to fail.

**Cost.** 4 bytes per record and old version, a hash per header that a read visits, and one per value that it returns or compares. The time was not measured.

**Test.** `RecordChecksumsTest`, `DigestAuditTest.refusesValueThatChangedInMemoryAndReloadsWithoutOtherReader`, `CounterTest.usesNoCounterThatChangedInMemory`.

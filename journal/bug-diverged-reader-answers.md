# diverged-reader-answers

**Found in** the project's own records ([reader state](reader-state.md)).

**Symptom.** A value that a memory error had changed was served until a checkpoint or an overwrite met it. A changed counter decided verdicts, and entered the next checkpoint.

**Cause.** The digests are computed from the writes, and no read compared a record with anything.

**Fix.** Every version has two checksums of 16 bits: one of its key, version, size, expiry time and tombstone flag, and one of its value (`RecordChecksums`). Reads, scans,
comparisons, refreshes, expiry and checkpoints verify what they use. A lookup that finds nothing verifies the records with the same hash tag, so a changed key does not read as absent.
A reader that finds a mismatch refuses the read as unavailable, which moves it to another replica, and reloads. It needs no peer for that.
A row of the counter table has a checksum too, and a mismatch ends the incarnation before any verdict or checkpoint uses the row.

One checksum over everything was the first design. A comparison of versions, and every step to an older version, would then hash up to 1 MiB.

**Indexes and tables.** A changed slot still hid a record, and a changed row of the conflict or client table changed a verdict. Now each word of the hash and tree indexes, and each slot or chain head
of the replay tables, has a parity bit (`Parity`), and each row a checksum of 16 bits. Lookups and checkpoints verify what they use. The first belief was that this needs a second reader for every answer.
A test that flips every bit in turn also found one flip that the counter's hashed checksum missed. That checksum is now an XOR of the value's parts, which no single flip passes.

**What remains.** One in 65,536 changes of a record or sort key passes, and so do two flips in one word. Nothing checks the fields of Java objects, the buffers in which an entry waits, the
bit sets of the tables' buckets, the expiry queue or compiled code. No complete fix is possible within one process: a value can change between its last check and its use, and so can the check.
Only a second reader that confirms every answer would close that, and one reader of a shard must suffice (the failure model in the guarantees). Use ECC memory.
`CheckpointTest.completesNoCheckpointOfDivergedStateWithoutOtherReplica` shows such an error, and is expected to fail.

**Cost.** 4 bytes per record and old version, a hash per header that a read visits, and one per value that it returns or compares. Full replay tables take about 25 MB more, and a hash tag has 18 bits instead of 19.
With the checks of indexes and tables, the medians of `ReplayBenchmark 2 2000 true` went from 746, 1,152 and 1,170 ns per record to 920, 1,288 and 1,169, in three simultaneous pairs on an overloaded machine.

**Tests.** `RecordChecksumsTest`, `TableDamageTest`, `DigestAuditTest.refusesValueThatChangedInMemoryAndReloadsWithoutOtherReader`, `CounterTest.usesNoCounterThatChangedInMemory`.

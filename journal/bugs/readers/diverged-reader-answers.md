# diverged-reader-answers

**Found in** the project's own records ([reader state](../../decisions/reader-state.md)).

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

**The rest of the lasting state.** A flipped bit still hid a bucket from table scans, kept a record from expiring, or changed what the feed reported. No digest covers these, so a second reader did not help either.
The bit sets of the tables' buckets are now kept twice, an element of the expiry queue has a parity bit, and the stored verdicts of an entry have a checksum.

**What remains.** One in 65,536 changes of a record or sort key passes, and so do two flips in one word. Nothing checks the fields of other Java objects, the buffers in which an entry waits, or compiled code.
No complete fix is possible. A value can change between its last check and its use, and so can the check. Even readers that confirmed each other's answers would leave the same window in the gateway that
passes the answer on, and in the client. So the guarantees exclude these errors. Use ECC memory.
`CheckpointTest.completesNoCheckpointOfDivergedStateWithoutOtherReplica` shows such an error, and is expected to fail.

**Cost.** 128 KiB for the copied bits, and 24 bytes per entry with stored verdicts. 4 bytes per record and old version, a hash per header that a read visits, and one per value that it returns or compares. Full replay tables take about 25 MB more, and a hash tag has 18 bits instead of 19.
With the checks of indexes and tables, the medians of `ReplayBenchmark 2 2000 true` went from 746, 1,152 and 1,170 ns per record to 920, 1,288 and 1,169, in three simultaneous pairs on an overloaded machine.

**Tests.** `RecordChecksumsTest`, `TableDamageTest`, `VerdictHistoryTest`, `DigestAuditTest.refusesValueThatChangedInMemoryAndReloadsWithoutOtherReader`, `CounterTest.usesNoCounterThatChangedInMemory`.

# undecodable-entry

**Found in** the project's own records.

**Symptom.** One invalid entry in the log ends every reader's incarnation at every start.

**Cause.** Replicas checked only the framing of a `Write`, so an entry that a bug or a memory error had damaged at its writer was stored and released.

**Fix.** A replica decodes each entry as the readers of all shards would (`EntryValidator`), and neither stores nor pushes one that fails. Its offset is filled as a no-op, and the writer encodes it again.

A no-op at the reader was the first idea, and is wrong. A reader sees only its shard's fragments, so the others would commit and acknowledge what it skips.
It also cannot tell a damaged copy from a damaged entry.

At first only readers decoded the mutations of a split commit and the compressed bodies of checkpoint chunks. A replica now decompresses a chunk, and decodes its records or loads its rows into
empty tables. Of a part it decodes the whole mutations. One that spans parts can span stripes, so the gateway decodes all parts before it appends their record, and uploads them again if that fails.
Without the record, no reader decodes them.

**What remains.** A reader still stops at an invalid entry that an earlier version stored, as that version's own readers did; the remedy is a restore. If only one copy is invalid, a restarted reader
picks its source at random, so it gets past the entry (by reading). If all are, no automatic rule is safe:

- A skip loses an acknowledged commit if a reader of another shard, or one with a good copy that is now lost, has decoded the entry. Nothing in the log says whether one has.
- A scrub that dropped undecodable copies would repair a single one. But it would also drop all copies of an entry that no reader needs to decode, such as an abandoned chunk, and leave a hole that stops them all.

`CheckpointTest.replaysBeyondEntryThatNoReaderCanDecode` is expected to fail. Damage that leaves each entry decodable by itself is a
[memory error](../readers/diverged-reader-answers.md) that no decoder can find.

**Cost.** Each replica decodes each batch and chunk once more, and loads the Zstandard library. A gateway keeps the parts of an upload until its end, and copies them once. The time was not measured.

**Tests.** `UndecodableEntryScenarioTest`, `EntryValidatorTest`, `SplitCommitScenarioTest.encodesPartsAgainAfterDamageToMutationThatSpansThem`.

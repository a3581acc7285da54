# undecodable-entry

**Found in** the project's own records.

**Symptom.** One invalid entry in the log ends every reader's incarnation at every start.

**Cause.** Replicas checked only the framing of a `Write`, so an entry that a bug or a memory error had damaged at its writer was stored and released.

**Fix.** A replica decodes each entry as the readers of all shards would (`EntryValidator`), and neither stores nor pushes one that fails. Its offset is filled as a no-op, and the writer encodes it again.

A no-op at the reader was the first idea, and is wrong. A reader sees only its shard's fragments, so the others would commit and acknowledge what it skips.
It also cannot tell a damaged copy from a damaged entry.

**What remains.** The mutations of a split commit span several entries, and the bodies of checkpoint chunks are compressed, so only readers decode them.
A reader still stops at such an entry, and at one that an earlier version stored. The remedy is a restore. `EntryValidatorTest.refusesPartWithInvalidMutation` is expected to fail.

**Cost.** Each replica decodes each batch once more. The time was not measured.

**Test.** `UndecodableEntryScenarioTest`.

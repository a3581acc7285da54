# A bit that was flipped in transit changed an acknowledged value for good

**Reports.** core-diverged-reader-confirms-own-checkpoint. Found by an independent tester (a model) of the core.

**Symptom.** Without TLS, a proxy flipped one bit between a storage node and a reader whose other replica was down. The reader served
`seat-is-qaid` for `seat-is-paid`, and its checkpoint and the following trim made that permanent.

**Causes.** Frames had no checksum. And a reader that no other replica answers confirms its checkpoint by its own vote.

**Fix.** Every frame has a CRC32C, and its size has a check of its own, because a damaged size would make the connection wait instead of fail.
A mismatch closes the connection, which every sender already treats as a lost message. This also covers a damaged `Write`, which a replica
would have stored with a valid checksum. Frames have it with TLS too, so that there is one format.

**The own vote stays.** The report proposes to delay the trim behind a checkpoint that no second reader has confirmed. By reading, that
protects nothing: a returning replica restores from the newest checkpoint, so it would confirm the damage. Withholding the checkpoint itself
until a second replica has replayed the same entries would work, but then the loss of one reader fills the disks and stops all commits, and
a shard may have only one. Any bounded wait leaves the same outcome for a longer outage. So the lone reader's inputs are checked instead: entries on
disk and in transit, and [its records, counters, indexes and replay tables](diverged-reader-answers.md) in memory. What is left needs a memory error in a buffer
between two of those checks, or a bug in replay. The state is then consistent with every checksum, and only a second replay of the log can differ from it. That needs
the memory and time of a second reader, which a cluster can already configure, and it would repeat a deterministic bug.
It would not remove the symptom either: the same flip in a gateway's buffer, before the entry has a checksum, changes the value for good with any number of readers.

**Cost.** 8 bytes per message, and a checksum at each end. The time was not measured by itself. HTTP without TLS has only TCP's checksum.

**Test.** `PlainSocketTest.deliversNoFrameWithFlippedBit` damages each byte of a frame in turn.
`CheckpointTest.completesNoCheckpointOfDivergedStateWithoutOtherReplica` is expected to fail: a record that a lone reader has dropped is missing after its restart.

# Keeping a restore apart from clients and from the old log

## The problem

Outside testing found four wrong answers in the first restore:

- A put or a delete during a restore was acknowledged and then overwritten, and the restore said "verified". Only reads
  were fenced. I had relied on the final digest to reveal other writers, but a write that the restore overwrites leaves
  no trace in it.
- The change feed served the restore's records while reads were refused.
- The fence was a counter, so a backup with all 262,144 counters needed one too many.
- The new log started at offset 1 again. Once it had passed a subscriber's old position, that position was accepted, and
  46 of 80 commits arrived. An old version could match, and an old transaction id resolved to "not applied". The manual
  told users to discard all of these, which 60,000 servers cannot do at one instant.

The last one is the hard one, because the backup does not know how far the old log went on.

## Telling the logs apart

Reasoned, not measured:

| Option | Why not |
|---|---|
| A log id beside every position | `Position` and a version are one `long` in the API, in HTTP and in the users' databases. |
| Add a base to positions in the client library | `status`, `log read` and backups would show other numbers than clients, and commits in flight are not covered. |
| Start above the backup's last offset, plus a margin (etcd's `--bump-revision`) | Covers the source, but two restores of one backup get the same range. That is the usual case: restore, find the position wrong, restore again. |
| A random range | 48 bits of offset leave about 8 for the range. |
| Start at the backup's offset plus its age times the peak rate | Keeps positions small. But restoring an older backup and then a newer one puts the second log below the first. |
| Start at a function of the calendar | Chosen. |

The offset is 128 per millisecond since 2026. The peak is about 20 entries per millisecond, so a log falls ever further
behind the calendar, and any later restore starts above it. A clock error matters only if it exceeds most of the age of
the previous restored log; a clock that is behind the backup itself falls back to a margin. The price is that positions exceed
2^53. The HTTP API already used strings, and the command line now does for such numbers.

## Getting the log there

Starting every log there at bootstrap would give all clusters large positions, and a standby that was bootstrapped early
would lie below its source. A layout that jumps and also sets the trim offset needs no new kind of segment, but it
discards data, and a reader could not tell it from a trim whose checkpoint is lost. A gap of no-ops is safe at any time,
so the simulator injects it among all other faults. My first plan was to leave the gap uncovered by any segment; a lost
segment would then have looked like no-ops, so it is an explicit segment of epoch 0, which needs no new stored format.
Three loops visited every offset (tailer, repair, inspection) and now skip it. The restore trims the gap at once.

With that, the existing rules do the rest. An old version is below every new one. An old feed position is trimmed. The
fence raises the evicted position of the replay tables, so an old snapshot is too old and an old id is unknown.

## The fence

A check at the gateway would race with commits in flight and with a gateway that has not heard yet, so replay decides.
The state stays one counter, which checkpoints already store. The restore's records identify themselves by adding 0 to it.

The first version set the fence, checked that the cluster was empty and otherwise removed it, so a crash in between could
hide live data. Now the fence's record conflicts with any write after the snapshot at which the cluster was empty. That
also covers the delete of an absent key during the first pass of the replay, which no digest shows.

While writing the model I found one more path: a snapshot selected during the restore could be read after it, and
showed a part of the data. Readers now discard those snapshots.

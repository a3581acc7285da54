# read-set-conflicts-within-entry

**Found by** an independent tester (a model), as `UNJUSTIFIED_CONFLICT` in a recorded history. It is **open**, and only refuses a commit needlessly.

**How it shows.** Two commits share a log entry. A read with `atPosition` at the first returns the record of the second. A commit with that key in its `readSet`, and the first commit's position, gets `conflict`.

**Cause.** A read rounds `atPosition` up to the end of the entry, and a `readSet` does not.

**Why it stays.** Rounding would lose an update: a client that sends its own commit's position without a read would miss a later write of that entry.
The position that the reads return is exact, so the manual now names that one.

**Test.** The reproduction has this file's name.

# Resetting log time after the clocks were ahead

## Problem

Log time is a maximum. If most clocks jump a year ahead, which on one host is one mistyped command, every hold expires. After the correction, nothing expires for a year, and every new deadline has already passed.
Simply lowering log time would revive the expired holds that are not purged yet, and would let a payment whose key was purged commit again. The mutants of `time_reset_model.pml` show both.

## Options

| Option | Result |
|---|---|
| Restore a backup with a new time | An outage for a clock error, with the same two hazards. |
| Keep log time monotonic, and log an offset to the wall clock | The store would not change. But every expiry time and deadline that crosses the API, the feed or a backup needs a conversion. And a record that outlives the jump expires early by the whole offset: a season ticket with 366 days left would have one. |
| Purge everything that has expired, then lower the time | Shards purge independently, so this needs a fence on all writes. It does not help deadlines. |
| **Lower log time at a position, and remember how high it had been** | Chosen. All times stay wall-clock times. |

One question then decides everything: has log time reached this time at or after that position? A record asks it with its version, a commit with its snapshot, and the repeat of a key with a lifetime with the position of its first call.

## Deadlines

A key with a deadline carries no position, so a late repeat and a new request look alike.

| Option | Result |
|---|---|
| Refuse all deadlines up to the old log time | Deadline keys would fail for the year. |
| Refuse those up to the highest deadline seen | On one host the clients' clocks jump too, so that is again the year. |
| Remember each deadline | Unbounded. |
| **Remember a superset, as 64 ranges** | Chosen. A reset closes the ranges up to the old log time. Safety does not depend on which ranges are joined. |

Joining the two closest ranges was the first idea. A cluster that idles every night would then fill the gap of a one-hour jump before those of past nights. So a gap's size counts relative to its distance from log time.

A wrong guess was that only the deadlines of commits matter. While time is ahead, a call is told that its request can never commit, and its caller pays with a new key. A delayed copy must not commit after the reset.
So that answer comes only from a logged record, whose deadline replay remembers too (`rule13_abort_hides_deadline`).

The remaining cost: a new key whose deadline falls into a closed range is answered as forgotten. With one horizon for all keys, new deadlines lie above the old ones at once.
With mixed horizons, or clients whose clocks were ahead, some fail until real time has passed those ranges.

## Stamps in flight

A gateway can hold a stamp from before the correction for any time. Logged after the reset, it would expire all new holds. So a stamp carries the offset that its round found, and replay ignores those from before the last reset.
A merged entry keeps only its highest stamp, so replay also aborts the time-dependent records of an entry whose stamp it ignores. The same rule makes a second copy of the reset harmless.

## Records written while time was ahead

Their expiry times are a year ahead as well, so their seats would stay held. Replay cannot tell them from records that are meant to last, and shifting all of them is the offset's early expiry again.
The operator knows how long a hold lasts, so `--expire-within` is required: either default would surprise someone.

### Two wrong answers under load

A test on real processes, with writers running through the reset, found two bugs that the model and the oracle had shared with the code.

**The option ended idempotency keys.** The first version advanced the old log time by `--expire-within`, which needed no new rule. But after a jump of 30 s, a reset with 600 s ended a key that had 5 minutes left, and another client's repeat paid again.
It also closed every deadline of the next 10 minutes. The model had only calls that carry a limit.

| Option | Result |
|---|---|
| Remove the option | Neither bug, and the least code. But seats that were held while time was ahead stay held for the year. |
| Delete those records from the command, by table scans | The feed would show deletes, not expiries, and a delayed put escapes the scan. |
| Shift the expiry times of the records written while time was ahead | Exact, but an expiry time would change after its write, in the store, the feed and every `validUntil`. |
| **Keep two times per reset, and apply the later one only to user tables** | Chosen. A key that lasts too long is harmless. The key is compared only for an expiry time between the two. |

**Holds of 1 s lasted a year:** 6 in each of three resets. A time to live counts from the highest of three times: the latest round, the last periodic round, and the gateway's cached log time.
The stamp named only the first one's offset, and an obsolete stamp did not abort a blind put. Now it names the oldest source, and such a put aborts and is retried.
A wrong guess was that the cache is the only stale source: the periodic round is one too, and a merged entry kept the offset of its highest stamp, which hid an obsolete part.

A review then found a third source. A round asks the replicas for their clocks and the sequencer for its offset in parallel, so a slow answer paired clocks from before the correction with an offset after the reset, and log time jumped again.
The model had read both in one step. A round now names the offset that was known at its start. After a reset, and after the start of a gateway on a log that has had one, commits that depend on time are retried for up to two periodic rounds (0.2 s).

Adding the time to live to log time in replay would remove the cache, but not the abort, because a round's upper bound can be obsolete too. Aborting all records of an obsolete entry would need no mark on the record,
but would let a plain blind write conflict. The mark costs one byte.

A time to live counts from `upper`, which is some milliseconds ahead of log time. So the command adds 1 s to the option, or the last holds before the correction would outlast a reset with their exact duration.

## Detection

Heartbeats already reach the layout servers every 100 ms. With the wall clock and the log time in them, `status` computes the barriers' bounds without another message, and can name the clocks.
A periodic barrier on each reader was the alternative; it would have seen only one stripe.

## Evidence

`time_reset_model.pml` passes with 1.5 million states for holds, and 0.1 million for each kind of key. Its 14 mutants each violate a property, and three witnesses show that new holds and keys commit below the old log time.
`ResetTimeTest` moves the clock of running processes a year ahead and back, and checks the reset, a restart from a checkpoint, and restores of backups from before and after it.

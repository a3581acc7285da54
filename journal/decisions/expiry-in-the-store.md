# Expiry in the record store

## Problem

In 0.3.0 a record [expired when a reader's delete of it committed](expiry.md). Whatever delayed that delete kept a hold
alive: a backlog, a reservation, a silent gateway, a full disk, a reader without a clock. Each case got its own rule that made
reads wait, and each wait could starve. The readers needed their own clock rounds, a queue per group of tables, reservations
for their deletes, and a list of withheld replies. Seven classes with 1,161 lines did that, and three wrong answers remained.

Now replay keeps a log time, and a record is absent at every snapshot whose log time has reached its expiry time. A logged
purge removes it later. This file records the choices in the store and the reader.

## Who notices an overdue record

| Option | Result |
|---|---|
| Each read carries the gateway's time, and the reader refuses an overdue record | The first plan. It needs a new refusal and a field in three messages. On full disks the gateway would have to read again without its time. |
| **The reply has the earliest expiry time that it depends on, and the gateway compares** | Chosen. Commits need that bound anyway. A reader knows no time but the log's, and its answer depends only on the snapshot. |

Every read goes through one `SnapshotView`, which hides expired records and collects the bound. Checkpoints and digests
bypass it, so they follow the logged writes alone, and those of formats 1 to 3 stay valid.

## Telling a purge from a change

`UnchangedRange` and a refresh must count an expiry as a change, and a purge as none.

| Option | Result |
|---|---|
| A purge's tombstone keeps the expiry time | The first plan. After a reset of log time, absence also depends on the record's version, so the tombstone would need that too, in the undo log and in its checksum. |
| **Look at the version that the tombstone replaced** | Chosen. A tombstone matters only above the horizon, where its predecessor is always retained. No layout changes. |

So the removal of an expired record is no change, whether a purge or a client's delete removes it. That is required, because
the same delete after the purge does nothing. The exception is a key's fence, which must count even on an absent key. It is a
put and a delete at one position, and is now written that way over any record with an expiry time too.

A pin ends at the position of its holder's record. The holder has seen the pinned records, and may pass that position to
`UnchangedRange`. With the plain time of that position, they would be absent at both ends, and the condition would hold. So the
earlier end uses the pins under which the record was decided.

## The log time of old snapshots

| Option | Result |
|---|---|
| Record a time only if some record is due | Smaller, but the time in a reply would depend on the shard and on its purges. |
| **One entry per change, up to 64 MiB** | Chosen. An entry takes about 64 bytes, and log time changes at most 1,000 times per second. |

At the bound the oldest eighth of the snapshots goes. This is a new limit on table scans, of 15 to 17 minutes at the highest rate.

## Purges

A purge aborts if one of its 128 keys was rewritten. The old sweeper put the others back into the queue, where they met the
same hot key again, so it needed reservations. A purge now keeps its records, drops those whose version has changed, and repeats.
Each conflict removes a key, so it ends. A rewritten record is queued no earlier than the log time of its write.

A reader sends its purges to a gateway that polls it. That replaces the pings that looked for a live gateway, and seven silent
gateways of nine now cost no timeout instead of two.

Idempotency records of format 1 have no expiry time, and giving them one would change the digests of old backups. They keep
their slow scan, and are present until their purge. The scan reports the next one as due, or an idle log would never reach its time.

## Measurement

One shard with two readers, 11 processes on a machine that other work shared. A million records of 100 bytes had one expiry
time, from which these times count. A client read 200 of them in a loop, and then scanned the table. The builds ran alternately.

| | 0.3.0 | Log time |
|---|---|---|
| All 200 are absent | 1,143 / 1,100 / 1,070 ms | 23 / 59 / 61 ms |
| Reads that saw only some of them | 121 / 24 / 31 | 0 / 0 / 0 |
| The table scan ends | 5.7 / 7.9 / 4.8 s | 1.2 / 1.0 / 1.5 s |
| Rows in that scan | 0 / 0 / 482,543 | 0 / 0 / 0 |
| All are deleted or purged | 5.8 / 8.1 / 6.0 s | 5.2 / 5.4 / 5.5 s |
| `reader_used_bytes` before, and after 75 s | 195 MB, 0 | 195 MB, 0 |
| Native memory before, after the last purge, and after 75 s | 214, 343, 18 MB | 214, 343, 18 MB |

The third old scan began at the end of the second in which an expired record could still be returned. The new scans pass every
unpurged record, in pages of bounded work. Skipping them would need the latest expiry time in each tree node, and so a visit of
the tree for every overwrite. Memory peaks after the purges, because each moves its value to the undo log.

## What failed

- After a reset of log time, I lowered the queue's times of the records that had expired. The queue then took them for stale
  elements, because their expiry time exceeded the element's, and never purged them. A unit test found it.
- The first choice of a gateway took the earliest that had polled within 400 ms. All shards then used one gateway, and with over
  20 readers polls are rarer than that. The choice is now random, and silence is measured against the latest poll.
- With that choice, 30,000 records at a one-way delay of 10 ms took 733 ms to purge, above the test's 500 ms. The old sweeper had
  used the gateway whose append window the load had already widened. A new window held only 73 purges, because the gateway charged
  each key its size in the heap. Charging its size in the entry meets the limit.
- The count of purged records missed those whose reply came after the timeout. It now counts the records that are gone.

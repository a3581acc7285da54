# Time and expiry

## Problem

Idempotency records held the client's wall-clock time, and the first f+1 gateways deleted the old ones every hour by
their own clocks. One gateway a day ahead deleted every key, so a retried payment committed twice; a client a day behind
lost its own keys. Records could not expire at all, and the log had no time for the feed or a restore.

On real processes, with `libfaketime` putting one gateway 25 hours ahead and speeding up its timers, the sweep deleted a
key that was about a minute old and the repeat committed again. Now the same run answers with the duplicate.

## Where the time comes from

| Option | Why not |
|---|---|
| The sequencer stamps each entry | One clock, and staged entries do not pass through it. |
| Nodes append clock entries, and replay takes the median of the last three sources | An idle log grows forever, and dead sources need a membership rule. After a shutdown the first commits see a stale time, so their keys expire at once. |
| Replay keeps the maximum of the gateways' stamps | One wrong stamp stops the time until the real time catches up. It also adds state to checkpoints and to the feed. |
| The median of whichever nodes answered | After a restart the first answers come from the node's own host, which shares its wrong clock. |
| **A majority of the layout servers, as an interval** | Chosen. They are in distinct failure domains, and replay reads nothing but the entry. |

`ClusterClock` has a lower and an upper bound, as TrueTime does. With one source down and one wrong, the two differ, and
each user takes the side that makes expiry late: the gateway adds a time to live to the upper bound, and the reader
compares with the lower one. Requiring fresh readings would have made every idempotent commit depend on the layout servers,
which commits otherwise do not need. So readings are continued with the monotonic clock. `libfaketime` and the simulator
move that clock too, so the lower bound counts at most 1.25 poll intervals per poll, and a pause is made up by the next
reading.

The log time is a field of each batch and no state of replay. It is therefore not monotonic across gateways, by about a
round trip. A consumer that needs an order has the position.

## How a record expires

| Option | Why not |
|---|---|
| Reads hide records by time | Replay sees only hashes, so each read would have to carry its record's expiry time, and the feed would still need an event. |
| Each shard deletes during replay | The other shards do not know these writes, so their verdicts would differ. |
| Expiry times in ordinary system records | Needs no change of the store, but doubles the memory of an expiring record, and each renewal leaves a copy of the key. |
| **The shard's reader commits deletes that read their keys** | Chosen. Conflicts, the feed, backups and checkpoints need no new rule, and replay no new step. |

The price is that a record stays readable until its delete commits, and that each expiry is one more write in the log.
The reader submits through a gateway like any client, so admission control and full disks apply unchanged.

The first sweeper waited for each round of 2,048 keys to commit. On loopback that gave 190,000 records per second and hid
the flaw: in the simulator, with a one-way delay of 10 ms, 30,000 records took 2.4 s, so keys written at the peak rate
would have filled the readers. Rounds now overlap at a fixed pace, and the same records take less than 0.5 s. A later
replica pauses after a conflict, since it has probably raced the first; in the runs below it deleted nothing.

Reads return the expiry time, because an update or an export would otherwise make the record permanent unnoticed. On the
wire it is a varint, one byte for other records.

The expiry time follows the value, flagged by the lowest bit of the version word, so other records pay nothing. A heap of
(time, locator) finds the due ones. Removing an overwritten element at once would need a back pointer that every sift
updates. Instead, insertions examine four elements while stale ones are the majority, which bounds the heap at about twice
the live records.

## Idempotency keys

They are expiring records now, and the hourly sweeper is gone. Records of version 1 have no expiry time, and giving them
one would change the digests in existing backups, so readers find them with a slow scan.

The fingerprint of a conditional commit covers its writes and not its conditions, because a retry may have read the
versions of the first commit. Once keys could be deleted, a duplicate found at a stale snapshot became a wrong answer; it
is now validated like any read-only result.

## Range deletes

A range tombstone in the log would be constant in size, but replay knows point reads only by hash and could not tell
whether they lie in the range. It would have to abort every reader of the partition, and the feed would lose the keys. So
the client scans and deletes by key. That costs the transfer of the values, and one transaction deletes at most 20,000 records.

## Measurements

Local processes with tolerance 1, one shard and one gateway, on a shared machine with a load average of 30 to 43 on 32
CPUs. Only large effects mean anything. Nothing was timed with 40 million records.

| Case | Result |
|---|---|
| From the expiry time to the event in the feed, 50,000 records | 8 to 118 ms, median 62 ms; none early |
| 2 million records with one expiry time | 11.5 s; other commits took 4 ms at the median and 50 ms at most |
| `client.deleteRange` of a million records of 100 bytes | 4.3 and 5.3 s |
| `deleteIdempotencyKeys` of a million keys | 4.1 and 5.2 s |
| Java, median of one client: conditional put, with a time to live, with a key and a result | 3.4, 2.9, 4.0 ms |
| Java: `scanCounters` of 100; put and `deleteRange` of 100 | 2.0, 8.9 ms |
| HTTP, 64 connections, two runs: put, with a time to live, addition with a maximum | 5,000 and 9,600; 5,600 and 7,300; 7,800 and 8,900 per second |
| Memory of an idempotency key | 121 to 127 bytes, up from 98 for the expiry time, its heap element and the fingerprint |

Replay gained no step per record. `ReplayBenchmark 4 2000`, best pass of three alternating runs, in ns per record:

| | Before | After |
|---|---|---|
| Without a store | 251, 320, 279 | 201, 239, 239 |
| With a store | 595, 676, 694 | 821, 593, 585 |

## Eight bytes less for an idempotency key

A key of 36 characters had a block of 80 bytes: 16 of header, 6 for its partition, the name, 10 of value and 8 of expiry time, rounded up from 76.
The heap element adds 16, and the two indexes about 29. With the flags in the version's byte and 40 bits of fingerprint, the block has 72 bytes, and 135,000 to 300,000
keys took 117 bytes each instead of 125. The fingerprint only detects a caller's mistake, which it now misses once in 10^12.

The 98 bytes of version 0.1.0 are out of reach: the expiry time and its heap element are what allow a chosen lifetime. Storing a UUID in 16 bytes would
save 16 more, but break the deletion by prefix and the keys of version 1.

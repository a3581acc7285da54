# Change feed

## The problem

The log holds attempts, not commits. Whether a record committed, and what a counter became, is known only to a replay,
and each reader receives only its shard's keys and values.

## Who assembles the feed

Reasoned, not measured:

- **Each reader streams its shard, and the gateway merges.** A page waits for the slowest shard, and the readers' threads,
  which are on the commit path, would copy every value once per subscriber.
- **The gateway replays.** Needs 400 MB of tables and a restore per starting position.
- **Readers remember verdicts, and the gateway fetches the entries.** Chosen. The sequencer's filter keeps almost all
  aborts out of the log, so a reader stores only the exceptions, and a batch of plain commits costs one comparison.
  `sealstore log read` uses the same history.

The protocol is a stateless long poll. With pushes, the gateway would need a buffer, flow control and a handover per
subscriber; with pulls, failover is the client's ordinary resend. A subscriber does not hold back the trim, because a
forgotten one would fill the disks.

A position above the head is refused after a read barrier. Waiting for it would be natural, but a position saved before
a restore would then silently skip everything below it.

## Checks

Every simulated run has a subscriber that pauses and rewinds, and each page is compared with the commits that the
clients' requests and the model imply. The first 200 seeds checked 61,770 transactions, 741 refusals of trimmed
positions and 2,109 replies of readers that lacked the verdicts, and found no bug. The real-process test found that
`local start` committed its probe to a user table, where subscribers saw it. The probe now uses a reserved table.

## Measurements

`ChangeFeedBenchmark`, on a shared machine with a load average of 55 to 115 on the 18 cores in use.

| `onsale` scale | Catch-up, transactions/s | Changes/s | Commit to delivery, p50 | Commit to acknowledgement, p50 |
|---|---|---|---|---|
| 0.1 | 120,000 to 166,000 | 420,000 to 580,000 | 7.1 ms | 5.1 ms |
| 1 | 182,000 | 630,000 | 3.4 ms | 2.6 ms |

One subscriber did not reach 250,000 transactions/s there, and has not been measured on a quiet machine. At scale 1 a
transaction cost 2.1 microseconds of CPU in the gateway, 1.8 in storage and at most 2.3 in the subscriber, and these
stages take turns on one page.

To overlap them without state in the gateway, I let a subscriber that is behind request three more pages at estimated
positions (the commit "Request several pages of the change feed at once"). Alternating runs, in thousands of
transactions/s:

| Pages in flight | New JVM, scale 0.02 | Third run in one JVM, scale 0.01 | Gateway CPU for three runs |
|---|---|---|---|
| 1 | 130, 156, 130 | 201, 193 | 2.1 s, 1.9 s |
| 4 | 142, 174, 120 | 205, 185 | 3.8 s, 2.7 s |

It gained nothing and cost gateway CPU, presumably for overlapping pages, so the next commit removed it. The machine
had no idle core to overlap on, so the idea is not refuted.

## Adjacent ranges

The missing piece was an upper bound in the request. A reply now also says how far the log reaches, and a subscriber
that is behind keeps six adjacent ranges in flight, so no entry is read twice and the gateway still keeps no state. The
width of a range adapts until it just fits a page; the remainder of one that does not is requested next.

Catching up on 1.3 million `onsale` transactions at scale 0.1, alternating in one JVM, at a load average of 23 on 32
cores, in thousands of transactions/s:

| Requests in flight | Runs |
|---|---|
| 1 | 421, 355, 410, 433, 458 |
| 6 adjacent ranges | 482 (a new JVM), 660, 744, 754, 797 |

So the overlap gains 1.8x, and the earlier figures were low by another 2x because of the overloaded machine. The gateway's
thread then needs about 1.1 microseconds per transaction. Its profile has no dominant method: 37% is socket I/O and
frame assembly. Passing the selected bytes through without a key and a row per change would save about a fifth, and was
not built.

## Server-sent events

One stream is limited by JSON: 710 bytes per transaction, encoded on one thread. It now requests the next page before it
encodes a large one, uses one generator per page, and encodes Base64 with the JDK. Against the earlier version on another
gateway of the same cluster, alternating, at a load average of 45:

| Version | Transactions/s, thousands | HTTP thread's CPU per transaction, microseconds |
|---|---|---|
| Before | 101 (new JVM), 144, 143, 153 | 5.8, 3.6, 3.5, 3.4 |
| After | 171, 187, 180, 184 | 2.8, 2.6, 2.6, 2.7 |

Without the Base64 change the gain was about 10% and within the noise, and that change alone could not be separated from
the noise either. The stream does not get the six ranges, because a slow subscriber would hold them in the gateway.

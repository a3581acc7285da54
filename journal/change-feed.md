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
had no idle core to overlap on, so the idea is not refuted. Not tried: an upper bound in the request, which would remove
the overlap, and passing the selected bytes through the gateway without creating a key and a row per change.

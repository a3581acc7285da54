# A record is encoded once

## Problem

A gateway decoded each commit into keys, mutations and lists, and then encoded its conflict section twice and its payload once. In a profile of `onsale`, that was 16% of the gateway's CPU.
With staging, each replica also decoded every payload twice and copied every record twice.

## What was built

`TransactionRecord` holds the bytes that the log stores. The client encodes them, and the gateway verifies them in place and copies two ranges. It changes only times to live and the flag of a full reader.
The log's bytes are the same as before, so no decoder of an older format was added.

Cells are nanoseconds per record, the medians of three alternating runs, on a machine with a load average of 80 to 100. Each run replayed 288,000 `OnsaleRecords` 15 times, in batches of 48.

| Step | Before | After | Bytes allocated |
|---|---|---|---|
| Client: create and send | 337, 309, 299 | 537, 518, 572 | 88, then 673 |
| Gateway: receive, filter input and entry | 1,256, 1,078, 1,142 | 561, 466, 606 | 1,929, then 1,409 |
| Replica: merge of staged batches | 325, 331, 321 | 175, 143, 188 | 900, then 460 |
| Replica: validation, unchanged | 131, 114, 107 | 132, 101, 169 | about 10 |
| Filter, which now also collects the written hashes | 267, 181, 273 | 243, 259, 326 | 21, then 53 |
| Replay, unchanged | 718, 779, 677 | 729, 561, 781 | 210, for new generations |

The gateway gains 0.6 us and the client loses 0.2 us. The merge gains 0.15 us on each of three replicas.

**A wrong guess** was that this path holds much of a commit's 39 us. All steps above, on all nodes, took about 3.5 us before. The rest is system calls, reads and the record store.

## Options that were not built

**A smaller record.** The target was 285 bytes instead of 407. But values are 205 bytes and keys about 80, which leaves nothing for the id, the snapshot or any size.

| Layout | Estimated bytes | Cost |
|---|--:|---|
| Today's | 407 | |
| Short counts and sizes | 385 | A second decoder, for formats 1 to 3 |
| Also whole keys in the header, and no written hashes | 355 | Every reader and the sequencer hash the keys of all shards, about 0.1 us in each serial loop |

Costs that grow with bytes were about 6 us of the profile, so the last row would save 0.8 us and spend 0.3 us. The pattern probe showed no difference in latency either.

**Only hashes for the sequencer.** Range reads and reserved ranges need the written sort keys, so the filter keeps the conflict section, which has no value and no partition key.

**No validation at the replicas.** It reads only the sizes in a payload, and keeps a gateway's memory error from stopping every reader for good.

**One checksum for the three copies of a write.** CRC32C takes about 0.03 us per record and copy.

**A shorter `Verdicts`.** Listing only the aborts would save 17 bytes and one small object per record.

## One decoder more

The gateway's `RecordDecoder` is stricter than replay's, and has no scratch arrays. If it accepted a record that the replicas reject, one client could block a gateway's batches.
`ReceivedRecordTest` therefore flips every bit of five records, and replays each one that is accepted. The written hashes are in the order of their mutations, so one pass verifies them.

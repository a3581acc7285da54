# The record that closes a key has an id of the gateway

## Problem

About 0.1% of the simulator's seeds (318, 646 and 2346 on `f737c5cd`) gave one transaction id two verdicts.

A `CloseKeyRequest` named a slot of its client, and the gateway used the snapshot of its own read as the record's origin position. The client reused the slot after a timeout.

1. The client sends a closure with sequence 1 in slot 0, and the gateway's read is slow.
2. The client gives up, and commits a sale with sequence 2 in slot 0.
3. The client table starts a new generation.
4. The read returns a snapshot above the sale. A lookup skips the generations at or below the origin position, so replay finds no row, and stores sequence 1.
5. The next copy of the sale, or its cancellation, has a higher sequence than the row, so it is decided again.

`DelayedClosureScenarioTest` showed `CANCELLED` after `COMMITTED` this way. A second copy of a blind write would have committed twice.
The first guess was that an eviction is needed. It is not: a new generation suffices, which a real cluster starts after 524,288 slots.

## Options

| Option | Result |
|---|---|
| The request carries the client's origin position | Correct. But a client without a recent position needs a further round trip, or gets `UNKNOWN`, and the client keeps its code for slots. |
| A random id for each record, as for a purge | Correct. But each closure takes a row of the client table, so at 100,000 refusals a second every outcome would be evicted within 30 s. |
| The gateway has slots of its own | Chosen. The request has no id, the rows are as many as the concurrent closures, and the pool is the client's class, `TransactionIdPool`. |

The models need no change: a gateway is now one more client of `transaction_commit_model.pml`, whose mutant `ORIGIN_FROM_GATEWAY` already showed that a late origin position is unsafe.

## The other records of a gateway

| Record | Id | Origin position |
|---|---|---|
| Conditional transaction, its cancellation, and a refreshed record | The client's | The client's, unchanged |
| Purge, start and end of a pin | The gateway's, from the same slots | Released before the id is taken |
| Resubmission after a lost entry or upload | That of the original | That of the original |

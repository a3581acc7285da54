# Checking log time and deadline keys

## The problem

Every checker kept a record until a logged delete removed it. With log time, a record is absent before its purge, so those checkers would have rejected
every correct run. The tests of early expiry skewed the layout servers' clocks, which no longer matter, so they would have passed without testing anything.
The old oracle also gave the times in the log a margin of 60 s, and random runs had only clock errors of hours.

The checks were written from the design and the log format, without the code of the readers and gateways.

## The simulator

**Absence is an event in the model.** The product asks at each read whether a record has expired, and must remember every reset to answer. The model could have
called the same function, and would then have shared its bugs. Instead it stores a delete at the first position at which log time has reached the record and no pin keeps it.
A revival is then impossible in the model, so the existing comparison of every read detects one in the product.

**The model ignores `validUntil` when it judges a commit.** It takes the read set that the client sent, and fails if one of those records has expired since the snapshot.
While all readings are right, it also fails if the record had expired in true time when the commit was first sent. `validUntil` only justifies aborts.

**The premise about clocks is measured, not declared.** There were three ways to know whether at most f clocks are wrong:

| Option | Result |
|---|---|
| A flag that a scenario sets | Every scenario with wrong clocks would turn the check off. |
| A fixed set of f hosts per run | Misses a stale reading that is combined with a later one of another host, which was a real bug. |
| The errors of the replicas that answer one barrier round | Chosen. Log time gets no margin, not one millisecond, until a round has f+1 fast clocks, and none again after a reset. |

**Deadline keys are checked only by what callers see.** Each request gets two to four calls from random clients, and each call would have another outcome if it were the first: a
commit, a failed condition, a bound, an exception or no write. A fifth of the calls have their commit delayed until they have timed out.

## Checkers outside the servers

`sealstore check` writes nothing that expires, so it is unchanged. A checker that does sees log time only on feed pages, and never sees a pin. One log time per position
therefore cannot explain its history. It has to infer, for each record, one position of expiry that agrees with all results, between the last position at which
log time can have been below the expiry time, and the purge.

## What the checks found

| Find | Seen in |
|---|---|
| A page of `deleteRange` had no `validUntil`, and committed on expired records | 20 of the first 127 seeds |
| A holder whose pin kept nothing did not end it. One client that retried on a pinned record reached the limit of 256 pins in 1.8 s. | One scenario, because the model lacked that limit |
| A jump of a gateway's monotonic clock gave a commit a time 10 s in the future | 1 of 300 seeds |
| A transaction id got a second verdict, once a commit after its cancellation. In both traced runs, a request to close a key had used its slot before. | 3 of 3,000 seeds |
| A commit overwrote an expired record that it had read, and the feed never reported the expiry | 8 of 3,000 seeds |
| A gateway that was still starting refused a commit, and admitted a duplicate of that message later | 1 of 3,000 seeds |
| After two files of one node were deleted, it refused to start as a log without an id | 1 of 3,000 seeds |
| An abort by expiry named no key, and blamed a concurrent write | 2 of 25,000 calls on real processes |

## Wrong guesses

- The deletion pages looked deliberate, and the oracle got an exemption for them. A purchase that only deletes its hold has the same shape, so the exemption would have hidden a known bug. The product was fixed instead.
- A duplicate seemed to need a state in which its key is present. A key with a lifetime of 6 ms can be absent from its own commit on, and an overlapping call still rightly gets that commit.
- A checker tried only the positions of feed events as snapshots. A tick changes the state without an event, and one correct read in 9,300 had such a snapshot.

## Checks of version 0.5.0

The model computes log time, pins and absence by itself, and compares them with the simulation's true time:

| Check | When it applies |
|---|---|
| Nothing commits on a record that has expired in the log, and no expired record returns, also across a reset. No time to live counts from a time before a reset. | Always |
| A purge removes only an expired record, once, and aborts no transaction. | Always |
| A deadline key applies at most once, and all of its final answers agree. | Always |
| Log time never passes the true time, and no time to live ends early. | While a round of the read barrier reads at most f wrong clocks within any 250 ms |
| A commit aborts if a record that it read had expired when it was sent, unless its own pin keeps the record. | While the replicas' clocks are right |
| No read-only call but a stale one returns a record that expired over 1 s before it. | While those clocks are right |

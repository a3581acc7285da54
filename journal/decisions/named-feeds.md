# Named feeds

## Problem

A consumer that was down for 80 s lost its position for good, because the log was trimmed. Holding the trim is not enough: the log holds attempts, and only replay knows
verdicts and counter results. Readers kept them in 256 MiB of heap, and a checkpoint kept those of one interval. With a counter update in each entry, that heap lasts for 1.6M entries, or 27 minutes at 1,000 entries/s.

The options below were compared by arithmetic. Only the chosen ones were built.

## Where the verdicts live

| Option | Result |
|---|---|
| All in memory and in each checkpoint | Almost no code, but the heap, not the disks, limits the retention, and each checkpoint rewrites all of them. |
| Keep the old files of the tables, which already have one interval of verdicts each | Each also has up to 335 MB of conflict tables, per 256 MB of log or more. |
| A stored file of verdicts per checkpoint | The list of live files is in every `Trim`, and would grow by thousands. Live files also lower the disks' capacity, which would need a second account. |
| Replay again from an old checkpoint | Needs the old tables too, and 400 MB and a replay for each position at which a consumer starts. |
| A materialized copy of each feed | Writes all values twice, per feed, with an exactly-once writer. It would make a filter save space. |
| **Archive entries in the log** | Chosen. They are replicated, repaired and trimmed like the entries that they describe, and need no change in the log layer. |

A checkpoint keeps whatever is not archived yet, so no rule says when a reader must archive: that only bounds memory, at 8 MiB. Readers may disagree about which ranges are archived.
My first rule let a reader forget everything below an archive that it accepted. A restored reader, which accepts a duplicate that the others ignore, could then have made them forget a needed range.
Now a reader frees exactly what an entry covers.

## How the trim learns the positions

| Option | Result |
|---|---|
| The leases of backups | They live in the layout servers' memory, and end with the consumer. |
| A record that readers poll, like the settings | Every trim would depend on a gateway and on one shard, also without feeds. |
| **A counter per feed, with the definition as its key** | Chosen. Every reader already holds all counters, exactly at its offset, and checkpoints and backups have them. |

The gateway writes acknowledgements itself. A client's transaction would have needed `read-write` access for a consumer, and could have moved the feed of another team.
The request repeats the definition, so the guard checks its tables without state, and a wrong definition names a counter that does not exist.

## Where the log is cut

A trim at the feed's position could remove the parts of a later split commit. So a reader trims only at a **mark**, an offset at which no part was pending. The same marks, with size and log time, decide retention and disk space.
The first plan had one mark per checkpoint. Under light load those are days apart, and a feed without lag would have looked overdue. A reader now takes one every 100 ms, and thins them to 1,024.

Feeds may hold half of the capacity, because checkpoints already plan with 45%. The rule that trims at once below 25% of headroom does not apply to feeds: replaced files count against that headroom,
so one `checkpoint` on disks of the recommended size could have overtaken a feed without a warning. The limit of 128 GiB per stripe bounds a storage node's index, at 12 bytes per entry. That size has not been tested.

The first version took the capacity of the smallest replica, as checkpoints do. An independent test filled one disk of three for 2 s, and every feed was overtaken for good, at 4% of its limit and while commits continued.
Feeds now ignore the f smallest replicas. The price is that a replica with less than half the capacity of the others can fill, and then counts as failed.

## Erasure

`checkpoint` could have overridden the feeds, or waited for them. The first loses changes through a routine command, and the second hangs for a day. It trims as far as they allow, and names them.

## Wrong guesses

- An acknowledgement is a commit, so it ends the consumer's next long poll with an empty page, which is acknowledged in turn. The clients therefore store the position of empty pages only every 5 s.
- A feed cannot start at the snapshot of its creation: a checkpoint and a trim fit between that snapshot and the commit. The model has this as a mutant.
- The simulator's oracle failed 10 of the first 60 runs with a feed. All ten had the gap of a restore, which ends every feed, so the oracle was too strict.

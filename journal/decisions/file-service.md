# Storage nodes keep the checkpoint files

## Problem

Checkpoints were log entries, so each trim needed a new copy of all data. Incremental checkpoints need files that outlive the trim. They are then the only copy, and must survive whatever an entry survives:
a replaced member, an old, empty or damaged disk, and the next such fault as soon as `status` shows `fullyReplicated`.

## Who knows which files a stripe must hold

These were compared by reasoning, and the last was modelled and built.

| Option | Result |
|---|---|
| Pin checkpoint entries in the log | No new protocol. But the layout keeps every segment with a pinned entry, and bulk writes stay in the commits' fsyncs. |
| The proposal: intents in the log, confirmations only in an unsealed epoch, and a joining member copies what a recovery quorum lists | That quorum may be gone before the member asks, so the union would have to be in the layout: 50 kB for a billion records. A half-uploaded file whose one holder dies would block every repair. |
| An entry on the file's own stripe describes it | The seal would carry the list. Storage nodes would have to decode entries, and keep some beyond the trim. |
| **Readers send the list, and a manifest is valid only in the epoch of its confirmations** | The seal, the layout and the state file do not change, and there are no intents. |

The list is a function of the log, so a storage node does not store it. Without one it deletes nothing and is not repaired. The price is that `fullyReplicated` needs a reader that has replayed the start of the epoch.

The epoch rule costs one line: a request for an offset names its epoch, and the writer withdraws its manifest when it sees another. A replica may even confirm after its seal, because that manifest can no longer be released.
Without the rule, the model loses a file in 58,000 states: two members confirm, one loses its disk and is repaired without the unpublished file, the manifest arrives, and the other disk fails.

## Details

- **Storage nodes pull.** An upload is a repair whose source is the writer, so one class allocates, paces, hashes and writes. The receiver decides how much is in flight: one chunk of at most 1 MiB per file, and two files.
- **A restart reads every file** before the member counts, as it reads every entry. The proposal checked names and sizes, which would have made `fullyReplicated` a day weaker. It takes 10 s per GB, and delays no commit or read.
- **Each 4 KiB page has a checksum,** so a range is verified without its file. A damaged copy keeps serving its other pages, and two copies with different damage repair each other.
- **A file is allocated whole, and written with `O_DIRECT`** on a thread of its own, with an fsync per 4 MiB. It pauses while the log has a backlog.
- **A file goes to the stripe with the most space** after its live files and uploads. A random stripe was rejected by arithmetic: 64 equal files on three stripes differ by 18% (one standard deviation).
- **A former member waits for all 2f+1 copies.** With f+1, two former members could rely on each other's successors across epochs. With all, the comparison of epochs is only a second defence: its mutant needs more epochs than the model can search.

## What the first design had missed

- **A damaged upload.** A member confirms a file, finds it damaged before it is live, and counts as repaired because no list names it. The next fault then takes the other copy. It now repairs every damaged file that is not obsolete.
- **The simulator reordered a worker's tasks,** because it ran them as timers. A file then lost one step of records, and a read found a committed record absent. A real worker is one thread with a queue, and the simulated one now keeps that order.

## Space

C is a replica's part of a full checkpoint, and F its live files. The scenarios overwrite all records in turn, the worst case for deltas, on 4.2 to 8 C.

| Rule | Result |
|---|---|
| Reserve 1.5 C beside F, less the unfinished checkpoint's uploads | Refusals at 5.6 C and below: F reached 3 C. |
| And rewrite earlier on small disks; replaced files count as log | Refusals at 4.6 C and below: a rewrite's replaced files filled the log's capacity. |
| And replaced files only lower the reported headroom | Refusals at 4.2 C. |
| **Reserve 1.75 C, of which F counts up to 1 C; plan 45% of the capacity for the log** | No refusal, except with six stripes at 4.6 C. A full checkpoint replaces files one by one, so it needs no second copy. |
| **And waiting uploads count when a stripe is chosen** | No refusal. Twelve writers had picked the same stripe; this was measured together with other fixes. |

- **Under a quota** each small file released a whole pool file, whose rest nobody counted. The pool drained, and the node ran into the quota. It now remembers for a minute how much it owned when an allocation failed.
- **Six stripes on one file system of 4.6 C are at the limit.** After unrelated changes, one replica refused writes again. A smaller plan for the log did not help. Two changes each did, in one run, and both were kept:
  a node's share no longer grows with its files when a stripe is chosen, and nodes give up their surplus earlier.
- **A late tables file slowed nothing,** because the slowdown applied only to an incomplete checkpoint.
- **The pace is less even than before:** a peak of 3.0 to 5.5 times the mean, against under 1.5. A checkpoint is written in half of its interval, and slices of equal age are rewritten together. This is a known issue.

A run with 40M records had peaked at 63 GB of disk, against 32 GB before replicas allocated their reserve. By arithmetic, three reserves of 1.5 checkpoints of 5.5 GB explain 25 GB of the difference. It was not run again.

## The storage loop

A profile of one replica on separate machines, before this change, had 1,413 samples. TLS took 31% of the process, sending and receiving in the kernel 15%, and the log's writes 17%.
The merge of batches took 7%, validation 5% and the selection of fragments 2.5%. Over half of the validation was the decompression of checkpoint chunks, which are gone.
The only repeated work is the second decoding of a merged header, at 2%, so the loop was left as it is.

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
- **The reserve was counted twice** during an upload: once as the expected checkpoint, and once as its files.

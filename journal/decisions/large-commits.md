# Large commits

## The problem

Two commits of 7 MB a second raised the p99 of unrelated transactions from 5-12 ms to 46-70 ms on a warm local cluster, and to
137-334 ms on a new one. An entry moves whole from hop to hop: client, gateway, three replicas, disk, readers. Each hop took 5 to 20 ms, on
an event loop and a connection that everything else shares, and from the write on all later offsets waited. No single step dominated: the device wrote 7 MB
in 7 ms, TLS was a sixth of the gateway's work, and a reader applied seven values in 8 ms and 20,000 records in 23 ms. The new cluster's
extra time is probably the first touch of memory for arrays of 7 MB ([garbage collection](garbage-collection.md)); that was not isolated.

With two stalls of S ms a second, the p99 rises by S - 5 ms. Twice a p99 of 5 ms therefore needs stalls below about 12 ms.

## Options

| Option | Result |
|---|---|
| An offset inherits the transfer allowance of its predecessor | Built earlier: 6 holes instead of 40, and the same p99 |
| Stage the entry in pieces | Not built. The disk write and the push to the readers stay whole. |
| Store the values as ordinary records, and move them at the commit | Not built. A move is not idempotent on a fuzzy slice, and the feed needs the values. |
| Parts in the log, held in the checkpoint of the tables | Not built. Every reader would receive every shard's values. |
| Parts in the log, fetched again by a restore | Not built. Trim, backup and restore would each need a second start offset. |
| **Parts in the log, and no tables start among them** | Chosen ([rule 14](../../docs/protocol.md#split-commits)) |

The last one changes no checkpoint, anchor or backup. Its writer appends a discard if parts are pending, which costs the
uploads of that moment a repetition, twice per cycle.

`Verdict` has no free value, and needs none. A record that lacks a part is `UNKNOWN`, which already means "no effect and no row", so
the feed, the digests and the inspection need no new case. After two uploads the gateway appends the commit whole, which guarantees progress
when many gateways evict each other's parts.

A part that is a batch of its own would have needed no format, but a value of 1 MiB would not fit in it. The conflict section is not split,
because the filter needs it, so 20,000 long keys still travel as one message.

## What failed

**A window limits throughput.** With parts of 16 to 60 bytes, 2 of 200 simulated runs never recovered. I took that for an unrealistic setting, tied the part size to the
gateway's byte budget, and saw 300 seeds pass. Then 59 of 30,000 failed the same way. Queued uploads held the whole budget, so small
commits were refused, which production would do too at a higher rate. The queue now has a quarter of the budget, and only large commits are refused. The first failures
had shown the mechanism, and the new setting only made it rarer. One seed in 42,000 then found the rest of it: a quarter of the budget is
also the most that one connection may hold, so its own small requests were still refused. Uploads now count only against their queue.

**A fixed window fails on a slow network.** The change feed fetched one part per round trip under one timeout of 3 s, and a client resends
a commit after 2 s, which starts another upload. Now the feed requests a part at least every 10 ms. The upload's window is its
shortest append divided by 10 ms, between 4 and 32 parts, so it is unchanged below 50 ms. A minimum would not do for the feed, which asks near and
distant replicas at random. Simulated milliseconds for one commit of 7.7 MiB and for its page of the feed, with one seed:

| Mean round trip between any two hosts | Unsplit | Fixed window | Now |
|---|---|---|---|
| 20 | 190; 70 | 1,110; 1,320 | 950; 680 |
| 40 | 350; 130 | 2,190; 4,710 | 1,130; 710 |
| 60 | 560; 190 | 9,490; no page in 40 s | 1,360; 820 |
| 80 | 760; 260 | Unknown outcome after 10 s; no page in 40 s | 1,720; 880 |

Two parts in flight instead of four gave 39, 28 and 68 ms against 25, 39 and 42 ms for `large-values`, within the noise.

## Results

[All runs](request-isolation.md#every-shape-before-and-after). In the quietest pairs, the unrelated p99 alone and disturbed, and the large commit's own median, in ms:

| | 0.1.0 | Split |
|---|---|---|
| Seven values | 8, 51; 74 | 6, 18; 81 |
| 20,000 records | 7, 57; 78 | 7, 25; 101 |

**The target of twice the p99 is still missed on a quiet machine.** What remains is the reader, which applies a commit in one event, and
the gateway's decoding of the request. Applying in steps would let reads pass, but not commits, whose clients read at their own position next. Letting those pass
needs the pending writes as an overlay for reads, scans, later writes, checkpoint cursors and the digest of each offset. That was not built.

A commit that the filter refuses has now written its values to the log, and its snapshot is older by the upload.

# A warm standby

## Problem

A cluster across regions pays their round trip for each commit, and a restore from a backup takes minutes. A second cluster should follow the first, serve stale reads, and take over.
It must never slow or fill the primary, and a seat must not be sold in both. [Rule 19](../../docs/protocol.md#standby) is the result.

## Where the copy runs

| Option | Result |
|---|---|
| A daemon that writes like a restore | It needs a supervisor and a fence of its own, because two daemons could write at once. |
| **The standby's active sequencer** | Chosen. It is already unique per epoch, replaced when it fails, and the source of releases. It writes at the primary's offsets instead of granting any. |

The log layer changes in one condition: a standby's seal ends at the first hole. Whatever is not an entry or a no-op, such as a gap, a new timeline or a promotion, is a change of epoch.
The tailer, the trim lease, the file service and the witnesses are those of backups and readers.

## Identity

| Option | Result |
|---|---|
| One log id for both clusters | A standby that is created anew would accept the disks and processes of the former one, against rule 15. |
| **A log id each, and a shared history id for clients** | Chosen. A client connection translates the id, so nothing above it changes. A failover takes a new one, and clients treat it like a restore. |
| The restore's fence after a failover | Every feed would lose its position, also one that was copied, and `status` would report an incomplete restore. Instead, gateways refuse only the positions in the gap. |
| A new refusal reason and HTTP code | Version 4 clients could not decode it. `UNAVAILABLE` with `NOT_PRIMARY` in its detail needed no change in Python or TypeScript. |

## Checkpoints

The standby copies the primary's files and manifests, and writes no checkpoint, since it has no offsets of its own. A manifest waits for its files, which pauses the copy.
Letting it pass first would hide that pause, but readers evict state at a manifest, and the trim follows it. A new or overtaken standby skips to the newest tables and is incomplete until their slices follow.
Starting from the primary's anchor was rejected, because the primary may delete its replaced files during the copy.

## What the checks found

The [independent trial](../measurements/standby-trial.md) has its own report.

| Check | Finding |
|---|---|
| Model | Two primaries could get one term, unless a handover requires a standby that follows, and a failover adds 3. |
| Simulator | A client of both clusters committed to a new, still unpaired standby. So a standby is bootstrapped as one. |
| Simulator | A skipped duplicate manifest counted as held, and a catalog without tables listed no files. |
| Simulator | A trim just after the handover left two standbys for good. The successor now hands the role back after 10 s, and a former primary holds its trim. |
| Independent trial | A failover ended every feed, and its gap counted as 2^42 entries, which refused commits until the next checkpoint. Both came from reusing the gap of a restore. The simulator's gap is too short to show the second. |
| Independent trial | `export-lost` lacked the verdicts before the last checkpoint, and all commits after a cut of over 15 s. A primary now keeps the uncopied commits like a named feed. |
| Independent trial | A replaced standby could be promoted by force beside its successor. That is now refused while the primary answers. |

The models have 19 searches, with 14 mutants. The largest has 1.4M states. The simulator runs both clusters under one set of oracles, which also compare their logs.

## Measurements

`sealstore standby demo`, with 80 ms between two clusters of 11 processes, on one machine whose CPUs other work kept saturated. Lag runs from a commit's acknowledgement to a stale read on the standby.

| | 1,000 transactions/s | With 13,400 commits/s of `onsale` |
|---|---|---|
| Lag: median, p99, maximum | 45, 54, 72 ms | 42, 57, 108 ms |
| Switchover: command, longest commit gap | 1.0 s, 263 ms | 1.2 s, 313 ms |
| Switchback | 0.9 s, 167 ms | 1.3 s, 241 ms |
| Interrupted switchover: longest commit gap | 643 ms | |
| Cut link, trim and catch-up: duration, longest commit gap | 16.6 s, 44 ms | |
| Forced failover after a cut of 1 s | 982 acknowledged commits lost, all exported | |

Both histories were valid, apart from the lost commits.

## Open

- Nothing stops a former primary that keeps running, and reaches neither the new one nor its clients. [One that returns](returning-primary.md) now waits for its standby.
- The lag during the transfer of a large checkpoint, and on a link with limited bandwidth, was not measured.
- The lag at 50,000 commits/s was not measured, and neither was the standby's cost to the primary's throughput.
- A deposed cluster must be created anew, although most of its log is valid.

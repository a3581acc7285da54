# Independent audit of version 0.4.0

A model that had written none of the code recorded what Java, HTTP, Python and TypeScript clients sent and got back while real processes failed, and checked the record against each promise.
It ran from `ed14c400` on, while eviction, named feeds and the removal of stripes were merged. **It found no lost commit and no wrong answer.** It found that one full disk ended every named feed, which is fixed, and [lesser problems](#findings).

**It missed a wrong answer that existed meanwhile.** Another tester found [restore-evicts-admitted-read](../bugs/readers/restore-evicts-admitted-read.md) by reading the code. Eight of these runs had evicted on that code, and this audit had read that function too.
The bug needs reads of over 64 keys in the flush that ends a scan, and this workload's reads are probably too sparse for that. So a clean history says little about windows that narrow.

## The final code

Two runs were on `8af55b65`, which has that fix. Neither had a violation.

| Build | Faults | Calls | Commits |
|---|---|--:|--:|
| Unchanged, with eviction, a named feed and socket threads. All 35 planted anomalies were reported. | 25: kills, pauses, failovers, cut links, power losses, failed fsyncs, trims and an empty disk | 53,252 | 21,300 |
| Frequent checkpoints and no pins, with readers of 24 MiB | 8: kills of one and all readers, slow loads, trims and a failover | 30,854 | 11,853 |

All 28 runs together recorded 1,795,704 calls during 467 faults: 1,354,698 in Java, 226,580 over HTTP, 104,675 in Python and 109,751 in TypeScript.
They had 619,034 commits, 4.95 million reads, 46,364 duplicates, 70,102 lookups of unknown outcomes, 67,248 expiries and 1,320 split commits. The cold table was compared 362,945 times.

## Method

All nodes ran on one overloaded machine, in a network namespace, without TLS. So no duration here is a measurement. The recorder is not in the repository; it is that of the [histories with log time](histories-with-log-time.md), ported again and extended.

- **Calls.** About 110 threads ran random transactions, conditional commits, scans, counters, range deletes, expiring puts, idempotency keys with lifetimes and deadlines, split commits and transactions of up to 70 s. Many had a timeout near their latency. The TypeScript client had never been checked this way.
- **Oracle.** Each writing attempt also puts a unique marker, whose final version is its position. The checker replays those attempts, and compares every reply with the result. From the feed it takes only expiry times, purges and deletes without a marker.
- **Log time** at a position is bounded by the feed's `logTime` and by the clock. A record may be present for 2 s beyond its expiry, because no client sees a pin, but never after any reply has lacked it. Three runs used gateways without pins, and allowed none.
- **Cold records.** A second table of up to 519,000 records has one writer per partition, and so an exact model. It is also read at snapshots that are up to 40 s old, whose commit must conflict if the partition has changed.
- **Power loss.** Each disk is an ext4 image inside another ext4 file system, and both are shut down without a flush. The outer page cache is the device's volatile cache. One level would not do: it keeps an `O_DIRECT` overwrite that was never synced.
- **Disk errors** come from a preloaded library that fails or delays `fsync`, writes and reads of chosen files.
- **Changed settings.** Runs marked * used a copy of the build that starts a checkpoint per 2 to 8 MiB of log instead of 256. Some also had smaller blocks.

The method can fail:

| Control | Result |
|---|---|
| 35 anomalies edited into a record, such as a lost commit, a stale read in each client, an early expiry and a record that returns | All reported |
| Power loss of nodes whose `fsync` does nothing | The run failed. The cluster reported "Acknowledged commits are lost", and stopped. |
| The same, but only the progress files are not synced | **Not detected** in one try. The next `fsync` of the log flushes the whole device, so only the last group is at risk. |

## Promises

| Promise | Check |
|---|---|
| An acknowledged commit survives, and is never reported as aborted | Its marker has the acknowledged position. No refused call or retried attempt has one. |
| Serializable in log order and real time | Each commit's reads, scans, conditions and bounds hold just before its position, which is above all that any client knew before the call. |
| One committed prefix, with the client's own commits | Each attempt reads one snapshot within the bounds of its read mode. Table scans equal the model at their position. |
| One entry per position | No two commits share one. `log verify` of the untrimmed log was consistent and complete after every run. |
| No append is lost silently | Every unknown outcome with an id was resolved, except on [full disks](#findings), and agrees with its marker. |
| `OVERLOADED`, `MEMORY_FULL`, `DISK_FULL` and timeouts have no effect | No marker |
| A failed condition or bound was real | It fails at one current snapshot, with the reported records. |
| An idempotency key applies at most once, and never after a refusal or its deadline | Across all four clients. A duplicate has the first position and result. "Forgotten" is never early. |
| Expiry is never early, and is final | See log time above. In the later runs, each expired record must also have its event. |
| The feed has each commit once, whole and in order | The pages of Java, server-sent events and TypeScript equal the model. |
| A named feed keeps its position and its log | A consumer pauses for up to 25 s and reopens it. Another, with a partition prefix, is first read at the end. |
| The cluster serves while another sequencer would work | The longest commit gap while links stay cut for 7 s |
| A restore is exact | The tables without expiry, and two tables of counters, are equal before and after. |

## Runs before the final code

| Subject | Faults | Runs | Calls | Commits |
|---|---|--:|--:|--:|
| * The code before these features | Kills, pauses, cut links | 2 | 59,250 | 24,440 |
| * Checkpoint files, once at tolerance 2 | Power losses of some and all nodes, also during uploads; failed and slow fsyncs; failed writes and reads; filled, damaged, old and empty disks | 3 | 166,850 | 61,182 |
| Admission and reservations: bursts of 3,000 calls on hot keys | Elastic gateways join and leave; failovers | 1 | 207,886 | 46,684 |
| Elastic gateways: none of the 5,423 Java calls with a timeout of 6 s failed | 20 starts and stops | 1 | 21,478 | 8,180 |
| `onsale` beside the recorder; its audit passed | Power losses, failovers | 1 | 16,312 | 5,890 |
| * Gateway threads, the retry on the first change | Kills, pauses, cut links, old and empty disks | 1 | 60,479 | 21,800 |
| * The early read of an expiring record, without pins | Short pauses, failovers | 1 | 33,963 | 11,171 |
| * Readers that serve while they load | Slow reads of files, resharding, trims | 1 | 74,728 | 29,308 |
| Failure detection: the longest gap was 650 ms | 16 sets of cut links of the sequencer | 1 | 121,131 | 50,869 |
| Named feeds (one run *) | Restarts of all nodes and all readers; one full disk | 4 | 212,896 | 84,552 |
| * Removal of stripes: 12 changes between 1, 2 and 3 | A kill, power loss or empty disk right after; drained disks erased | 2 | 309,775 | 123,809 |
| * Eviction, with limits of 32 to 48 MiB; once at tolerance 2 with all roles on five nodes | The disk faults above, slow reads of files, trims, resharding, a restore | 5 | 284,281 | 109,809 |
| * Eviction on disks that stayed full: 64,686 calls got `DISK_FULL` | Filled disks, power losses, kills of readers | 1 | 113,848 | 11 |
| All features together, with the standby's code merged (one run *) | Power losses, `declare-lost`, the removal of a stripe, cut links | 2 | 28,721 | 8,176 |

## Findings

1. **One replica's full disk ended every named feed.** Another program filled one of three disks for a few seconds, and no commit got `DISK_FULL`. The feeds held 34 MB of their 770 MB and were overtaken for good, without the warning at 50%.
   Their limit followed the smallest replica. Reading the code suggested it, and two of three fills showed it on `feb95f25`. The control, with checkpoints in place of the fills, kept its feeds.
   Since `c6fb7b05` the limit ignores the F smallest replicas, and three fills left 153 MB of held log intact. Removing stripes also lowers the limit, which the manual now says.
2. **A conditional commit that loses its last attempt to an expiry names no key,** and says that "a concurrent write followed the comparison". Replay's abort by time has no cause hash. It needs `MaxAttemptCount`, and the refusal itself is right. Seen once; the cause is from the code.
3. **Readers with a limit of 24 to 48 MiB sometimes answered `MEMORY_FULL`** although their records could be evicted, and the manual promises `OVERLOADED` for the first 30 s. The code refuses at once above 1.25 times the limit, and earlier in a loading reader (`memory-full-while-loading`). Which of the two it was is not traced. The refusals had no effect, and ended by themselves.
4. **While the disks stay full, a request with a deadline key stays unknown.** `resolveOutcome` failed for 8,148 ids, of which the three that were printed had such a key. Closing the key stores a refusal, which presumably needs space.
   The disks had about three times the checkpoint's size, where the manual asks for five, so the run's other report, that they stayed full, is as documented.

Three other reports were not the product's:

- **A failed `UnchangedRange` on an expiring record seemed unjustified.** The checker had not tried the position just after that of the condition, so it missed an expiry there. That may also be the unsaved report of the earlier histories. Neither record was kept, so this is not proved. It did not recur after the correction.
- **A paused reader exited on SIGHUP** just when the shell that had started the run ended. Later runs had a session of their own.
- **The audit of `onsale` seemed to fail,** because the recorder read the wrong field. It had passed.

Two fixes from [another trial](feeds-and-stripes-trial.md) were checked on `daee0546`. A feed whose creation was interrupted and repeated delivered both later commits. After a restore, the repeat left the position unchanged, which the earlier code raised.
`checkpoint --erase` left no copy beside a running consumer, but neither did the earlier code in that case, so that check proves little.

## Reproductions of earlier bugs

They ran on `dca59c4b`, so before the standby and the last fixes. **138 of the 150 scripts passed, and none showed its bug.** Two of those are judged by the last line of their output, because their runner had been stopped.

| Scripts | Result |
|---|---|
| `operator-backup-restart-shortens-lease` | Its backup started too late on the overloaded machine, so it gave no verdict. It passed on a quieter one, and counts among the 138. |
| `delete-only-commit-on-overdue-hold-after-disks-recover`, `request-without-identity` | Outdated, [as before](histories-with-log-time.md#reproductions-of-earlier-bugs). |
| `public-alerts-silent-at-default-scrape-interval` | **No verdict.** Its reader with a limit of 1 MiB refused nothing, probably because of eviction. So the alert `SealstoreWritesRefused` was not exercised. |
| `stress-feed-livelock`, `stress-large-commit-livelock`, `stress-half-open-subscribers`, `stress-noexec-tmp`, `stress-ping-aborts-transfer`, `stress-warm-up-descriptors` | **Not run,** for lack of time. None is about a loss or a wrong answer. |
| Two that need recovery from a clean stop | Retired earlier. |
| `http-stop-logs-stack-trace` | Replaced; see below. |

`http-stop-logs-stack-trace` is fixed. Its script starts a cluster for each stop, and timed out. A new one restarts only the gateway: 50 stops logged no stack trace.
Without the line of `HttpService.close` that first closes the listeners, 50 stops logged the exception twice.

## Not tested

- Peak load, 40M records, 60,000 clients, the latency objective and a lag of 5M entries. The highest load was `onsale` at 6,000 visits/s beside the recorder.
- Separate machines, TLS, access control, wrong clocks and the rolling upgrade, except as far as the reproductions cover them.
- Torn or reordered sectors. A failed `fsync` was an error code here, and never dropped pages by itself.
- The standby. No run had one.
- Recovery from `DISK_FULL` by deleting records.
- Fairness. Reservations and admission were checked for their effects and answers, not for who gets a turn.
- Named feeds through HTTP, Python and TypeScript, and the end of their retention.

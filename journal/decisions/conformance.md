# Tying the Java to the models: traces, mutants and fuzzing

The Promela models and the Java roles were written separately from one protocol document. Each passed its own checks,
and nothing showed that they described the same system, or that the Java's checks could fail. Times below come from a
shared, busy machine.

## Trace conformance

### Options

| Option | Result |
|---|---|
| Hooks in the roles that log each abstract action | Not built. The roles would report what their author believes that they do. |
| Let `pan` search for any model run that explains the messages | Not built. It needs no lookahead, but one C compilation per trace. |
| A driver without choices, each action expanded in line, run by SPIN's interpreter | Built first. 88 lines took 0.15 s, and 846 lines 45 s: parsing is far worse than linear in the expanded text. |
| The same, with each action expanded once, as a process that a step runs | Chosen. The whole test took 4.3 s on 4 cores; 1,000 random seeds, 400,000 steps, took 75 s on 2 threads. |

The difficulty is that a model's reply arrives in the step that sends it, and a real one waits for an fsync and the
network. The translator has the whole trace, so it looks ahead:

- A replica's write is a step when it sends `Acknowledge`, the latest possible moment. At the delivery of `Write`, the
  model's sequencer would have more acknowledgements than the real one, and a premature release would pass.
- A record that is durable but never acknowledged shows only in the next `Sealed`. It is stored just before the seal or
  restart that ended the node's service.
- A Paxos vote is a step at the delivery of its request, because replies can overtake each other in the acceptor's store.
- No message says which replies a controller merged. The translator proposes the first quorum, and the model's guard
  decides whether that suffices.

### What it found

All three differences were errors of the models. None broke a promise, but each meant that SPIN had been checking a
slightly different system. The quick tier and the affected full searches pass after the fixes.

1. **Rows of a generation.** The model counted every write, and the Java counts distinct hashes and slots. With
   generations of one row they agree. Every scripted trace with verdicts failed at once. `verdict_full` went from 237,938
   to 134,182 states.
2. **Order within a record.** The Java inserts a record's counter before its keys, and the model did so after them. That
   moves a generation's boundary, and turned `SNAPSHOT_TOO_OLD` into `CONFLICT` or `COMMITTED` in about 1 of 8 seeds.
3. **Repair in the running epoch.** A `Sealed` listed an entry that its node had never been sent, in 14 of 90 seeds.
   Storage nodes repair released entries of the current epoch, and the model repaired only sealed segments. This was
   behavior that no search had covered.

One false alarm, in 2 of 400 seeds, was the recorder's. It dropped heartbeats to save memory, so the `NewLayout` that
answered one looked like the refusal of the preceding `Prepare`.

The model cannot name an incarnation that replied and then restarted before the proposal, although the Java can. A
driver ends there. We expected this to be common; it occurred in none of 1,000 seeds.

### Trims and old disks

A trim has no reply, so it becomes a step when a `Sealed` first reports it. The model's old disk loses any subset of
records, but a driver has no choices. Reading the subset from the next `Sealed` would compare that reply with itself, so
the scenario takes a backup while the node is idle and the driver copies the model's disk at the same step. Both traces
were accepted at the first attempt.

### Rule 10 and checkpoint contents

Rule 10 lives in the client library, which the traces did not include, and its guards were in the model's process instead
of its actions. They moved to `transaction_read.pml`. A script now runs the real client while readers get no releases for
10 ms or more. Before each step the model releases exactly what the sequencer had released, and its readers replay only up
to the snapshot of a reply, so a reply that came too early blocks a guard.

For rule 11 the test decodes the released chunks by itself, from the documented format, and the model writes the same
checkpoint. No message says when a record was copied, so the model copies the records in the order of their versions.

The model differed from the Java in three places:

- **A barrier for a retry** and **a refusal by the filter**, both seen while writing the translator. The model took a
  barrier only at the start, and every commit reached its log. With both added, `read` went from 1,915,282 to 1,932,232
  states and still passes.
- **The order of a record's rows**, in 1 of the first 9 seeds. A record that read key 4 and wrote keys 3 and 4 had the row
  of key 4 first, and a generation ended between the two. By reasoning no verdict depends on it, since the rows have one
  position. The model was left alone; the test compares each key's last write, and each generation's size and position.

| Mutant | Rejected step |
|---|---|
| 10 no-validation, barrier-not-requested | The client returns while the model validates |
| 10 validation-without-barrier | `validate_reads`: the reader is below the watermark |
| 10 snapshot-without-own-commits | Survived, so the random seeds remain its check |
| 11 fuzzy-tables, fuzzy-counters | A generation's row count, the counter |
| 11 trim-beyond-start | The trim offset |

300 seeds of each kind were accepted. The nine of each in CI take 1.2 s together on 4 cores.

## Mutants

35 patches cover the eleven rules. The first run gave 33 of them to the simulator's 200 quick seeds. A second run, after
unrelated commits had changed what each seed does, showed how much of that was chance. A number is the first failed seed.

| Mutant | Run 1 | Run 2 | Check now |
|---|--:|--:|---|
| 1 use-every-grant, grant-offset-twice | 1, 1 | 1, 1 | seeds |
| 2 release-with-one-ack, release-after-marker, release-with-gap | 5, 4, 21 | 16, 2, 18 | seeds |
| 2 acknowledge-before-fsync | 108 | survived | conformance: power loss during fsync |
| 3 sequencer-resumes | 1 | 1 | seeds |
| 3 restarted-replica-serves | not run | not run | conformance |
| 3 vote-without-query | not run | not run | conformance, once a scenario withheld `LayoutQuery`; it survived before |
| 4 plain-majority, no-refusal | 6, 58 | 61, 58 | `RecoveryQuorumTest`, `ReconfigurationTest`: both survived the seeds in a third run |
| 5 ignore-markers, acknowledge-after-seal, seal-one-stripe | 1, 4, 5 | 1, 2, 37 | seeds |
| 5 no-copy | survived | not run | conformance |
| 5 ignore-accepted-layout | 157 | 136 | conformance |
| 6 ignore-sealed-no-ops | 1 | 1 | seeds |
| 6 entry-without-epoch | 47 | 162 | `DiscardedEntryScenarioTest` |
| 7 no-confirmation, one-confirmation, join-running-barrier | all survived | not run | `BarrierScenarioTest` |
| 8 eviction-not-recorded, ignore-phantoms, counter-add-is-not-a-write, no-bound-check | 4, 1, 1, 1 | 4, 1, 1, 1 | seeds |
| 9 abort-has-no-row, eviction-not-recorded, filter-refuses-resubmission, gateway-copy-not-marked | 2, 1, 5, 5 | 3, 1, 5, 5 | seeds |
| 10 no-validation, validation-without-barrier, snapshot-without-own-commits | 1, 4, 4 | 1, 4, 4 | seeds |
| 11 replay-from-manifest, trim-beyond-start | 1, 1 | 1, 1 | seeds |
| 11 serve-below-manifest | 115 | survived | `CheckpointTest` |

The surprise was rule 7: 200 seeds passed with a read barrier that asks no replica at all. A stale read needs a
sequencer, a gateway and a reader on one side of a partition while another client commits on the other, and we assume
that random partitions rarely arrange that. The random runs are no evidence for rule 7; the scenarios are. Mutants that
needed more than 50 seeds moved to a deterministic test.

Random seeds later caught all three rule 7 mutants, by seeds 11, 32 and 11. Three changes were made together. The oracle
checks each reply of a gateway against what was released before the request, so no second client has to commit. A
separate process sends the reads, because clients leave a stalled gateway after 750 ms. And the sequencer's side of a
split now has f replicas and a reader of every shard, while a new fault delays watermarks, and releases even more.

Conformance catches a broken rule at the step that breaks it. The oracles need the further fault that makes it harmful,
such as the loss of the one disk that holds an entry that was not copied.

Four mutants fail less directly than their names suggest: `use-every-grant` exhausts the heap, `ignore-markers` and
`ignore-sealed-no-ops` stall the cluster, and `trim-beyond-start` breaks the change feed first.

A full run took 6 min 53 s with two jobs, so CI only checks that the patches apply.

## Fuzzing

Seeds come from a simulated run, so they follow format changes and no corpus is stored. A seeded mutator runs in CI, and
the same targets run under Jazzer.

| Target | Jazzer inputs, 40-45 s | Findings, all by the seeded mutator |
|---|--:|---|
| `MESSAGE` | 6,528,910 | None |
| `BATCH` | 346,278 | None |
| `FILTER_INPUT` | 743,501 | None |
| `CHECKPOINT` | 95,801 | 17 failure sites in the first 3,000 inputs |
| `DATA_DIRECTORY` | 78,341 | None |

The checkpoint loader trusted its input, which is protected by checksums. Most failures were bare index and argument
exceptions, and now name the entry. The sort-key table was worse: it copied sizes and links verbatim, so a bad chunk
could load and then fail the next checkpoint, and one input allocated 3.4 GB. It now rebuilds its chains row by row.

300,000 well-formed requests with boundary values, over 100 seeds, ended no incarnation and were all answered. The first
version passed while committing only a handful of records per seed, because its samples carried another cluster's
snapshots; the test now renews them and asserts that requests get past the gateway. The verdict oracle had to learn that
a position in the future justifies `UNKNOWN` and `SNAPSHOT_TOO_OLD`.

Two problems were the tools'. Jazzer 0.30.0's sanitizer for `sun.misc.Unsafe` throws on Netty's queues, so the fuzzer's JVM
leaves Netty at its default of not using `Unsafe`. And the first rejected input seemed to allocate 793 MB, which we
attribute to class instrumentation, because it does not recur; an input over the limit is now measured a second time.

## Limits in version 0.5.0

A driver ends where its trace leaves the model: beyond 31
offsets, 8 epochs, 8 incarnations or 254 records (30 for reads and checkpoints), when a node changes its stripe, or when a layout
relies on a reply from before a restart. Checksum failures, old disks of layout servers, bootstrap, the log reader, a barrier's
completion, scans, refused reads, the table of sort keys, and the restore are not translated.

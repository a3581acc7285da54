# Layers of the client, flush order, backoff, pauses and timing constants

## Problem

A review of 8954518 found that the safety core was small and clear, while the code around it had grown by one rule per
failed test:

- 28 classes of `client.internal` formed one cycle, and 13 mutable fields were open to the whole package.
- 11 flush handlers ran in the reverse order of construction, which two comments guarded.
- Many classes doubled their own delay, and several ignored their own process's pause, each in its own way.
- About 133 named durations had no visible relation to each other.

## Method

A refactoring of deterministic code can be compared with its original. For the layers, `Backoff` and `PauseAwareClock`,
the traces of seeds 1 to 12 (`scripts/simulate --trace`, about 1,000,000 lines) are identical before and after. The flush
order and the timing constants change the traces, so they were judged by the scenario tests and by random seeds. The
gateway's health moved to the clock together with the constants.

## Layers of the client

`transaction` uses `request`, which uses `connection`, and `ClientCore` wires them. Each upward call became a small
interface: `GatewayConnection.Listener`, `TransactionContext` and `Validation.Listener`. A connection and a request have
an enum of states, and every mutable field is private.

Two cycles remain, each an owner with the objects that it queues: `Throttle`, `Request` and `Requester`; and `Attempt`
with its four kinds of read. A type parameter or a factory interface would remove them and make both harder to read.
`ArchitectureTest` names them and forbids any other. Its three rules on layers, cycles and fields fail on the code before the split.

**A wrong guess.** The first version composed a client of three objects: the API, the session and the retry budget. They
are allocated together, so the two extra loads were expected to be free. They were not. The test ran 60,000 clients in
random order on one thread, against a stub that answers at once, with one read and one write per transaction. Each
figure is the thread's CPU time in the best of 25 rounds of 200,000 transactions. The old and the new code ran at the same
time, in 7 processes each, on a busy machine.

| Objects per client | Before the split: median (range) | After it |
|---|---|---|
| Three | 1,700 ns (1,602 to 1,880) | 1,907 ns (1,773 to 2,230) |
| One: `SessionClient` extends `Session` extends `Requester` | 1,637 ns (1,381 to 1,893) | 1,690 ns (1,457 to 1,882) |

So the layers of one client are subclasses. A transaction allocated about 1,700 bytes both before and after the split.

`client.inspect` stays in the client's module, because the status page uses it and `sealstore-http` cannot depend on the tools.

## Flush order

A handler names a `FlushStage`, and the enum lists the stages with producers before consumers. `Environment` keeps one
sorted array, so a flush costs what it did. Numeric priorities would have spread the order over eleven files again, and
one central method that calls every component would have needed references to all of them.

The order within a gateway and within a storage node is unchanged. A reader's checkpoint appends used to be flushed
before its replay, and now follow it.

## Backoff

`Backoff` is an immutable range, and its user holds the failure count or the last delay. A stateful one would have been
an allocation per request. It serves the client's retries, resends, pings, handshakes and migrations, `AdaptiveTimeout`,
`LogAppender`, `StagingGateway`, `OutboundPeer`, `NodeServer`, `ProgressMonitor`, `ControllerTurn` and `MemberHistory`.
`LatencyWeight` and `LastCommit` double counts of samples and of skipped matches, which are not delays.

## Pauses

`PauseAwareClock` advances by a bounded step per run of its owner's timer. It replaces the layout server's clock, the
steady time of `ClusterClock`, and the tick counters of the client, `GatewayHealth`, `ReaderCalls` and `RequestQueue`. With
a step equal to the period it is exactly a tick counter, in nanoseconds.

One instance per `Environment` was rejected without a measurement. It needs a timer that always runs, but an idle client
has none, and the tolerated step differs: 5 ms for a reader's queue, 312 ms for the cluster's time. `RemoteReader` still
counts unanswered polls, because readers are polled in turns and the count is not a time.

## Timing constants

This counts the named durations of the server and the client. It includes limits of the API and of formats, and omits the
components of settings records:

```sh
git grep -E 'static final (\w+ \w*_(NANOS|MICROS|MILLIS|SECONDS|TICKS)|(Duration|Backoff) \w+) *=' COMMIT -- \
  sealstore-{protocol,transport,client,log,transaction,http,server}/src/main | wc -l
```

| | Named | Of those, with a value that refers to no other duration |
|---|---|---|
| 8954518 | 137 | 135 |
| After the features of 0.2.0 (63080103) | 146 | 142 |
| With `Backoff` and `PauseAwareClock`; a `Backoff` counts once | 142 | 137 |
| With `Timing` (83c3f704) | 86 | 67 |

The aim was half. The independent values reach it, and the names do not.

Most constants were private copies of a few meanings: how often to check a timeout, to repeat a request, to reread a file.
`Timing` has 17 of these, and the classes use them directly. That also shows relations that only comments held. For
example, a reader's two queues together wait as long as the gateway waits for the reader.

These values changed, so that they agree:

| Duration | Before | After |
|---|---|---|
| Retry of a layout write on a full disk; announcement of a clean start | 200 ms | 100 ms |
| Renewal of a push subscription | 250 ms | 100 ms |
| Idle interval of the scrubber | 125 ms | 100 ms |
| Validity of a report of disk pressure | 350 ms | 400 ms |
| Tick of the repairer, and poll of a graceful stop | 25 ms | 20 ms |
| Delay before a repair fetches an entry | 50 ms | 60 ms |
| Check of the feed's timeouts | 100 ms | 50 ms |
| Longest timeout of a fetch | 2 s | 1.6 s |
| Fetch for `log read` | 5 s | 3 s |

The 406 tests of the simulator passed unchanged. Seeds 1,001 to 2,000 passed both before and after. The same seed draws other
faults once the timing differs, so these totals show only that nothing collapsed:

| | Before | After |
|---|---|---|
| Simulated seconds | 7,863 | 8,177 |
| Commits | 274,685 | 300,874 |
| Requests that timed out | 122,329 | 116,801 |
| Unknown outcomes | 32,905 | 30,651 |
| Epoch changes | 6,673 | 7,022 |
| Gateways that sent their clients away | 787 | 862 |
| Repaired entries | 204,424 | 223,159 |

Of the 67 independent values, 11 are limits, formats or facts of Linux, and 13 are in `Timing`. Many others were set by a
measurement in another entry, such as the overload controllers' ([overload.md](overload.md)) and those of batching
([socket-io.md](socket-io.md)). Writing them as multiples of an unrelated period would lower the count and couple
things that do not depend on each other. Fewer of them need fewer mechanisms.

## Timeouts

Shared periods and timeouts are in `Timing`, and those of one mechanism in `DetectionTiming`, `LoadTiming` and `AppendTiming`. A delay that doubles uses `Backoff`, and a timeout that must ignore a pause of
its own process uses `PauseAwareClock`.

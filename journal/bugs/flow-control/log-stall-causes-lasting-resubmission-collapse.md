# Resubmissions kept the log down

Reports: log-stall-causes-lasting-resubmission-collapse, stress-large-commit-livelock and core-large-commit-overload-unknown, by independent testers
(models) of the log, of stress and of the core, and large-commit-uploads-twice from the project's own records ([large commits](../../decisions/large-commits.md)).

## How it showed

After one disk stall of 10 s at 60% load, 2% of the commits succeeded for minutes. On links of 100 Mbit/s, two gateways resent one commit with 8 MB of
keys forever, although its client had exited. On slow disks, half of the large commits in the log were duplicates, and most calls ended as unknown.

## Cause

Nothing limited resubmission. A gateway resent everything after each loss, and replicas still wrote the entries that became no-ops, so each round of
resends caused the next loss. Every copy that a client resent was appended on its own. A commit was resent even after its client had left. The timeout
of a staged entry assumed 20 MB/s for good, and ignored the filter's input.

## Fix

- After a loss, `AppendWindow` allows 256 KiB or one entry in flight, and grows while appends take under 0.5 s.
- A resent commit is answered by the append of its earlier copy. Only a bare verdict from the log is passed on: a mismatch or a value comes from a barrier
  that preceded the copy, so the client is told to send it again. A copy can also cross the reply, which made
  `SplitCommitScenarioTest` fail for 3 of 24 seeds, so a connection keeps the positions of its last 32 large commits.
- A `CommitRequest` carries its remaining time. A commit whose time has passed or whose connection has closed leaves the queue and the uploader as `UNKNOWN`.
- `TransferTimeout` counts the filter's input, and doubles its allowance per byte at each timeout.

Delaying `Confirm` under a backlog, as the first report proposed, was not tried, because read barriers use the same message.

## Cost

After any loss a gateway needs about six round trips to regain its full window. The fixed 0.5 s [stopped all commits on slow disks](../time/slow-disks-collapse-goodput-and-expiry.md).
Each commit takes an entry in a map of its connection, and two or three bytes on the wire.

## Tests

`LogClientTest`: `sendsOneLargeEntryAfterLossAndMoreWithEachCompletion` and `extendsTimeoutUntilLargeEntryPassesSlowLink`. `GatewayTest`:
`answersResentCommitFromAppendOfItsFirstCopy`, `dropsLostCommitOfClosedConnection` and `reportsLostCommitAsUnknownAfterItsDeadline`.

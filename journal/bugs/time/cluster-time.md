# Old, minority and missing clock readings

Reports: replay-suspended-gateway-early-expiry, replay-single-clock-reading-early-expiry, core-stale-clock-reading-early-expiry,
operations-clock-majority and core-commit-without-time, each by an independent tester (a model) of replay, the core or operations.
A design review (a model) added that a gateway's first commits after a plain pause carry an old log time.

## How it showed

A hold or an idempotency key expired early, so a payment committed twice: after a gateway's machine was suspended, when a gateway
started while only one slow clock answered, and when a stopped layout server's wrong reading and one more wrong clock made a majority.
With a member and a spare down nothing expired, commits had the log time 0, and `restore --time` included later commits.

## Cause

`ClusterClock` always returned a number. It kept each source's last reading forever, continued it with the local monotonic clock, counted
spares as sources, and fell back to a minority or to 0. `ClusterAdmin.fetchTimeMillis` counted spares too.

## Fix

- Clocks are read in rounds, from the layout's members, and readings of different rounds are never combined.
- A time to live counts from a round that started after its commit arrived (`TimeToLiveQueue`), so no local clock can shorten it.
  The sweeper uses a round's time without continuing it.
- A gateway appends nothing without a log time, which it loses at a pause or a jump of over 1 s.
- `restore --time` fails if a stored batch without a time may lie on either side of the time (`TimeSearch`).

Refusing everything without a majority of the layout servers would have been simpler. It would have made every keyed commit depend on them,
and `ExpiryScenarioTest` requires expiry while all are down. So an undecided round goes to all nodes, and the last decided bounds stay in use
while most nodes confirm them. Early expiry then needs a suspension, no majority of layout servers, and most other clocks slow by that same duration.

The first version let every commit wait 1 s before its refusal. The client's deadline then usually fell into a wait, and the outcome was unknown.
After one timeout, the gateway now refuses at once and reports itself as stalled, so that its clients use another.

An independent tester (a model) then found core-stand-in-clocks-outvote-layout-server: at tolerance 0, a reader and a gateway on one host outvoted the only layout server.
Nodes that stand in now come from distinct failure domains. That left two wrong clocks in two other domains. Following the layout server alone would make its clock
a single point of failure, so the bounds must now hold if it is right, and also if most sources are. Such a round is undecided, and the last decided one tells which side has jumped.
The first version corrected only the bounds, and `ExpiryOracle` found a log time from the two wrong clocks.

## Cost

A commit with a time to live or an idempotency key waits for one round trip to the layout servers, shared with other commits.
A gateway that starts without a majority of them refuses such commits. With one layout server down and another's clock wrong, and no confirmed
earlier round, expiry can be late by that error. So it can at tolerance 0, in a process that starts while the layout server's clock is wrong. See also [one slow clock](core-one-slow-clock-sets-cluster-time.md). If both clocks of a machine stop, commits without a time to live have an old log time for up to 100 ms after it resumes.

## Tests

`ClusterTimeScenarioTest` and `TimeSearchTest`. Random runs now suspend processes and move the wrong clock between hosts, and `ExpiryOracle` no longer
allows 60 s of early expiry. The expiry model has the mutants `GATEWAY_USES_EARLIER_ROUND` and `READER_KEEPS_STALE_READING`.

status-omits-gateway-without-time is from the project's own records: a gateway without the cluster's time was ready, and `status` was healthy, until it had refused a commit.
After 2 s of failed rounds its heartbeats now say so, `status` names it and `/ready` fails. It does not count as stalled, because that could end the epoch, which gives no gateway the time.
The test is `HealthScenarioTest.reportsIdleGatewayThatLacksClusterTime`.

backup-layout-spare-stops-backups, by an independent tester (a model) of backups, had the same cause: `backup` needed a majority of all layout nodes, spares included.

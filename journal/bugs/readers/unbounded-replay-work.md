# Resubmissions cost replay more than other records

unbounded-replay-work, from the project's own records ([request-isolation.md](../../decisions/request-isolation.md)). **It is open.**

**How it shows.** Not observed; it follows from the code. The filter sends a record whose range check takes over 1,024 steps back for a
[refresh](../../decisions/old-snapshots.md), but passes every resubmission. Each then costs every reader up to 65,536 steps, and a batch can hold 500. That needs
many scans of busy partitions in flight when a sequencer or a connection fails. Readers are delayed, and no verdict is wrong.

**Options, all on paper.**

| Option | Why not |
|---|---|
| A rate limit in the filter | Most resubmissions follow a failover, and a new filter knows no earlier writes, so it cannot tell the expensive ones |
| A rate limit in the gateway | It cannot tell them either, and would delay the recovery of every transaction that has scanned |
| A budget of steps per batch in replay | Aborts cheap records for their neighbours, and changes verdicts |
| Refresh every resubmission that has ranges | The most promising. But a conflict that the refresh finds is no final answer, so the gateway must append a cancellation; and the commit model assumes that a resubmission keeps its snapshot |

Each option is speed work on the commit path, and the last one weakens rule 9, by which only the log answers a resubmission. B11 concerns aborts and retries on hot records,
which the filter does bound. So this stays a limit.

**Test.** `ConflictFilterTest.limitsResubmissionsWithExpensiveRangeChecks` is expected to fail.

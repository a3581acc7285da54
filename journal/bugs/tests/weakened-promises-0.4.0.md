# weakened-promises-0.4.0

**Found by** an independent reviewer (a model), who compared the manual of 2b3a38ff with that of fc0512e1 and with the requirements.

## Promises that had become weaker

| Promise | Result |
|---|---|
| Denials are counted | **Kept again:** HTTP counts them too (`AccessTest.showsMonitorOnlyStatusAndMetrics`). |
| Keys have mode 600; `local start` completes an interrupted start; the test server ends with the JVM; Javadoc ships | The code had kept these, and the manual states them again. |
| Joint rollback, memory errors and reused positions are known issues | The README lists those that are open. |
| Scan plus feed is exact; a repeat is final; snapshots under eviction; starvation | Each has its own file, and a row in the README or the limits of the design while it is open. |
| No verdict depends on a clock | Verdicts depend only on the log's own time. After all clocks were ahead, lowering that time by itself would let a forgotten request apply, so it needs an operator. |
| `runReadOnly` appends nothing | No fix is possible. A read that hid an expired hold without a tick would let a delayed purchase commit on it. |
| An HTTP refusal leaves the key unused | No fix is possible. Another copy of the request could otherwise apply after `not_applied`. |
| Python has no limit on a snapshot's age | No fix is possible. Its reads had mixed snapshots, and one snapshot has the limit of all clients. |
| `restore --time` is exact | No fix is possible. A commit's time comes from clocks that agree only within 100 ms. |
| Old directories open | They do, through `upgrade adopt`. An online adoption [accepted a former cluster's disk](../../decisions/offline-adoption.md). |
| Refusals start only at full disks | Not restored. Without the slowdown, a late checkpoint ends in refusals of all priorities. |
| Overload is detected after 50 ms | Not restored. That limit [refused commits on slow disks](../../decisions/one-latency-target.md). |
| No request is logged | Not restored. The log of slow requests has neither keys nor values. |
| The figures of throughput, latency and planned changes | They are measurements, and the manual has the current ones. The goals that they miss are stated as missed. |
| Never lose a booking or sell twice | A forced failover can do both; see its rows in the README. |
| Readers never stall; reads include own commits; exhaustive models | Not restored. The limits of the design give the reasons. |

## Contradictions

| Subject | Result |
|---|---|
| A deadline key after a forced failover; restored positions; expiry under a pin and on full disks; the key of a conflict | The stronger statement is the promise. The README lists each exception that is still open as a bug. |
| "However often it is resent", and a copy that commits again | The first is about one transaction id, and the second about a new request after the key's lifetime. |
| TLS on every connection; `read-only` for all other paths; commits need `read-write`; only expiry depends on clocks; only a backup delays a trim; a shard has F+1 readers | Errors of the text, which now names `probe_address`, `monitor`, acknowledgements, retention, named feeds and a single reader. |
| Records never expire early, and `reset-time` | The operator chooses which records it ends, and 0 ends none. |
| Outcomes on full disks | [The code was fixed](../disk-space/outcomes-unresolved-on-full-disks.md). |
| A deletion page of 2,048 or 1,000 records | Both: without a key, and with one. |
| Retry a 429 | The caller should, and the libraries do not. |
| A restart undoes a drain | Both pages now say so. |

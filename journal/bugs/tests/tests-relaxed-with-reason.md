# Three relaxed tests had no independent review

**Report.** tests-relaxed-with-reason, from the project's own records. A reviewer (a model) who wrote none of the changes read them.

| Test | Change | Result |
|---|---|---|
| `IsolationTest` (9f370d7a) | The preparation repeats increments that were refused as `OVERLOADED`. | Sound. Only commits count, so the number of versions is the same. Every other failure still ends the test, and the measured part is unchanged. The loop has no bound of its own if every call is refused. |
| `StagingScenarioTest` (810fa107) | The test makes six commits itself. | As strict. The 150 ms, the offset count and the hole count are unchanged, and each commit must now also be acknowledged within that time. |
| `ReconfigurationScenarioTest` (f08c6113) | The offset must be a hole or decided in a later epoch, instead of holding another entry. | Sound. The old assertion was wrong, because epoch 2 may give the offset to a resubmitted copy. A decision of the held write in epoch 1 still fails. |

The same review covered four later replacements.

| Test | Result |
|---|---|
| `NodeStartupTest.continuesInterruptedStart` | As strict. A change of the shard count is allowed now, and the refusal of another tolerance must name both values. |
| `RecordCommandsTest.survivesMalformedAndOversizedFramesOnEveryNode` | It was weaker: its malformed message had a wrong checksum and no longer reached the decoder. It now sends that message with both a wrong and a right checksum. |
| `Workload`, a repeat that fails with an earlier transaction id | It accepted the id of any operation. `HistoryOracle.reportUndecidedRepeat` now requires the same client and idempotency key. |
| `HistoryOracle.reportDuplicate` | Weaker, as the client's new rule needs: after an unknown outcome, the same client may get a duplicate although the key is gone. The position, request and stored result are still checked, and so is every second commit. The exception is wider than the rule, because it also covers a deleted key and has no time limit. |

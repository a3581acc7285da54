# split-range-fails-on-second-overdue-hold

**Found by** a developer (a model) who wrote `overdue_model.pml`, and confirmed in the simulator. The fix of [range-condition-ignores-overdue-hold](range-condition-ignores-overdue-hold.md) had left it.

**How it showed.** A purchase with `ofEmptyRange` and a condition on another shard got `CONDITION_FAILED`, although the range had only two holds, both overdue before the call.

**Cause.** The comparison ended at the first hold, so the reader waited only for that delete. The gateway's one repeat then met the second hold, at a snapshot before its delete.

**Fix.** The comparison continues past expiring records that have changed since its snapshot, and so waits for the next one too. It still reports only the first.

| Rejected option | Objection |
|---|---|
| Repeat while the mismatch is overdue | It would never end if the reader does not wait, as on full disks. |
| Also spend the repeat only on records that were overdue at the call's start | The first invariant demanded that, and was too strict: a hold that was not overdue then justifies the failure. |

**Cost.** One step for each such record. A comparison at the reader's newest state meets none.

**Test.** `SplitRangeExpiryScenarioTest`.

# weakened-tests-0.4.0

**Found by** an independent reviewer (a model), in the diffs of the tests between fc0512e1 and 2b3a38ff. The tests of [clocks](clock-tests-skew-no-storage-clock.md), [failovers](oracles-stop-at-forced-failover.md), [repeats](repeat-oracle-joins-two-requests.md) and [expected failures](expected-failures-hide-violations.md) have their own files.

| Test | Result |
|---|---|
| `StagingScenarioTest` | The limit is 10 holes again. |
| `CheckpointTest` | The counts of starts, abandons and takeovers are exact again. The bound on pending chunks ended with the chunks. |
| `GatewayWithoutTimeScenarioTest` | A new case withholds the clock readings through the read. |
| `JointSuspensionScenarioTest` | It also reads while the replies are late. |
| `FormerDiskUpgradeScenarioTest` | The former spare may send only heartbeats. |
| `DiskScenarioTest` | Its wait is bounded, and a new case has purges due. |
| `RegressionScenarioTest` | A new case has the checkpoint. All shards now share the tables, so that reader must send no trim at all. |
| `CheckpointFilesTest` | The removal of a stripe runs with default and with equal capacities. |
| `RandomRunTest` | Restored with [a fault of its own](coverage-depends-on-schedule.md). |
| `FullDiskTest` | Its repeats have a deadline, and a new case exhausts the inodes of a real file system. Quotas are still only simulated. |
| `ConformanceTest` | Its model has no time. Instead, `CheckpointTimeOracle` decodes every checkpoint of `RandomRunTest`, and compares its log time and pins with `TimeModel`. 63 of the 300 seeds have a pin in a checkpoint. |
| `RecoveryTest` | Not reverted. It reads 10 KB above the former limit, because the progress files are read in whole blocks. |
| `AppendWindowTest` | Not reverted. It follows the documented [latency target](../../decisions/one-latency-target.md), and `slow-syncs-pass-for-saturation` is open. |
| `power-loss-check` | Not reverted. The 60 s limit only the start of the nodes; the refusal has the same deadline as before. |
| Python's validation cases | A transaction now reads one snapshot, so a function without writes no longer runs again after a later write. `test_validation.py` has the cases without a successor: an outdated last read, also of 20,000; a record that moves around 21,000 reads; an invalid write; and a function without reads. The trust in an absent key after a restore moved to the gateway, and is in `RepeatTest`. |
| `RebuiltClusterTest` | Its rewrite in d6669e2b had lost the client that knows only addresses. Both cases are back, with and without a log. |
| `GatewayProbeTest` and five cases of `FailoverTest`; `JoinedIdOracle`, the upgrade scenarios, six models and 24 mutants | They ended with their mechanisms, and are [compared with their successors](removed-tests-0.4.0.md). |

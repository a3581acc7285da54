# replaced-tests-0.5.0

An independent tester (a model), who wrote none of these changes, compared each with its predecessor. The verdicts on Java tests come from reading them.

| Change | Verdict |
|---|---|
| The history checker's allowance (bb20de89) | With `disk=`, it excused every overdue read with `atPosition`, even if no disk was full. 7154d4f2 has deleted that term. The allowance for pins is exact. |
| Five rounds of `reportsDamageBeforeItIsRead` (85dd5e13) | The body is stricter, but the expected failure also accepted the timeout of a repair. 7154d4f2 has narrowed it. |
| `FileOracle.hasNewWriter` (a0bffa1a) | It was wider than its argument, which covers only empty layers. 7154d4f2 has narrowed it. The check of the upload offset is intact. |
| `SimulatedNode.mayHideLogId` (09ebeb77) | **Wider** than the limit, which names only new disks. Strict: require that the directory was never in an epoch. |
| `RandomRun.scheduleBootstrapRemedy` (09ebeb77) | **Wider** than the limit, because it includes log files. Strict: only a state or progress file. |
| `KeyChecker`'s "forgotten" beside a deletion (08886e17) | Weaker than before, and as strict as the manual: the known issue `stopped-call-is-forgotten`. Only a deletion that covers the key, overlaps the call and was not refused counts. |
| `NamedFeedOwner.isOvertakenByGap` (09ebeb77) | Exact. |
| `keepsSlowIdleSpareReady` (eb5d80f8) | It lacked the layout role and members of a stripe. 8dd18821 has added both. |
| `HttpFaultTest`'s pause case (277b2949) | As strict. It passes only with a resolved 504, and checks each 503. |
| `hasDigestsForBackupUnderColdWrites` | It no longer demands the record digest, which is now a known issue. |
| The other changed assertions from 88d30aab to f0b30eea | As strict or stricter, or removed with their mechanism. Three now expect the refusal of an overdue read. |

Each changed reproduction still shows its bug on a build that has it:

| Reproduction | Build | Result |
|---|---|---|
| `operator-restarted-gateway-ignores-quota-and-drop`, with 10 puts instead of 200 | 50f6c51c | 22 of 40 puts admitted |
| `access-revoke-omits-silent-elastic-gateway` | 2b3a38ff | 8 of 8 commits applied |
| `public-export-lost-omits-revocation` | 2b3a38ff | The revocation is not reported |
| `delete-only-commit-on-overdue-hold-after-disks-recover` | 32d1a2a6 | 59 of 80 purchases committed |
| `backup-retention-deletes-generation-in-use` | f958416a | Both commands fail |
| `standby-second-replacement-allows-two-primaries` | 9ae27960 | The seat sells twice |

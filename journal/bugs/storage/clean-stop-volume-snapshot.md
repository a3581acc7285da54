# clean-stop-volume-snapshot

**Found by** the project's own records: [lost-members.md](../../decisions/lost-members.md) accepted it as an assumption.

**How it showed.** A, B and C stop cleanly, and A's volume is snapshotted. A and B start, decide an epoch without C, and commit. A
returns to the snapshot, and starts with C while B is unreachable. They decide the same epoch again, and the commits in between are
gone. That is one rolled-back disk, which the tolerance covers. In the simulator, with a copy that keeps the change stamps, it
ended in "violation of one layout per epoch".

**Cause.** A member that had stopped cleanly counted in a recovery quorum like one that had never restarted.

**Fix.** The unaided recovery is removed: `StopRecorder`, `CleanStart` and the `stop` file. No narrower fix exists. If B is destroyed
after the clean stop, A and C have the same disks and receive the same messages as above, so whatever recovers in that execution
loses commits in the other. A leftover `stop` file is never read.

**Cost.** A member that is missing after any stop of F+1 members of its group needs `declare-lost`, as in version 0.1.0 it needed an
empty replacement.

**Tests.** `LostHostScenarioTest.losesNoCommitIfOneDiskReturnsToVolumeSnapshotOfCleanStop`. The search `layout-full-volume-snapshot`,
which had to fail as `layout-limit-volume-snapshot`, passes; `layout-mutant-4-clean-stop` and `log-mutant-4-clean-stop` show the old rule.

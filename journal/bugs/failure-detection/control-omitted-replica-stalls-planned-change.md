# control-omitted-replica-stalls-planned-change

**Found by** an independent tester (a model) of the core. The fix of [log-slow-replicas-evict-each-other](log-slow-replicas-evict-each-other.md) caused it, and no release has it.

**How it showed.** A replica's disk hung, recovered, and later hung again. SIGTERM of the sequencer then stopped commits for 11 s.

**Cause.** A member that had once been left out while it was up was awaited for 10 s more in every later planned change, after the other replicas had been sealed.

**Fix.** That wait exists to end a series of epoch changes that each leave out another slow member. So it now ends with the first change that leaves out nobody, and a member that was replaced does not count.
The report proposed to derive the wait from the member's last seal. Only one controller knows that time, and a join during the end of a hang makes it long.

**Cost.** A replica that always needs over 0.9 s more than the quorum to seal is left out by each new planned change, and then rejoins.

**Test.** `MembershipScenarioTest.handsOverPromptlyDuringSecondHangOfDisk`.

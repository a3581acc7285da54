# core-one-slow-clock-sets-cluster-time

**Found by** an independent tester (a model) of the core.

**How it showed.** Of three machines, one was down and one had a slow clock. Holds stopped expiring. After a pause of 1.5 s, commits got the slow time, so `restore --time` included later ones.
Version 0.2.0 did not have it.

**Cause.** Two readings that disagree bound the time only from the lower to the higher. The earlier decided round merely widened that, and a lost log time started at the lower end.

**Fix.** A process remembers each clock's error (`ClockErrors`), and subtracts it where the clock confirms the last decided round. The result still never passes that round's continuation.
A gateway that cannot tell which clock is right writes no log time, so `restore --time` refuses instead of guessing.

The report proposed to trust the continuation if any one reading agrees. That reading can be the process's own, and a suspension stops both clocks of a machine, so holds would expire early.
For the same reason, only a clock's own round can show that it is ahead.

**Limit.** Without an earlier round, and after a forward jump, no protocol can tell which of two clocks is right. Expiry is then late, never early.

**Tests.** `ClusterTimeScenarioTest.keepsTimeOnThreeHostsWithOneDownAndOneWrongClock` and `writesNoLogTimeAfterRestartBetweenTwoClocksThatDisagree`. The expiry model has only decided rounds.

# joint-rollback, declare-lost-with-rollback

**Found by** the project's own records: [log-model.md](../../decisions/log-model.md) and [lost-members.md](../../decisions/lost-members.md). Both exceed the tolerance.

**How it showed.** More than F disks of a stripe were old copies, or one was and the only current one was declared lost. The seal ended the epoch
before acknowledged commits. A running reader then failed once on the shorter log, restarted, and forgot.

**Cause.** The seal believed only the disks, although other processes knew better.

**Fix, where evidence exists.**

- Each layout server remembers the highest watermark in the heartbeats of sequencers and readers. The seal refuses if no disk holds an offset below it.
- A storage node that returns compares the released offset on its disk with the end that the layout gives that epoch. If the log is shorter, it exits and
  says so, before a trim can delete the last copies (`HistoryCheck`).

A surviving sequencer turned out to be enough already, if the old replicas reach it before the seal: they report its watermark.

**Why nothing more is possible.** If every process has stopped and every disk that answers is a copy from one moment, the cluster is in exactly the state
of one that lost power at that moment. That one must serve, and no message tells the two apart. Only state outside the cluster could, and a client's
position arrives after the recovery has decided.

The same holds with a declaration. A and B acknowledge a commit that C has not received, A is rolled back, and B is declared lost. A and C are then
exactly as if the commit had never been sent and B had been destroyed, which `declare-lost` must recover.

The returning node's check is a lower bound too. It misses a loss within the last 0.2 s before the node stopped, and
one in which the layout servers were also old and gave an epoch number to a second history.

**Cost.** To return to volume snapshots on purpose, all nodes must stop first.

**Tests.** `RollbackScenarioTest` and `HistoryCheckTest`. `refusesJointRollbackAfterStopOfAllNodes` is expected to fail.

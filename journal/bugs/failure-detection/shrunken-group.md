# shrunken-group

**Fixed for stripes, and open for the layout servers. Found in** the project's own records ([reconfiguration](../../decisions/reconfiguration.md#shrinking-groups)).

**Symptom.** Without a spare, a member that is silent for 1 s is dropped. If another member died before it had rejoined, commits stopped, although F+1 nodes ran.

**Cause.** The epoch change that would add the dropped node needed F+1 members of the shrunken group.

**Fix for stripes.** A seal must only meet the F+1 replicas of every write and barrier. Of n members, n-F that have not restarted do that: one of two.
The controller uses this quorum only if the running nodes can complete the stripe, because a seal is irreversible.

**Why the layout servers have no such fix.** Their quorums must meet each other. Of two members B and C, either alone would have to decide, and in a partition both would.
Keeping the silent member A instead makes A and B a quorum. Then C and a restarted B are none ([dead-host-plus-restart](dead-host-plus-restart.md)), so for as long as A is dead,
every restart and power loss would need `declare-lost`. That interval is much longer than the second in which A rejoins. Both cases are two failures at F = 1,
and a spare layout node avoids both. `status` prints the `declare-lost` that ends the wait.

**Why no rule survives both.** To survive B's death, the running A and C must be a quorum, and so must A and B. To survive B's restart while A is dead, a restarted B and C must be one.
The last two share only B. Let A and B decide a layout while C is cut off, and let B restart with an older copy of its disk while A's messages are delayed. B and C then decide another layout for the same epoch, after
one disk fault, which the promises allow. So while no restarted disk is trusted, one of the two cases needs `declare-lost`. The cluster promises to serve with at most F failed members of a group, and a member counts until it has rejoined. This stays a stated limit.

**Tests.** In `SuccessiveFaultsScenarioTest`, `commitsIfReplicaDiesWhenDroppedOneResumes` and `losesNothingIfOneReplicaSealsShrunkenStripe`; the searches `log-shrunken-*`, and the mutants
`log-mutant-4-shrunken-majority` (the old rule) and `log-mutant-4-any-member`. `commitsIfLayoutServerDiesWhenDroppedOneResumes` is expected to fail.

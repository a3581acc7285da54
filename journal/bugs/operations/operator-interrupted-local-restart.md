# operator-interrupted-local-restart

**Found by** an independent tester (a model), the operator's tools. `restart` of a local cluster was ended while a node stopped. The node stayed down, and the repeated
command waited for it until its timeout.

**Cause.** In a local cluster the command is the supervisor, and it kept the stopping node only in memory.

**Fix.** It writes the node's id to `restart.pending` before the request, and each wait starts that node once its process is gone.

**Test.** `InterruptedOperationsTest.repeatsRestartThatWasKilledWhileItsNodeStopped`.

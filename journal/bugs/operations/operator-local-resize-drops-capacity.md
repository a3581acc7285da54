# operator-local-resize-drops-capacity

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** `local start --gateways 2` removed `log_capacity_mib` from the cluster file.

**Cause.** The resize copied the configuration and its nodes with constructors that omit the later keys.

**Fix.** It copies all keys.

**Test.** `OnlineOperationsTest.resizesLocalCluster`.

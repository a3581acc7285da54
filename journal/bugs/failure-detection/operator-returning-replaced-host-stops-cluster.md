# operator-returning-replaced-host-stops-cluster

**Found by** an independent tester (a model), on real processes. **Fixed.**

**How it showed.** A dead host's node moved to a new address under its id, and the old host booted again. At the next failure the epoch changed up to 14 times in 15 s, and once commits stopped for over 45 s.

**Cause.** A layout server keeps one observation per id, and each heartbeat of either process overwrote it. So each made the other look restarted.

**Fix.** While the incarnation that answers at the node's address is up, a server ignores every other one, and logs it. After a real restart that connection closes, or the new incarnation answers on it, so the detection takes at most two more round trips.

Comparing the node's own address with the cluster file was rejected, because nodes may reach each other through different addresses, as with proxies.

**Test.** `NodeIdentityScenarioTest.ignoresSecondProcessOfNodeThatAnswersAtItsAddress`.

# clock-suspended-gateway-writes-past-commit-times

**Found by** an independent tester (a model) of expiry. Version 0.2.0 has it too.

**How it showed.** Of three hosts, one was down, and both clocks of another stopped for 15 s. Its commits then had times 15 s in the past, so `restore --time` included later commits.

**Cause.** No local clock showed the suspension, and the log time continued anywhere between the two clocks that answered.

**Fix.** The log time does not continue if at least half of the other failure domains' clocks are over 1 s ahead of it, after their known errors. It starts anew where most clocks agree, and is absent until then.

**Cost.** If one of two such clocks jumps forward while a layout server is down, or the only one at tolerance 0, commits have no time. A gateway cannot tell that from its own suspension.

**Test.** `ClusterTimeScenarioTest.writesNoPastLogTimeAfterSuspensionOfOneOfTwoHosts`.

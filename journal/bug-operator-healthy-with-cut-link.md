# operator-healthy-with-cut-link

**Open.** Found by an independent tester (a model), the operator's tools. With one cut link that commits do not need, `status` is `healthy` and `fullyReplicated`.
`restart` then stops the node that bridged the cut, and no commit succeeds until it returns. No data is lost. Version 0.2.0 has it too.

**Cause.** Links are tested only during a stall, so nobody knows of a cut between a gateway and one replica. Both ends know of a cut between two layout servers,
but the tools take the status of the server that hears the most nodes.

**Not attempted yet.** The fix needs link tests at a low rate in a healthy cluster, with a threshold that a busy machine does not reach, and `restart` and `drain` must wait for a cut link.

**Test.** `HealthScenarioTest.reportsCutLinkThatOneMoreFailureTurnsIntoOutage`, expected to fail.

# status-unhealthy-without-problem

**Seen** once: `status` printed `healthy=false` and an empty list of problems.

**Cause.** `healthy` had two conditions, and only one was a list of problems. The other was that every node had answered the command itself. The layout servers
do not see a node that has only just stopped, is too busy to answer in 2 s, is unreachable from the operator's machine, or is only in the operator's cluster file. Which of these it was is unknown.
`available` and `fullyReplicated` already follow from problems, so there is no other path.

**Fix.** Such a node is a problem with its error and a remedy, and `healthy` means only that the list is empty.

**Test.** `StatusReportTest.namesNodeThatOnlyCommandFindsDown`.

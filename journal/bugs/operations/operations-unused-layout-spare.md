# operations-unused-layout-spare

**Found by** an independent tester (a model) of operations.

**How it showed.** The tenth layout node of a file never filled a vacancy.

**Cause.** Only 3 × (2F+1) layout nodes receive heartbeats, and only these were candidates.

**Fix.** Every layout node is a candidate, and gets heartbeats once a layout names it. Choosing the first nine by failure domain would only have moved the limit.

**Cost.** Such a member observes the cluster from one heartbeat interval after it has joined.

**Test.** `ReconfigurationTest.promotesLayoutSpareThatHasReceivedNoHeartbeats`.

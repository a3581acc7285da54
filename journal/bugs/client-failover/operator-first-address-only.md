# operator-first-address-only

**Found by** an independent tester (a model), the operator's tools. A host name had two addresses, and nothing listened on the first. Clients and nodes never connected.

**Cause.** `InetSocketAddress` takes the first result of a lookup.

**Fix.** Each attempt that fails before both ends have accepted the connection moves to the next result. The index belongs to the process's
network host. The first version kept it in the peer, and failed the reproduction, because a client creates a peer for each attempt.

**Test.** `InterruptedOperationsTest.connectsToSecondAddressOfHostName`.

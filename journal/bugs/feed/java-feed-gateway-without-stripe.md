# java-feed-gateway-without-stripe

**Found by** an independent tester (a model) of the Java client.

**Symptom.** A change feed timed out forever at a gateway that could not reach one stripe, although another gateway could serve it.

**Cause.** Commits and read barriers move to another stripe, so that gateway keeps its weight and answers pings. Only a feed needs every stripe, and its client resent to the same gateway.

**Fix.** A connection migrates when a read of the feed is refused as unavailable or has to be resent, at most once in 3 s. It returns at doubling intervals.
Setting the gateway's weight to 0 instead would have driven away all clients, which it serves well.

**Cost.** Each return to such a gateway stalls the feed for some seconds.

**Test.** `LivenessTest.movesFeedFromAvailableGatewayThatCannotServeIt`.

# http-stale-read-fails-on-new-connection (open)

**Found by** an independent tester (a model) of the clients. 0.2.0 passes.

**How it showed.** A gateway had served `stale` reads on one connection. During an outage, 6 of 8 on new connections got 503.

**Cause.** Each HTTP thread has its own client. Since [former-gateway-feed](../identity/former-gateway-feed.md), a client's first read needs a barrier.

**Why it stays.** The threads could share the log id, or each could fetch it at the start. But a gateway cannot tell an outage from a cluster that was created anew without it,
so the same reads would then be answered from a former cluster. With its layout and storage nodes killed, a gateway answered 2 of 8 new connections, and 8 of 8 if all threads knew the id.

**Not attempted,** for lack of time. The smallest fix shares the log id only for `stale` reads, if the threads that have one agree. The guarantees already count the HTTP service as one client.
Or a gateway could accept a round of its layout servers in place of a new client's barrier, as it does after a pause. That changes rule 15, and helps only while those servers work.

**Test.** `HttpStaleReadTest.answersNewConnectionsDuringOutage` is expected to fail.

**Fixed in 0.4.0.** A thread starts with the log id on which the other threads agree. One whose first request began before any thread had an id still needs its own barrier.

**Ended by** starting each HTTP thread's client in the log of the other threads. See [the decision](../../decisions/offline-adoption.md).

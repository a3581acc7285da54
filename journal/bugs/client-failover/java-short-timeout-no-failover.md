# java-short-timeout-no-failover, stress-ping-aborts-transfer, client-high-latency-no-commit

**Found by** independent testers (models) of the Java client and under stress. The three are errors of one failure detector, in both directions.

| Symptom | Cause | Fix |
|---|---|---|
| A client whose timeouts were 150 ms or less never left a paused gateway. | Silence was measured per request, and each expired before the ping. | `ConnectionActivity` measures it from the first unanswered request, and each deadline checks it. |
| At 40 Mbit/s, a scan of 8 MB never finished beside small reads. | Only complete replies counted, and the pong waited behind a page. | A growing partial frame counts, and so does a send queue that shrinks while a backlog remains. Both also postpone a resend. |
| With a round trip of 700 ms, nearly every transaction timed out. | The first reply reset the doubled timeouts, so each request paid for five failovers. | After a reply that needed a doubled timeout, timeouts are at least four times the shortest delay since. |

An empty send queue shows nothing, because a paused gateway's kernel accepts bytes too. An estimate of the round trip from every first reply was rejected: a cold TLS handshake would
have slowed the next failover on any network.

A read that was slower than its resend timeout also lost every reply, because only the last copy counted. `EarlierCopies` accepts the first reply to any copy.

**Cost.** On a link that needed it, a failover takes four round trips. A request that is lost on a working connection is not resent while large messages flow.

**Test.** `LivenessTest`.

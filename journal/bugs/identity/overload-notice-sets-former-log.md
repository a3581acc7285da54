# overload-notice-sets-former-log

**Found by** a random simulation: seed 27428 on `66087101`, 1 of 18,000.

**How it showed.** A new client of a cluster that had been created anew got a `STALE` read from the former log, at a gateway that had been paused.

**Cause.** A client takes its log from its first reply, which [a barrier precedes](former-gateway-feed.md). It excluded only `Refusal` and `Pong`. The reads that waited for that barrier overloaded the
gateway, and the client took the log of its `Overload` notice. As a client of that log, it then needed no barrier. The reply to a reservation had the same mistake.

**Fix.** `LogSelector` lists the replies that prove a working log, instead of those that do not.

**Test.** `FormerLogClientScenarioTest.takesNoFormerLogFromOverloadNoticeOfResumedGateway`.

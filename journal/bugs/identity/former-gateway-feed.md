# former-gateway-feed, and the stale reads of log-identity

**Found by** a random simulation: seed 5876 on `7b3d9b33`, 1 of 2,500. The stale reads were [a known limit](log-identity.md).

**How it showed.** A new client asked for the feed after position 0, and got `POSITION_TRIMMED` from a log that was never trimmed. The trace shows its request waiting at a paused gateway
of the former cluster, which answered from the former log 0.2 ms after it resumed.

**Cause.** A client without a log takes that of its first reply. Only a *change* of the log needed a barrier, and neither a feed nor a `STALE` read has one of its own.

**Fix.** The gateway lets a barrier precede such a client's reads, which no gateway of a former log passes. That first fix missed the HTTP service of the paused node, which is
a client of the former log and answers new callers. So a barrier also precedes every read after a pause, until a round of clock readings has shown that the gateway's log is still there.

**Rejected.** Making the client's first read `FRESH`, which a feed cannot be. Refusing `STALE` reads at every gateway that hears no layout server, which would end them in each outage.

**Cost.** One barrier before a new client's first reply. While no barrier passes, a new client gets no `STALE` read and no feed; a client that had a reply before still does.

**What remains.** A gateway and reader that keep running behind a partition answer the `STALE` reads of their earlier clients. Nothing tells them whether the other side has created a new
cluster, and they must answer if it has not. A lease would end the `STALE` reads of every outage, which are their purpose, and a new cluster cannot know which former one to wait for. `readsNoFormerRecordAtCutOffGatewayWithFormerClient` is expected to fail.

A lease is possible, but is a trade-off: every `bootstrap` would wait for its fixed duration, and every outage that lasts longer would end all `STALE` reads and feeds. It was not built.
Nor was a `bootstrap` that waits for every gateway: one dead gateway would block a recovery, and the new cluster file need not list the former gateways.

**Tests.** `FormerLogClientScenarioTest.reportsNoTrimOfFormerLogAtResumedGatewayToNewClient` and `readsNoFormerRecordAtResumedGateway...`, and the mutant `rule15_first_read_without_barrier`.

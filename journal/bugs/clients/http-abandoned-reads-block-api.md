# Abandoned reads blocked a gateway's HTTP API for minutes

**Reports.** http-abandoned-reads-block-api. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** After 300 reads with an unreached `minimumPosition` and a timeout of 100 ms, every read and commit of an idle gateway
failed for over 100 s.

**Cause.** The requests of an HTTP thread share one connection, whose `ClientSession` runs a few reads at a time and queued the
others without a limit in time. Each abandoned read later waited a second at each replica.

**Fix.** A read that has waited in that queue for 2 s is refused as overloaded when its turn comes. By then its client has given
it up or sent it again.

**Cost.** Such a burst still delays the connection's other reads by a few seconds, until those that have started are refused.

**Tests.** `AbandonedReadsScenarioTest`.

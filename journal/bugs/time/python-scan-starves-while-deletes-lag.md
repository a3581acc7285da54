# python-scan-starves-while-deletes-lag

**Found by** an independent tester (a model) of the clients.

**Symptom.** Each delete took 4.5 s while holds kept expiring. With a timeout of 15 s, `/v1/scan` answered, but Python's `Client.scan` timed out.

**Cause.** The client leaves a silent gateway after 3 s, then 6 s, then 12 s. Each request is a new call, which waits for the holds that have become overdue meanwhile.

**Open,** and not attempted: a request would have to carry the age of its call, for which the HTTP API has no field.

**Tests.** In a rerun, single `/v1/scan` requests took 7.2 to 13.7 s, while the client's 15 s allow requests of 3, 6 and 6 s.
`test_completes_slow_scan_that_needs_half_of_its_timeout` in `python/tests/test_gateways.py` has a tenth of these times, and is expected to fail. `test_completes_slow_scan_with_long_timeout` is its control.
Their mock gateway decides by the request's `timeoutMillis`, so the machine's load cannot change the result. It has no deletes: a fix that adds a field for the age must add it to the mock too.

**Ended by** log time for slow deletes: no read waits for a purge. A read of an overdue record still waits for a tick, so it can time out while each tick takes 6 s. `ReaderCatchUpScenarioTest` keeps that case as expected failures, also for the read-only calls that completed in 0.3.0. See [the decision](../../decisions/log-time-in-gateways.md).

**The clients' part** stayed after that, and its test had been deleted. After a silence at their only gateway, Python and TypeScript now give the next request all remaining time, unless that suffices for two more doublings. With several gateways they still move on.
`test_completes_slow_scan_that_needs_half_of_its_timeout` is back as an ordinary test, with the original times, and `faults.test.mjs` has the same case.

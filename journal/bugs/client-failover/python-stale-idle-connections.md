# A Python call spent its timeout on closed idle connections

**Reports.** python-stale-idle-connections. Found by an independent tester (a model) of the Python client and the HTTP API.

**Symptom.** After the restart of its only gateway, a client with 100 idle connections failed a call after 10 s without ever
opening a new one.

**Cause.** An idle connection was reused without a check, a failure closed only that one, and each cost a backoff.

**Fix.** A connection with pending input, which can only be its end, is discarded before use. A failed request closes all idle
connections of its gateway, for a host that restarted without closing them.

**Cost.** One more system call for each request, and new connections after a timeout.

**Tests.** `test_sends_no_deletion_on_connection_that_gateway_has_closed` in `python/tests/test_gateways.py`.

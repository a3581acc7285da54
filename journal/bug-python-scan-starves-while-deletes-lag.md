# python-scan-starves-while-deletes-lag

**Found by** an independent tester (a model) of the clients.

**Symptom.** Each delete took 4.5 s while holds kept expiring. With a timeout of 15 s, `/v1/scan` answered, but Python's `Client.scan` timed out.

**Cause.** The client leaves a silent gateway after 3 s, then 6 s, then 12 s. Each request is a new call, which waits for the holds that have become overdue meanwhile.

**Open,** and not attempted: a request would have to carry the age of its call, for which the HTTP API has no field. There is no test.

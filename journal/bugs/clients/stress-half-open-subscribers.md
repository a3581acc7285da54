# Subscribers on a dead host kept their connections for 15 minutes

**Reports.** stress-half-open-subscribers. Found by an independent tester (a model) of the system under stress.

**Symptom.** After the host of 256 subscribers lost its network, every new subscription got 503 for about 950 s.

**Cause.** A write counted as accepted once the kernel had buffered it, and heartbeats never fill that buffer.

**Fix.** HTTP connections have a `TCP_USER_TIMEOUT` of 30 s, and its expiry counts in `http_timeouts_total`.

**Cost.** None. The option needs the epoll transport, as on the binary port.

**Tests.** `HttpListenerTest.closesStreamWhoseBufferedOutputStaysUnacknowledged`.

# A Python commit whose upload took over 3 s failed at any timeout

**Reports.** http-python-slow-upload. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** Through a link of 1 MB/s, a commit of 7 MB was abandoned every 3 s until its timeout of 30 s.

**Cause.** A socket's timeout covers a whole `sendall`, not each silence. The same 3 s limited the gateway's work. Conversely,
each `recv` restarted the timeout, so a slow response outlasted the call's deadline.

**Fix.** Bodies are sent and received in chunks, with the deadline checked between them. Data in the buffers of the kernel or of a
proxy still looks like silence, so within a call the timeout of a gateway doubles whenever it passes.

**Cost.** A call that returns to a paused gateway waits 6 s there, and then 12 s. Each other gateway is still left after 3 s.

**Tests.** `test_waits_longer_for_gateway_that_was_silent` and `test_ends_call_at_deadline_while_reply_keeps_arriving` in
`python/tests/test_gateways.py`.

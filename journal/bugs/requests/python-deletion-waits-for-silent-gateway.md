# python-deletion-waits-for-silent-gateway

**Found by** an independent tester (a model) of the clients, from the code.

**Symptom.** The Python client promises to leave a gateway after 3 s of silence. If that begins after a deletion has fetched its bound, the call waits for its whole timeout, at most 60 s, and raises `OutcomeUnknownError`.

**Cause.** `send_deletion` repeats no unanswered request, because the count of its deleted records would be lost.

**Open,** and not attempted, for lack of time. Repeating the call is safe, and uses the next gateway. An idempotency key per page would keep the count of `delete_range`.

**Test.** `test_leaves_gateway_that_is_silent_during_deletion` in `test_gateways.py` is expected to fail.

**Ended by** the rewrite of the Python client on snapshots over HTTP, with retries that the gateway drives. See [the decision](../../decisions/http-snapshots.md).

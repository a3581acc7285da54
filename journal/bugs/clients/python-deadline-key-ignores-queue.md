# python-deadline-key-ignores-queue

**Found by** an independent tester (a model), who restored a test that a test of the gateway alone had replaced.

**Symptom.** The gateway refuses a commit with `overloaded` and a `retry` if a hot key's queue outlasts the request. A Python call whose key had a deadline sent the same commit again until its timeout, and never asked for a turn.
The test scripts that refusal; no real queue of that length was built.

**Cause and fix.** Such a call uses the general loop of repeated requests, which took every `overloaded` for a gateway's failure. `is_gateway_failure` now excludes errors with a `retry`, for all kinds of calls.

**Test.** `test_reserves_turn_in_queue_that_outlasts_one_request`.

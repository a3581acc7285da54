# python-refused-deletion-applies

**Found by** a review of the paths that report a call as not applied, after [the same mistake in commits](http-previous-id-false-not-committed.md).

**Symptom.** A proxy sent a deletion twice, and the second copy was refused for capacity. Python raised `NotAppliedError`, and the first copy then deleted the records.

**Cause.** A 503 or 507 holds only for its own copy. A commit cancels its id after such a refusal, but a deletion has none.

**Fix.** A deletion that fails after such a refusal raises `OutcomeUnknownError`, whose remedy is to repeat it. One that reached no gateway is still not applied.
An idempotency key with a fence would give a final answer, but needs the capacity that the cluster lacks.

**Cost.** Python cannot see a proxy, so this also holds without one.

**Test.** `test_reports_unknown_outcome_of_deletion_whose_repeat_by_proxy_is_refused` in `python/tests/test_client.py`.

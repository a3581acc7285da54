# Some exceptions of a Python function were passed on without validating its reads

**Reports.** http-python-exception-not-validated. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** A function that read two accounts across a transfer, and then raised `NotAppliedError` or called `sys.exit`, reported
a sum that never existed.

**Cause.** `run_transaction` took every `SealstoreError` for the failure of a read and raised it at once, and caught only
`Exception` otherwise.

**Fix.** The reads are validated after every exception but `KeyboardInterrupt`. The failure of a read needs no special case: if
the deadline has passed, the validation fails with the same reason.

A commit that is refused as invalid is validated too, because the gateway refuses it before it compares the conditions
(`test_validates_reads_before_it_reports_invalid_write`).

**Cost.** One more request before such an exception, if the function read several snapshots or has an idempotency key.

**Tests.** `test_validates_reads_before_any_type_of_exception` in `python/tests/test_client.py`.

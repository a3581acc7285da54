# Python refused a repeat if only one call had a fingerprint

**Reports.** http-python-fingerprint-default. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** The repeat of a committed payment raised `NotAppliedError` with `idempotency_key_reused`, where Java returns a
duplicate.

**Cause.** `/v1/commit` could not express the absence of a fingerprint, whose default is the writes, so the client sent the key's
name as one.

**Fix.** `/v1/commit` has `omitFingerprint`, which the client sends for a key without one.

**Cost.** A key that version 0.2.0 of the client committed without a fingerprint still has its name as one, until it expires.

**Tests.** `test_compares_fingerprints_only_if_both_calls_have_one` in `python/tests/test_client.py`.

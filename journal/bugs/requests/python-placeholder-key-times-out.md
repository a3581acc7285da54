# python-placeholder-key-times-out

**Found by** an independent tester (a model) of the clients.

**Symptom.** If an application stored a record under `Key("sealstore-python", "")`, each call with an idempotency key that neither read a record nor wrote timed out.

**Cause.** Its validation has a condition on that key that always fails, and took any version but 0 for an outdated read.

**Fix.** The version of that key is ignored, because the function has not read it.

**Test.** `test_validates_function_without_reads_although_its_placeholder_key_has_record` in `python/tests/test_client.py`.

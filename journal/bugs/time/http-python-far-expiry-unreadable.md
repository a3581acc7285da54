# A distant expiry time made a record unreadable in Python

**Reports.** http-python-far-expiry-unreadable. Found by an independent tester (a model) of the HTTP API and the Python client.

**Symptom.** After a put that expires at `datetime.max`, or at the largest 64-bit time, every Python read and scan of the record
raised `OverflowError`.

**Cause.** `decode_record` converted each expiry time to a `datetime`, which ends with the year 9999.

**Fix.** A later time is read as `datetime.max`.

**Cost.** None.

**Tests.** `test_reads_expiry_time_after_year_9999` in `python/tests/test_client.py`.

# python-transaction-crosses-logs

**Found by** an independent tester (a model) of the clients. Version 0.2.0 has it too.

**Symptom.** A Python function found a seat free, the cluster was created anew, and another client bought the seat. The first call then committed too.

**Cause.** Versions and `unchangedSince` are bare positions, which repeat in a new log. The transaction id names its log, but is fetched after the reads.

**Fix.** The client remembers the cluster's last log id, and an attempt notes it before its first read. `/v1/transaction-id` returns the id's log, and a difference is a conflict.
A result without writes that has several snapshots is followed by a `/v1/position`. A `logId` in the responses of reads would be simpler, but a client that was generated from
the released schema rejects unknown fields.

**The same mistake** was in Java's `client.deleteRange`, which kept the bound of its first page. After a restore, every record lies above it, so the call skipped them and reported success.
In a cluster that was created anew, it went on deleting. It now fails at a page of another log.

**What remains.** A caller that passes versions itself, to `commitConditionally` or `/v1/commit`, passes bare numbers, like a stored feed position ([log-identity](log-identity.md)).
The HTTP manual says how to compare the logs.

**Cost.** One request for each `Client`, and one for each result without writes that has several read calls.

**Tests.** `test_repeats_attempt_whose_reads_may_be_of_former_log` in Python; `DeletionTest.stopsDeletionWhoseNextPageIsInAnotherLog`.

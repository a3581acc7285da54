# operator-late-deletion-crosses-logs

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An HTTP deletion waited at a paused gateway while the cluster was created anew. It then deleted 20 sales of the new cluster.

**Cause.** `throughPosition` is a bare number, and a new log's positions lie below it.

**Fix.** `/v1/position` also returns the `logId`, both deletions take it, and each of their scans fails in another log. Their commits were already bound to the log of their scan. Python sends it.
Refusing a bound above the log's end would help only until the new log has grown.

**What remains.** A request that names no log cannot be told from a new one: a deletion without a `logId`, or a commit without a `transactionId`.

**Cost.** Each such deletion takes a row of the client table.

**Test.** `test_sends_deletions_that_another_log_refuses` in `python/tests/test_client.py`.

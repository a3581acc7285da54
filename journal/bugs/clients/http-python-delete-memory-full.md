# Python's generated idempotency keys were refused, counted and published

**Reports.** http-python-delete-memory-full, client-python-delete-disk-full, client-python-cancellation-in-feed,
http-python-transaction-size-limit. Found by independent testers (models) of the HTTP API and of the clients.

**Symptom.** With one full reader, half of all Python deletes and writes to other shards failed with `memory_full`. With full
disks, every delete failed with `disk_full`. After a gateway's failure, the change feed showed a delete in the table
`sealstore-python`. Transactions of 20,000 writes were refused, and so were 19,600 reads and writes.

**Cause.** The client added a random idempotency key to every commit, whose record is one more put, and cancelled a commit by
using up that key with a dummy delete. Separately, the limit on JSON tokens assumed 35 per key, and a condition with a write has
up to 48 in Base64.

**Fix.** The client resolves lost replies [by transaction id](../requests/http-python-repeat-not-final.md), so a commit has only the
function's writes, and a cancellation has none. A request can have 1,000,000 tokens.

The first report also noted that the repeat of a committed payment got `memory_full`, because the gateway checks the capacity before it compares the
key. A conditional commit now looks its key up before it reports `MEMORY_FULL` or `DISK_FULL`
(`FullMemoryScenarioTest.answersRepeatOfConditionalCommitAsDuplicateWhileShardIsFull`).

**Cost.** A request can hold a quarter more objects. A commit with a key that a full store refuses costs one read.

A function that writes nothing was validated by a commit with one more condition, which always fails, so it could read only 19,999 keys. Now the condition of its last read is the one that
fails, and the error reports that record's version (`test_validates_maximum_read_count_with_idempotency_key`). Only a function that reads nothing but ranges still needs the extra condition.
Validating in two requests would miss a key that is created and deleted between them.

**Tests.** `test_commits_only_writes_of_function` and `test_reads_and_writes_maximum_key_count` in `python/tests/test_client.py`.

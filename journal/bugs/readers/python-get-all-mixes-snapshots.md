# python-get-all-mixes-snapshots

**Open. Found by** an independent tester (a model) of clients' histories.

**How it showed.** After `get(a)` and another client's transfer, `get_all([a, b])` summed to 160 instead of 100. The manual promises that the values of one `get_all` agree. The attempt was repeated, so the final result was right.

**Cause.** `get_all` fetches only the keys that the attempt has not read yet.

**Fix.** None was attempted. The tester proposes to read all unwritten keys together, and to repeat the attempt if a known version has changed.

**Test.** `test_reads_one_snapshot_after_earlier_read_of_one_key` is expected to fail.

**Ended by** the rewrite of the Python client on snapshots over HTTP, with retries that the gateway drives. See [the decision](../../decisions/http-snapshots.md).

# standby-erase-skips-standby

**Found by** an independent tester (a model).

**How it showed.** `checkpoint --erase` listed no untrimmed node, while a log file of the standby kept the deleted value for good.

**Cause.** An erasure needs two separate trims at each storage node, and the command awaited them only at the primary's. A lagging standby merged them.

**Fix.** After each checkpoint the command also waits for the standby's storage nodes, and lists those that have not trimmed. With `--erase` it then exits with 3.

**Cost.** `checkpoint` takes up to 10 s longer while the standby lags.

**Test.** `SecureStandbyTest.rotationKeepsStandbyAndErasureAwaitsIt`.

# backup-unresponsive-node-lag

**Found by** an independent tester (a model), backups. With one paused host, a continuous backup lacked the last 7 s instead of 1 s.

**Cause.** Each manifest needs the cluster's time and the readers' digests. Both calls waited for every node, and so for the paused one's timeout of 2 s.

**Fix.** `AdminClient.collectReplies` takes a condition, and returns 100 ms after the replies meet it: a majority of the clocks, or digests of every bucket.
The 100 ms keep the comparison of healthy replicas.

**Test.** `AdminClientTest.returnsWithoutSilentNodeOnceRepliesSuffice`.

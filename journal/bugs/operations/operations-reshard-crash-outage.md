# operations-reshard-crash-outage

**Found by** an independent tester (a model), operations. While `restart` took two shards to three, a second reader crashed. Both returned with their new
buckets, and a sixth of the records had no reader. `restart` timed out without restarting anything, and `status` advised waiting.

**Cause.** A reader takes its new buckets at any start. `restart` waited for an available cluster, although only a restart could end that outage.

**Fix.** If all nodes run and the log is fully replicated, `restart` goes on with a selected reader whose new range has unserved buckets. `status` prints that
command. `local start` no longer waits for service before it continues an interrupted change.

A gateway's `/ready` still probes one key per shard, so it can miss such buckets. Every gateway would be equally unready, so that would help no balancer.

**Test.** `InterruptedOperationsTest.restartsReaderForBucketsThatCrashLeftUnserved`.

# repair-fills-disk

**Found in** the project's own records ([scale-out.md](../../measurements/scale-out.md)).

**How it showed.** In the simulator, a spare with the recommended six checkpoints of space replaces a member under load. In six runs with different times of the failure, it was
full during 420 to 847 of the next 2,000 commits, with 1.3 to 1.8 MB free where its peer kept 4.1 MB. No commit was refused, but the stripe had only two
replicas with space meanwhile.

**Cause.** Copies of old entries share files with new entries. A file is deleted only when the trim has passed its highest offset, so the copies stay for a further cycle.

**State.** Open. Copies need files of their own. The progress file and the recovery of a torn tail assume one current file, so that changes the storage format.
Requesting a checkpoint at the moment of the failure made the test pass once. It is no fix: files that are copied after the request still mix both, and the checkpoint would compete with the repair.
The manual already allows twice the log's size during a repair (C26), and no commit is refused while F+1 replicas have space (C24). So this is a stated limit.

**Test.** `SpaceLimitScenarioTest.repairsSpareOnDiskOfRecommendedSize`, expected to fail.

**Since [checkpoints are files](../../decisions/file-service.md),** its test in `SpaceLimitScenarioTest` passes, and the known issue is closed.

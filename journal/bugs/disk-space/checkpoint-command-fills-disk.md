# checkpoint-command-fills-disk

**Found in** the project's own records ([disk-space.md](../../decisions/disk-space.md#limits)).

**How it showed.** In the simulator, with 4.7 checkpoints of space per replica, 3,000 commits meet no refusal. With a request after every 110, 170 or 230 commits,
114, 41 and 73 are refused as `DISK_FULL`, and with one after every 290 or 350, none. Nor did repeated requests at 5.2 checkpoints, or single ones at the recommended 6, cause any.

**Causes.** A request started an unpaced cycle, which frees nothing before its end, whatever capacity was left. And between two polls of the free space, a replica counted entries in
recycled files twice: as used space, and as files that it could no longer delete. After 1.4 MB of chunks it took 3.1 MB for free instead of 4.5.

**Fix.** With less than two checkpoints of unused capacity, a request first completes the running cycle, whose trim makes room. `SpaceMonitor` returns the bytes that went into allocated space.
A wrong guess was that writes during a queued poll counted twice; changing that had no effect. The first version also returned the size of each file's header, and `TrimTest` found the reserve too small.

**Cost.** On such disks the command writes up to two checkpoints. Below 4.5 checkpoints of space, refusals remain a [stated limit](../../../docs/operations.md#disk-space).

**Test.** `SpaceLimitScenarioTest.refusesNoCommitDuringRequestedCheckpoints`.

# checkpoint-command-fills-disk

**Found in** the project's own records ([disk-space.md](disk-space.md#limits)).

**How it showed.** In the simulator, with 4.7 checkpoints of space per replica, 3,000 commits meet no refusal. With a request after every 110, 170 or 230 commits,
114, 41 and 73 are refused as `DISK_FULL`, and with one after every 290 or 350, none. Nor did repeated requests at 5.2 checkpoints, or single ones at the recommended 6, cause any.

**Cause.** A request starts an unpaced cycle, which frees nothing before its end, whatever capacity is left.

**State.** Open. Deferring the request until a whole checkpoint fits would never end on an idle cluster, and pacing it would tie the command to the load.
Refusing it would take the command away where the disks are short. All three are reasoned, and none is built.

**Test.** `SpaceLimitScenarioTest.refusesNoCommitDuringRequestedCheckpoints`, expected to fail.

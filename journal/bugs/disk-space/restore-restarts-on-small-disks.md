# restore-restarts-on-small-disks

**Found by** a developer (a model), in runs on separate machines.

**Symptom.** At [full size](../../measurements/full-size-0.5.0.md) the trim overtook a returning reader 11 s after its tables. It started again, and needed 54 s. In an earlier run one lost a file after 12 s.

**Cause.** Only an estimated delay protected a restore. Where the disks limited the interval the log had none, and from 75% of the capacity on the files had none either. Nothing knew that a reader was loading.

**Fix.** A reader that loads or catches up reports its next offset and its anchor in its heartbeats. The layout servers return the lowest of each to all readers, which trim below neither.
The hold ends after 10 s without progress, 2 s without a heartbeat, at an operator's `checkpoint`, and at 94% of the capacity. It only delays a trim, which the models allow at any time.

**Cost.** Two ignorable fields in version 6. A load that outlasts the disks still starts again, and keeps them at up to 94% meanwhile. Holding until they were full refused commits, because the disks report late.

**Test.** `ReaderHoldScenarioTest`, with three mutants.

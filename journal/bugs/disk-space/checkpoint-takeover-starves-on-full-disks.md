# checkpoint-takeover-starves-on-full-disks

**Found by** an independent tester (a model) of the core. It is a regression of the fix of [checkpoint-reserve-exhausted](checkpoint-reserve-exhausted.md).

**Symptom.** With one reader dead and 70 deletes per second on full disks, the other reader never took over the checkpoint, and puts stayed refused for over 60 s. 0.2.0 recovers in 5 s.

**Cause.** On full disks a checkpoint counted as due only at a lag of 0, and every check at which it was not due restarted the wait for a takeover.

**Fix.** The wait ignores the lag. When its turn comes, a reader first replays what is released at that moment, which includes its predecessor's chunks and manifests.
Testing for a lag of 0 only at the start would still starve a reader that never has one.

**A second cause,** which the test then showed: an unpaced cycle began again with new tables whenever the log had grown by 1/16 of a checkpoint since their start. With little data, deletes
did that while the tables were written, so no slice ever followed. Tables that have started since the disks needed a checkpoint now stay until their cycle ends.

**Test.** `CheckpointProgressScenarioTest.takesOverCheckpointOnFullDisksWhileDeletesContinue`.

# checkpoint-rate-is-uneven

**Open. Found by** `CheckpointPaceScenarioTest`, whose tests of the rate are expected to fail. It is a regression of the checkpoint files.

**How it showed.** On disks of 4.2 to 8 checkpoints, the peak rate was 3.0 to 5.5 times the mean. Checkpoints in the log had stayed under 1.5, or 2 in one setup.

**Cause.** On small disks a checkpoint is written in half of its interval, so that the trim comes early. Slices of equal age also reach their rewrite together.
With more space, a checkpoint now takes 85% of its interval, which still leaves a pause.

**Since then,** [one deadline for all disks](../../decisions/checkpoint-pace.md) has lowered the peak to 2.0 to 3.4 times the mean.

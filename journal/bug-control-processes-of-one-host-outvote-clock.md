# control-processes-of-one-host-outvote-clock

**Open.** Found by an independent tester (a model) of the control plane, in three of three runs. Version 0.2.0 has it too.

**How it showed.** One layout server is down, and one host has a slow clock and runs several processes. A gateway that starts then takes that host's time, so `restore --time` includes later
commits and exits with 0.

**Cause,** by reading: `ClockRound.computeMedianBounds` counts processes. It should count failure domains. No fix was tried, and there is no test yet.

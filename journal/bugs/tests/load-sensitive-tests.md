# load-sensitive-tests

Found by an independent tester (a model), once, at a load average of 200: `SlowMachineTest` and `SeparateHostsTest` timed out.

**How it showed.** At load averages of 190 to 210 on 32 CPUs, `SlowMachineTest` failed in one of two runs. The delayed sequencer stayed for 120 s. `SeparateHostsTest` passed both times.

**Cause.** The first guess was that the test's 40 ms vanish among the delays of such a machine. The logs point to a bug instead. While the processes started, the sequencer had
moved twice within three seconds, so both standbys had been the sequencer at a very slow moment. `SequencerLatencyMonitor` judges a standby by its latency when it last had the load, so that an
overload does not pass the sequencer around, and it kept that figure for ten minutes. Any passing overload thus disabled the hand-over from a slow machine for that long.

**Fix.** The figures are dropped once the sequencer has been as fast as an idle node for 50 echoes in a row, because the overload has then ended. Each new overload can again try every candidate once.

**Test.** `SlowSequencerScenarioTest.leavesSlowMachineAfterOverloadHasEnded`. The limits of both system tests are unchanged. The timeout of `SeparateHostsTest` was not reproduced.

## A test that needed a lucky seed

`FullDiskScenarioTest.keepsRoomForCheckpointOfEveryReplicaOnSharedFileSystem` failed with 3% of the seeds, because no commit was refused. The disks did fill three times, and recovered each time.
But a commit that is admitted just before its gateway learns of that waits for the checkpoint, as documented, and the test's only client waited with it.
The client now starts its next commit after at most 200 ms, and the waiting ones must commit too. The disk size, the seed and the limits are unchanged.

## A port that was taken

A node of `InterruptedRestoreTest` once failed with "Address already in use". `PortRanges` keeps the tests of one JVM apart, but the demo is another process and selects any ports that are free at that moment,
including those of a cluster that is about to start. Its test therefore runs alone, as `DemoTest`. Whether it took the port that time is unknown: tests of other checkouts ran on the machine too, and those can still collide.

`StatusPageTest` once waited in vain for ChromeDriver, which had exited with "IPv4 port not available". Given port 0, it binds one ephemeral number for both IP versions, and an IPv4 socket had it.
The driver now gets its port from `PortRanges`.

## The device checks

At a load average of 150, two of the six cases of `DeviceFaultTest` failed once. `device-damage-check` exceeded 300 s. In `power-loss-check` no node listened, probably because the
10 s for `local start` ended before it had launched one. The limits are unchanged.

## Three failures of `scripts/test` in fresh clones

Found by an independent tester (a model), on a machine whose host took some of its CPUs.

**`IoThreadsTest.resumesAfterTheHostWasBlocked`** was [the product's fault](../flow-control/stress-one-lost-packet-closes-idle-connection.md).

**`OnlineOperationsTest.usesElasticGatewayWhileItRunsWithoutReload`.** The client did not return to its preferred gateway within 60 s. The first guess was the backoff of migrations, which reaches 96 s.
But a client tries no gateway that is reported as down. On two CPUs beside six busy loops the test failed twice in two runs, and the gateway's weight showed why: it fell to 1 within seconds.
Its only peer ran in the process of all other roles, so that one's probe needed no switch of process, while its own took 3 to 65 ms. A gateway that much slower than the median of its site sheds its clients, as documented.
The test's premise was wrong. The elastic gateways now have a site of their own. The assertions and limits are unchanged, and it passed twice in two runs on the same CPUs.

**`RestoreTest.acceptsNothingOfAnEarlierLog`.** `log verify` exited with 3, which is its documented answer when a trim overtakes it. By reading, a requested checkpoint is trimmed through its request at once,
and through the start of its tables 5 s later. The test now waits for the second trim, and still requires the exit code 0. The failure itself was not reproduced.

## Another test that needed a lucky seed

Found by a developer (a model). `SlowDiskLoadScenarioTest.admitsBurstAfterLightLoadOnSlowDisks` failed at 600 ms after an unrelated change of the simulator's schedule. It failed with one of the seeds 1 to 6 both before and after that change.
Its disk tasks took a random time of up to 1.2 s, and an append waits for two, so three round trips took 1.55 to 1.67 s. The gateway then refused commits, as the manual says for appends of over 1.5 s, and as `AppendWindowTest` requires.
The test was written when the window learned its base latency, and [the fixed target](../../decisions/one-latency-target.md) left it passing by chance.
That case now uses tasks of exactly 600 ms, and a new one of 700 ms comes closer to the limit. The random case of 400 ms, the seed, the load and the assertion are unchanged.
Disks with spare bandwidth whose appends sometimes take over 1.5 s still cause needless refusals (`slow-syncs-pass-for-saturation`).

## Timeouts at six threads per core

At a load average of 150 to 200 on 32 CPUs, four cases of `DeviceFaultTest` exceeded 300 s, and in `AccessTest.showsMonitorOnlyStatusAndMetrics` a layout server did not answer `status` within 2 s. The limits are unchanged.

## A clock that drifted

Found by a developer (a model). All three cases of `DurableOutputTest` failed once, and one failed again: an fsync seemed to end 0.4 to 23 ms before the change that it followed.
Flight Recorder times its events by the CPU's counter, at a frequency that it estimates. In six runs of a probe, its times fell behind the wall clock by 2.3 ms each second. With `-XX:-UseFastUnorderedTimeStamps` they stayed within 50 us, so the test now sets that.

## A mutant that had become equivalent

`stamp-ignores-periodic-round` survived, because a stamp's upper bound no longer comes from the periodic round. The mutant now also takes that bound from there, which is the fault that it stood for.

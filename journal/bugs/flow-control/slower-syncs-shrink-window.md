# slower-syncs-shrink-window

**Found by** an independent tester (a model) of the log, as a regression of the fix of [slow-disks-collapse-goodput-and-expiry](../time/slow-disks-collapse-goodput-and-expiry.md).

**Symptom.** With fsyncs of 200 ms and unlimited bandwidth, 5 MB/s of puts followed a light load. 270 calls were refused as `OVERLOADED` in 5 s, and 705 in 10 s with fsyncs of 300 ms.

**Cause.** `AppendWindow` raised its base latency only at a limit of 256 KiB. So it took an idle latency above 0.5 s for a queue and shrank, and `DrainRate` measured that limit as the rate of the disks.

**Fix.** The base also rises after a round trip in which no send left more than 256 KiB in flight. It falls over four round trips, as before.
A first version copied each such sample. That passed the reproduction but not the simulation, because the last entry of a sync has the shortest latency.

The measured rate also outlived an idle period, in which the disks may recover. It now expires after 2 s without an append in flight.

**Cost.** After such a period, a gateway must measure saturated disks again, so `saturation-starts-with-unknown-outcomes` applies.

**Tests.** `SlowDiskLoadScenarioTest.admitsBurstAfterLightLoadOnSlowDisks` and `AppendWindowTest`.

# moderate-load-shrinks-window

**Found by** an independent tester (a model) of the log. **Ended by** [a fixed latency target](../../decisions/one-latency-target.md).

**How it showed.** Writers put 0.7 MB/s while fsyncs slowed to 300 ms, on disks of unlimited bandwidth. When the load then rose, commits were refused as `OVERLOADED` for up to 5 s.
Three runs had 0, 105 and 212 refusals before the fix of [pause-inflates-base-latency](pause-inflates-base-latency.md), and 0, 165 and 290 after it.

**Cause,** from the code. `AppendWindow` learns no higher base latency with over 256 KiB in flight. It takes slow fsyncs for a queue until it has shrunk to that size.

**Test.** `SlowDiskLoadScenarioTest.admitsRisingLoadOnSlowDisks`.

# slow-syncs-pass-for-saturation

**Open.** Found by a developer (a model), through [a test that needed a lucky seed](../tests/load-sensitive-tests.md#another-test-that-needed-a-lucky-seed).

**How it showed.** On simulated disks with unlimited bandwidth, three appends of 1.55 to 1.67 s made 126 of 774 puts fail.

**Cause.** `AppendWindow` takes one append of over 1.5 s for a queue. Its measured rate then stays while the window is full, even if later appends are fast, as an independent tester (a model) noted.

**Fix.** None yet. Waiting for a second slow round trip would delay the detection of real saturation by as much.

**Test.** The expected failure `SlowDiskLoadScenarioTest.admitsBurstOnDisksAboveLatencyTarget`.

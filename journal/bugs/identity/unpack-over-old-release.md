# unpack-over-old-release

**Found by** an independent tester (a model), upgrades. The manual unpacks the archive into a fixed directory. Over an older release, that left both sets of
jars, and the node died with `NoSuchMethodError`.

**Cause.** The launcher put every jar of `lib` on the class path.

**Fix.** The archive lists its jars in `lib/jars.txt`, and the launcher uses only those.

**Test.** `DistributionTest.runsSecuredClusterAndExample` adds a stale jar with an invalid class.

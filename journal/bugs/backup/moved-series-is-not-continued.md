# A moved continuous backup could not be continued

**Found by** an independent tester (a model), [on real processes](../../measurements/clients-and-tools-0.5.0.md).

**Symptom.** After the manual's steps for moving a running backup, `backup --continuous` refused the copy as "neither empty nor a continuous backup".

**Cause.** It recognized its directory only by `continuous.lock`, which those steps do not copy.

**Fix.** A generation with a manifest identifies it too, as a manifest does for an ordinary backup. The check of the log still precedes any deletion.

**Cost.** None.

**Test.** `SeriesMarkersTest.locksCopyOfGenerationsOnlyIfOneHasManifest`.

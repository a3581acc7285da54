# restore-replaced-restore-trims-live-log

**Found by** an independent tester (a model) of the fences. It is open, no fix was attempted, and it has no test.

**Symptom.** A restore that another has replaced still advances the offsets and trims the log of the serving cluster. Recent feed positions get 410. No record is lost.

**Cause.** The fence excludes only the commits of the replaced restore. `Restore.advanceOffsets` sends administrative requests, which carry no fence.

**Idea.** A check of the fence before each request narrows the interval. Only requests that carry the fence close it.

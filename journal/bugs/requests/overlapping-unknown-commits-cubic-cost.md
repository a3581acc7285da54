# overlapping-unknown-commits-cubic-cost

**Found by** an independent tester (a model) of the clients, in Java and over HTTP. No release has it.

**Symptom.** 2,000 overlapping calls with one idempotency key and a timeout of 0.9 s ended after 98 s and retained 292 MiB. Before the regression, they took 1.3 s and at most 1 MiB.

**Cause.** The attempt to fix [repeat-after-key-expiry](repeat-after-key-expiry.md) copied the callers of every other commit of the request at each unknown outcome.
N calls cost N³/3 map insertions on the client's thread, and N² entries that its memory limit did not count.

**Fix.** The attempt was reverted, so that bug is open again.

**Test.** `RepeatTest.allocatesLinearMemoryForOverlappingUnknownCommits` counts the thread's allocated bytes, so it does not depend on timing.
Each of its 500 calls allocated 56 KB with the attempt, and allocates 0.9 KB without it.

# replay-zero-counters-keep-memory

**Found by** an independent tester (a model) of replay and the readers.

**Symptom.** At `MEMORY_FULL`, bringing 60% of 784,000 counters back to 0 lowered `sealstore_replay_counter_bytes` from 134.4 to 134.3 MB, and puts stayed refused.

**Cause.** The limit was compared with the capacity of the segments, and a segment shrank only below a quarter of its capacity.

**Fix.** The gauge and the limit count only the counters that are not 0, each with its average share of spare capacity. A segment is rebuilt when a quarter of its counters have gone.

**Cost.** The real heap can exceed the gauge by about a third. Segments are rebuilt more often while counters return to 0.

**Test.** `CounterTest.freesMemoryInProportionToCountersThatReturnToZero`.

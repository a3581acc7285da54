# reader-refusals-count-as-completions

**Found by** a developer (a model), in the metrics of a run at full size in which one reader was away.

**Symptom.** The shard's other reader fell 1 s behind, and refused 110,000 to 190,000 reads a second for 45 s. Retries doubled its messages, commits fell from 163,000 to 120,000 a second, and the p99 was 6 to 8 s. For most of that time, the gateways refused almost nothing.

**Cause.** A gateway counted a reader's refusal as a completion. Its rate therefore seemed to have doubled, and 6,000 to 8,000 requests in flight seemed less than 175 ms of work. So it set no limit, and throttled no client.

**Fix.** A reader's `OVERLOADED` counts as a refusal, and as for the gateway's own, a tenth of them is an overload.

**Test.** `AdmissionControlTest.refusesInPlaceOfReaderWhoseQueueIsFull`: the reader refused 175,000 requests in 5 s, and now none, at the same throughput.

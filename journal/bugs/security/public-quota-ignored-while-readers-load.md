# public-quota-ignored-while-readers-load

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** After a restart of the cluster, a table above its quota accepted puts for up to 5 s, and grew to 38 times that quota. A change of the shard count had the same effect.

**Cause.** A reader serves commits while it loads its shard, but reports no table sizes until it has finished. `TableQuotas` counts a shard without a report as empty.

**Test.** `TableQuotasTest.refusesPutWhileSizeIsUnknown` is expected to fail, beside a control in which the reader has reported.

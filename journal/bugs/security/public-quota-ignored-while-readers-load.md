# public-quota-ignored-while-readers-load

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a restart of the cluster, a table above its quota accepted puts for up to 5 s, and grew to 38 times that quota. A change of the shard count had the same effect.

**Cause.** A reader serves commits while it loads its shard, but reports no table sizes until it has finished. `TableQuotas` counts a shard without a report as empty.

**Fix.** A gateway keeps the last sizes that covered all shards, also across a change of the shard count. Once those are 1 s old, it counts the writes that it admits, up to its share of what each quota had left. Further puts get `UNAVAILABLE`, which clients repeat. A gateway that has never had the sizes has no share.

**Cost.** After a restart of the whole cluster, puts into tables with a quota wait until the readers have loaded their shards. Other tables, reads and deletes do not wait. Sizes in the checkpoint would shorten that, but would lack the writes since.

**Tests.** `TableQuotasTest.refusesPutWhileSizeIsUnknown` and `admitsOnlyRemainingBytesWhileReaderReportsNothing`.

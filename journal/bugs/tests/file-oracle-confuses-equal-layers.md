# file-oracle-confuses-equal-layers

**Found by** a developer (a model), in seed 6112 on bba20973. **Fixed** in the oracle; the product was right.

**Symptom.** `FileOracle` reported that a list of live files named a file that an earlier list had dropped.

**Cause.** Two shards wrote an empty layer at one start offset, and so the same stored file. The first shard published its layer and replaced it by a revision, before the second published its own.
The oracle took that for the return of a replaced layer, which it could not be before revisions.

**Why nothing is lost.** A storage node deletes only an unlisted file below the list's lowest upload offset (rule 17). That offset was 745, and the file's was 754. The second writer also collects its own f+1 confirmations.

**Fix.** A dropped file may return only if a manifest since the last list names it as the empty layer of new buckets. The check of the upload offset is unchanged, and the return of the same layer still fails.

**Test.** `FileOracleTest`.

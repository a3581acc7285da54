# anchor-without-tables-throws

Found by a developer (a model), in `DecoderFuzzTest`, after a change of the simulated run that supplies its inputs.

**How it showed.** A mutated anchor ended in a `NullPointerException` instead of being refused as malformed.

**Cause.** `CheckpointCatalog.getBase` assumed that some tables start no later than every slice, which nothing had checked.

**Fix.** It throws `MalformedDataException` with the slice's start.

**Test.** `CheckpointCatalogTest.rejectsAnchorWhoseSlicePrecedesAllTables`.

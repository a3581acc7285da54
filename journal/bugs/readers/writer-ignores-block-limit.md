# writer-ignores-block-limit

Found by an independent tester (a model), by reading.

**How it showed.** It did not. A reader refuses a block above 64 MiB, but no writer checked that. After the trim, such a checkpoint could never have been read.
By calculation, a page of 256 batches of counter results came within 6% of the limit.

**Cause.** `VerdictHistory.exportPages` bounded its pages by a count of entries, and `BlockCompression` checked sizes in one direction.

**Fix.** Pages end at 64 KiB. Both directions share one check, which covers a file's index too, so a writer fails before it publishes anything.

**Elsewhere.** The sender of a frame checks the receiver's limit. An anchor stays below it: 4,096 slices with 24 layers take about 10 MB. A segment would need 3 million no-ops within one checkpoint interval.

**Tests.** `BlockCompressionTest` and `VerdictHistoryTest.exportsLargeVerdictsInSeparatePages`.

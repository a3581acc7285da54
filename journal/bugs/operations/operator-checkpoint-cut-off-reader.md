# operator-checkpoint-cut-off-reader

**Found by** an independent tester (a model), the operator's tools. `sealstore checkpoint` spent its whole timeout on a reader that answered the operator but
was cut off from the cluster. `restore` uses the same call.

**Cause.** It took the first reader that answered a request for metrics, and never reconsidered.

**Fix.** It asks a reader that the layout servers report as serving, and another one whenever no asked reader is. Earlier requests stay open.

**Test.** `InterruptedOperationsTest.checkpointsThroughAnotherReaderIfFirstIsCutOff`.

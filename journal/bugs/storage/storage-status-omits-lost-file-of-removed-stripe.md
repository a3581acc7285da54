# storage-status-omits-lost-file-of-removed-stripe

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** When every copy of a checkpoint file of a removed stripe was lost, `status` only advised to wait.

**Cause.** A file keeps the index of its removed stripe, and `RedundancyReporter` compared that with the present ones.

**Fix.** It maps the index to the stripe that now owns the file.

**Test.** `StripeRemovalScenarioTest.reportsLostFileOfRemovedStripe`.

**Cost.** None.

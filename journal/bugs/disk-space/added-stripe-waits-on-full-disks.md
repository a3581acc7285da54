# added-stripe-waits-on-full-disks

**Fixed. Found by** an independent tester (a model) of the checkpoint files, on real processes. Builds before those files have it too.

**How it showed.** One stripe with `log_capacity_mib = 256` was filled until `DISK_FULL`. Three storage nodes and `stripes = 2` were added, and the nodes started 4 s apart.
Each replaced a full member, and no second stripe formed in the 65 s of the test. In one run, a restart of all nodes formed it.

**Cause.** `DiskBudgetReporter` gives every storage node the reserve for the current stripe count. So the replaced nodes counted as full with 1.6 MB stored, and a full node joins no stripe.

**Fix.** A spare gets the reserve of the configured stripe count, and no full member is replaced while a stripe is missing. By reading, the first alone would let each replaced node replace the next full member, until 2F+1 spares run.

**Cost.** While the cluster file asks for a stripe that lacks nodes, a spare with a larger disk does not replace a full member. `status` names the missing stripe.

**Test.** `LogCapacityScenarioTest.addsStripeWhileDisksAreFull`.

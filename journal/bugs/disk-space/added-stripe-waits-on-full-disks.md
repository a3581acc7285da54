# added-stripe-waits-on-full-disks

**Open. Found by** an independent tester (a model) of the checkpoint files, on real processes. Builds before those files have it too.

**How it showed.** One stripe with `log_capacity_mib = 256` was filled until `DISK_FULL`. Three storage nodes and `stripes = 2` were added, and the nodes started 4 s apart.
Each replaced a full member, and no second stripe formed in the 65 s of the test. In one run, a restart of all nodes formed it.

**Cause.** `DiskBudgetReporter` gives every storage node the reserve for the current stripe count. So the replaced nodes counted as full with 1.6 MB stored, and a full node joins no stripe.

**Why the obvious fix was not made.** With the reserve of the configured count, a replaced node is no longer full. By reading, it would then replace the next full member, become full, and so on, until 2F+1 spares run.
The planner must therefore also stop replacing full members while a stripe is missing. Neither change was tried, and there is no test.

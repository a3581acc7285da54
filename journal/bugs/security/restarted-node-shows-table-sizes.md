# restarted-node-shows-table-sizes

**Found by** an independent tester (a model), on real processes, as a gap in the fix that hides the tables' sizes from identities with grants.

**How it showed.** A node restarted while it could not read the settings. It then gave every table's name and size to an identity with one grant, and its status page and metrics to a revoked one.

**Cause.** The rules on the node's disk reached only the guard of the binary protocol. The HTTP server started without rules, and admits its monitoring routes while the settings are unknown.

**Fix.** The HTTP server gets the stored rules too, as outdated ones. Until the file has been read, neither protocol reports the tables' sizes.

**What remains.** Until then, which is one read of the disk, a revoked identity gets the status and the other metrics. Refusing those would fail the probes of a node whose disk hangs.

**Tests.** `RevocationTest.appliesStoredRulesToStatusPageAfterRestartInOutage`, `SharedSettingsTest`, and the reproduction.

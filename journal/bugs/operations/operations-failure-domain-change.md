# operations-failure-domain-change, default-failure-domain

**Found by** an independent tester (a model) of operations, and the project's own records.

**How it showed.** Two members of a stripe got the same rack through `reload`. `status` stayed healthy, and the loss of that rack's disks
was final. Without any `failure_domain`, members on one host likewise shared a group.

**Cause.** Only a joining node's domain was compared, and the default domain was the node's id.

**Fix.** `Placement` replaces a member in a shared domain as it does a full one. Without a spare the member stays, since it still protects against the
loss of one node, and `fullyReplicated` is false. The default domain is the host, unless all layout and storage nodes have the same host:
such a cluster plainly cannot survive that host, and would otherwise be refused.

**Cost.** A file that names no domains, and whose several hosts cannot give each group 2F+1 different ones, is refused until it names them.

**Tests.** `HealthScenarioTest.replacesMemberThatSharesFailureDomainAndReportsItUntilThen` and
`ClusterConfigTest.usesHostAsDefaultFailureDomainUnlessAllDisksAreOnOne`.

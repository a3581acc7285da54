# bootstrap-misleading

**Found by** the project's own [audit](../../measurements/independent-audit.md).

**How it showed.** For an existing cluster that refused to serve, `bootstrap` printed "The cluster is bootstrapped."

**Cause.** The command asked only whether a layout exists.

**Fix.** It prints that only if the cluster serves within 5 s, and otherwise the problems of `status`. The JSON has `available`. The exit
code stays 0, because readers and gateways may start later.

**Cost.** The command waits until the cluster serves, for up to 5 s.

**Test.** `LostHostTest.declaresMembersLostThatClusterFileHasReplaced`.

# A former primary sold seats when it returned

**Reports.** forced-failover-two-primaries. Found by an independent tester (a model), in the [trial of the standby](../../measurements/standby-trial.md).

**Symptom.** After a forced failover, a former primary that restarted or resumed without a link to the new one took 651 commits in 6.5 s.

**Cause.** A primary served until something deposed it, although the operator had stopped it as the manual asks.

**Fix.** [Leases](../../decisions/returning-primary.md), which do not survive a stop of all layout servers. A primary that keeps running while it is cut off still commits; that file shows why.

**Cost.** See that file.

**Tests.** `ReturningPrimaryScenarioTest`, and `spec/standby_return_model.pml`.

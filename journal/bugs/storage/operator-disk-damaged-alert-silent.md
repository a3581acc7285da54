# operator-disk-damaged-alert-silent

**Found by** an independent tester (a model), the operator's tools. A damaged entry of the running epoch raised no `SealstoreDiskDamaged`. With two clusters
in one Prometheus, the loss of a whole cluster raised no alert at all.

**Cause.** That damage ends the incarnation, which resets its counter before a scrape. The next start counts it in two other counters, which no rule used.
`absent` looks at all jobs together.

**Fix.** The rule also uses those counters, including a series that starts above 0. `SealstoreNoLayoutServer` also fires for a job that still has targets, and that
has had a layout server within a week.

**Tests.** "a start finds damage" and "one of two clusters is down" in `config/prometheus/alerts-test.yml`.

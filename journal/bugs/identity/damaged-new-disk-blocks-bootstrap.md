# damaged-new-disk-blocks-bootstrap

**Open. Found by** the simulator: seed 10216 of 30,000 on `f0a6227a`. All of those seeds had passed on `2405f8d8`, but every change gives a seed another run, so that shows no regression.

**How it showed.** Before the first epoch, one storage node's `storage.state`, `storage.progress` and log file header were damaged, and it restarted. The bootstrap then refused for good:
the node "holds data of epoch=1, but the layout servers know only epoch=0". No commit existed, so none was lost.

**Cause,** from the trace only. The damaged directory counted as a log without an id. The bootstrap refuses such a log, because it may be all that is left of a cluster whose layout disks were lost.

**Fix.** None was attempted, and the case was not tried on real processes.

**Test.** `RandomRunTest.bootstrapsWithDamagedNewDisk` runs that seed, and is expected to fail. A scripted scenario should replace it before the roles change again.

**Since 0.4.0,** [the offline adoption](../../decisions/offline-adoption.md) replaces this handling of directories without a log id.

**Ended by** `upgrade adopt`, which gives old directories a log id offline and replaces their distributed admission. See [the decision](../../decisions/offline-adoption.md).

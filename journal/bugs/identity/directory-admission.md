# Three faults of the admission of directories

**Found by** an independent tester (a model) of the disks, in [the check of directories without a log id](log-identity.md). The last two were regressions, and in no release.

| Name | How it showed | Fix |
|---|---|---|
| disks-two-former-hosts-replace-upgraded-log | Two hosts of a former 0.2.0 log confirmed each other. Their layout overwrote that of an upgraded cluster, whose members then exited at every start. | All but f spares must answer first, and a layout that they know must share a server's disk with the stored one. |
| disks-upgrade-former-replica-waits-for-lost-host | A former replica compared entries that the survivor had trimmed, and waited for the lost host's answer. So `declare-lost` had no replacement. | Offsets below a replica's trim offset need no answer. |
| disks-upgrade-status-not-bootstrapped | `status` called the cluster not bootstrapped, or the waiting node's disk hanging. | Heartbeats carry the wait, and `status` names the node. |

The wrong guess behind the first was that at most f disks of a former log return. Spares do not count toward the tolerance.

**Cost.** With more than f lost spare layout nodes, an upgrade waits until they are removed from the cluster file. Waiting spares answer no restart query, so more than f of them block a full restart until they are emptied.

**What remains,** by reading. If servers of both logs start this version for the first time together, the former log can still win. A spare that had sealed the last epoch joins only in the next one,
so it must be emptied if that epoch needs it.

**Tests.** Three cases of `UpgradeScenarioTest`. The model has no spare layout nodes, so it does not show the first.

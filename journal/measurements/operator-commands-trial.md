# An independent trial of the operator's commands

An independent tester (a model) killed, suspended, repeated and resumed the commands under load, with these scripts, on 954a1de3 and 974a399e.
All runs shared four overloaded CPUs, so they give no rates or times.

## What held

No run lost an acknowledged commit, or had a record that differed from its model.

| Test | Extent |
|---|---|
| Replacements, stripes, shards, restarts, checkpoints, backups, drops and imports | 5 runs, at tolerance 0 and 1, two with a standby and one with mixed releases: 67 procedures, 132 commands that could be interrupted, 88,075 commits |
| `local start` with other counts, mostly killed | 1 run of 6 minutes at tolerance 0, 8,466 commits |
| Overlapping restores of two backups | 13 rounds on 974a399e |
| The replacement of a dead host with TLS, under new ids | 2 runs, 2,895 commits. In one, a `status` got no answer while the CPUs were overloaded, which did not recur. |

## Findings

Reading found five of them, and the replacement of a host under its former ids the other. Each passes without its trigger.

| Reproduction | Result |
|---|---|
| standby-interrupted-start-allows-two-primaries | A seat was sold twice |
| operator-failed-checkpoint-trims-later | A command with exit code 1 later discarded a commit that the standby lacked |
| operator-returning-replaced-host-stops-cluster | The epoch kept changing, and one further failure could stop commits |
| operator-overlapping-restarts-stop-cluster | Both readers of a shard stopped together |
| operator-drop-succeeds-across-failover | Exit code 0 with all records left |
| operator-local-resize-drops-capacity | A setting was removed |

## Not run

`access`, `feed`, `reset-time`, `accept-loss`, `init`, `export` and the rotation of authorities were only read. `declare-lost` ran once, and was not needed. `upgrade adopt` was not examined.
By reading, `access` and `checkpoint` confirm only the nodes of the command's own cluster file, and a suspended `standby start` or `standby stop` can give a returning primary its lease.

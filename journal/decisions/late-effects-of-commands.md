# Late effects of commands

A resumed `table drop` deleted later puts, and a resumed `restore` overwrote a serving cluster. The rule since then: each step of a command is conditional on the state from which it was planned.
A command that exits with 1 has no later effect. One whose request may still take effect exits with 3, and says how to resolve that.

Expiring every request after a few seconds was rejected for these commands. A layout server can have proposed it already, so the outcome at a timeout stays unknown anyway.

Each command was checked for a kill, a pause that outlasts its repeat, and a timeout. "Run" means on real processes or in a test; the rest is from reading. `standby` and `feed` have their own entries.

| Command | Its steps depend on | After a kill or timeout | If it resumes after its repeat | Evidence |
|---|---|---|---|---|
| `table drop` | The table's revision, then the version of the settings | Exit 3; `table list` names it | **Fixed:** deletes nothing | Run |
| `access grant`, `revoke`, `quota`, `table quota` | The revision of the identity or pattern | Exit 3 with the id of its one commit | **Fixed:** fails if another has changed it | Run |
| `restore` | The value of its fence | `status` shows it; a repeat takes over | **Fixed,** also for [its requests](../bugs/backup/restore-replaced-restore-trims-live-log.md) for a checkpoint, a gap and the log time | Run |
| `import` | Conflicts on each batch's keys, and the first batch's log | Exit 3 | Writes its remaining input, as any running writer does. **Fixed** across a restore or failover. | Run |
| `put`, `delete` | One transaction | Exit 3 with its id | Commits at most once | Run |
| `declare-lost` | The epoch, and the incarnations of its nodes | **Now** exit 3; it holds until the epoch ends | **Fixed:** fails if a node has rejoined | Run |
| `accept-loss` | The witness of the loss | **Now** exit 3 | Cannot accept another loss | Read |
| `upgrade finalize` | The log, and each node's version at the proposal | **Now** exit 3 | Finds the version raised | Run |
| `bootstrap` | The absence of a layout and of data | **Now** exit 3 | Leaves the layout unchanged. In a cluster that was emptied meanwhile, it bootstraps with its own options. | Read |
| `checkpoint` | Nothing; it is idempotent | **Now** exit 3 | Waits for its own request | Run |
| `reset-time` | The log, and log time being ahead | **Now** exit 3 | Changes nothing unless log time is ahead again | Run |
| `reload` | The digest of the file at each node | **Now** exit 3 if some nodes have failed | Refused if the file has changed | Read |
| `drain` | A spare for each group, which the layout server checks | **Now** exit 3; a restart of the node undoes it | Drains a restarted node again, which keeps the redundancy | Read |
| `restart` | The full redundancy just before each request | **Now** exit 3 if a node may still stop | Restarts its remaining nodes. A pause just before a request can stop a node at lower redundancy, which costs only availability. | Read |
| `credentials` | The nodes' handshakes; each file is replaced atomically | Repeatable | Two overlapping runs of step 1 can leave a key that `ca.crt` lacks, which every later step refuses | Read |
| `backup` | The lock of its directory | Repeatable | The repeat is refused while the first holds the lock | Read |

`init`, `local`, `export` and `upgrade adopt` change only local files and processes, and were not checked again.

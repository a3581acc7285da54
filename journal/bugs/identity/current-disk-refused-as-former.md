# A node of the current log exited as if its disk were of a former log

**Report.** current-disk-refused-as-former. Found by a random simulation, soon after [the log id](log-identity.md) was added. It was in no release.

**Symptom.** One layout node returned with the disk of a former log, was refused and was repaired. 1.3 s later a second one did the same.
The third node, which had the right disk, exited and asked the operator to empty its data directory.

**Cause.** A node stops when f+1 layout nodes answer with another log id. `LogGuard` counted each answer for 2 s, also after the
incarnation that sent it had ended, so two faults in sequence counted as simultaneous.

Reading that code showed a second case. A restarted node has no layout, and took the initial layout servers for its own. If two of those
had become spares, returned with former disks and answered first, it exited too.

**Wrong guess.** That an empty node had joined the former log through a layout node with a former disk. The trace showed no such node.
That bug, empty-node-joins-former-log, exists too; the node that it stops holds no data. An empty storage node now needs the answers of f+1 layout nodes.
A node with the layout role cannot wait for them: a new one must join a shrunken group's last server, and cannot tell that from a spare with a former disk.
So it leaves afterwards. If its directory was empty when the incarnation started, and no layout has named it, it deletes its layout and state, and takes the other id, instead of exiting. It deletes no entry, and
no log counts on such a disk. Accepting only the answer of a server was rejected, because a former disk can be a server's. If the process restarts between joining and leaving, it still exits.

An independent tester (a model) of the disks found a gap (disks-empty-node-stays-in-former-log). If the former layout lists the empty node, the two seem a quorum, and yielded only to a named server.
Restarted servers are not named until their spares answer, so each side waited. Such a node now yields to any majority of layout nodes. It takes their id, because with none it could hear the former disk first again.

**Fix.** An answer counts only while its connection is open. Until a node has a layout, every layout node counts as one of its servers.

**Cost.** A node with a former disk and no layout exits only when all but f of the layout nodes have answered. Until then it idles, and no role receives its messages.

**Limit.** Behind a partition a node does not see the connection close, and still counts the answer for 2 s.

**Tests.** `LogConflictScenarioTest`, one for each case.

## A wrong oracle in the same runs

Seed 765 ended with two operations without an outcome. Their client had read a stale snapshot at a resumed gateway of the former log and sent
its commits there. The current log rightly answers "unknown" for a transaction id of another log, but `Workload` repeated the lookup forever.
It now ends such an operation, and requires that the current log never commits it.

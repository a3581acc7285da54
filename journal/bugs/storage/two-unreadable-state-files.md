# two-unreadable-state-files

**Found by** an independent tester (a model) of the core.

**How it showed.** After a restart of all nodes, one replica in each of two stripes could not read its state file, or two of five layout servers theirs. The cluster never served, although no group exceeded its tolerance.

**Cause.** To rule out a [stale layout](../identity/disks-stale-layout-deletes-unreadable-files.md), a node deleted its file only once every other node of its role had reported. A node with an unreadable file does not report, so each waited for the other.

**Fix.** The layout nodes can confirm the layout instead, by the rule of a restart: F+1 servers report their start records, and all but F spares know no later layout. Every group must still have F+1 members with their start records, so at most F of one group delete.
The remedy of `status` now mentions unreadable files.

**Limit.** `status` does not name the file. The node's log does.

**Test.** `SeveralUnreadableStatesScenarioTest`. Half of its cases check that the files are kept.

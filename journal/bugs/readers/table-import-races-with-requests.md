# table-import-races-with-requests

Found by an independent tester (a model), by reading.

**How it showed.** It did not. A torn table could have thrown, and restarted the node.

**Cause.** The `loader` thread fills the replay tables and the verdict history until the first offset is applied. A request for an outcome, or one for verdicts after its timeout, read them meanwhile.

**Fix.** Until then both get the reply of an empty reader, without a look at the tables.

**Test.** None: the simulator runs a worker's tasks between events, so it cannot tear a table.

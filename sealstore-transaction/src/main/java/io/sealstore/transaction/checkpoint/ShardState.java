package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;

/** Everything that a reader derives from the log. */
record ShardState(Replayer replayer, RecordStore store) {}

package io.sealstore.transaction.checkpoint;

import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;

/** The state of a reader that a checkpoint holds. */
record CheckpointedState(Replayer replayer, RecordStore store) {
  /** Returns the approximate size of a checkpoint of this state. */
  long estimateBytes() {
    return replayer.getRowBytes() + RecordChunks.estimateBytes(store);
  }
}

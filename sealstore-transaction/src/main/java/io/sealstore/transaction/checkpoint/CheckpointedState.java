package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;

/** The state of a reader that checkpoints hold. */
record CheckpointedState(Replayer replayer, RecordStore store) {
  /** Returns an upper bound of the size of the records of {@code bucket} in a checkpoint. */
  long estimateBucketBytes(int bucket) {
    return RecordChunks.estimateBytes(
        store.getBucketRecordCount(bucket), store.getBucketDataBytes(bucket));
  }

  long estimateRecordBytes(BucketRange buckets) {
    long sizeBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      sizeBytes += estimateBucketBytes(bucket);
    }
    return sizeBytes;
  }

  /**
   * Returns this shard's part of a cycle's checkpoints. The largest bucket counts twice, because no
   * slice is smaller and a failed writer must repeat its slice.
   */
  long estimateCycleBytes(BucketRange buckets, int shardCount) {
    long maxBucketBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      maxBucketBytes = Math.max(maxBucketBytes, estimateBucketBytes(bucket));
    }
    long tableBytes = CheckpointPace.TABLE_CHECKPOINTS_PER_CYCLE * replayer.getRowBytes();
    return estimateRecordBytes(buckets) + maxBucketBytes + tableBytes / shardCount;
  }
}

package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;

/** The state of a reader that checkpoints hold. */
public record CheckpointedState(Replayer replayer, RecordStore store, VerdictArchive verdicts) {
  /** Returns an upper bound of the size of the records of {@code buckets} before compression. */
  long estimateRecordBytes(BucketRange buckets) {
    long sizeBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      sizeBytes += estimateBucketBytes(bucket);
    }
    return sizeBytes;
  }

  /**
   * Returns this shard's part of a full checkpoint. The largest bucket counts twice, because no
   * slice is smaller and a failed writer must repeat its slice. So do the tables.
   */
  long estimateCheckpointBytes(BucketRange buckets, int shardCount) {
    long sizeBytes = 2 * replayer.getRowBytes() / shardCount;
    long maxBucketBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      long bucketBytes = estimateBucketBytes(bucket);
      sizeBytes += bucketBytes;
      maxBucketBytes = Math.max(maxBucketBytes, bucketBytes);
    }
    return sizeBytes + maxBucketBytes;
  }

  private long estimateBucketBytes(int bucket) {
    return RecordBuffer.estimateBytes(
        store.getBucketRecordCount(bucket), store.getBucketDataBytes(bucket));
  }
}

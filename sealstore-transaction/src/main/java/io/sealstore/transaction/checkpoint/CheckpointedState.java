package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Topology;
import io.sealstore.transaction.file.RecordBuffer;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.ColdPartitions;
import io.sealstore.transaction.store.RecordStore;

/** The state of a reader that checkpoints hold. */
public record CheckpointedState(
    Replayer replayer, RecordStore store, ColdPartitions coldPartitions, VerdictArchive verdicts) {
  /** Returns an upper bound of the size of the records of {@code buckets} before compression. */
  long estimateRecordBytes(BucketRange buckets) {
    long sizeBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      sizeBytes += estimateBucketBytes(bucket);
    }
    return sizeBytes;
  }

  /**
   * Returns this shard's part of a full checkpoint, of which each stripe reserves an equal share.
   * The tables and the largest bucket are single files. So every stripe needs room for them, and
   * twice, because the old file or that of a failed writer stays while the new one is uploaded.
   */
  long estimateCheckpointBytes(BucketRange buckets, Topology topology) {
    long tableBytes = replayer.getRowBytes() / topology.shardCount();
    long sizeBytes = 2 * tableBytes;
    long maxBucketBytes = 0;
    for (int bucket = buckets.from(); bucket < buckets.to(); bucket++) {
      long bucketBytes = estimateBucketBytes(bucket);
      sizeBytes += bucketBytes;
      maxBucketBytes = Math.max(maxBucketBytes, bucketBytes);
    }
    long maxFileBytes = Math.max(tableBytes, maxBucketBytes);
    return sizeBytes + maxBucketBytes + 2 * maxFileBytes * (topology.stripeCount() - 1);
  }

  private long estimateBucketBytes(int bucket) {
    return RecordBuffer.estimateBytes(
        store.getBucketRecordCount(bucket), store.getBucketDataBytes(bucket));
  }
}

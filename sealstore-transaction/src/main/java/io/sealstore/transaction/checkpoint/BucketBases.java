package io.sealstore.transaction.checkpoint;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.store.ColdPartitions;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints from which evicted records are loaded (rule 11).
 *
 * <p>A bucket's <i>base</i> is the checkpoint that the catalog had at the eviction. A newer one has
 * the same records for the evicted partitions, unless it includes a write that is still deferred
 * here. Then the base stays. If its files are deleted meanwhile, it is <i>lost</i>, and the newest
 * checkpoint supplies the evicted records that no deferred write has replaced.
 */
final class BucketBases {
  private final CheckpointCatalog catalog;
  private final ColdPartitions partitions;
  private final @Nullable Checkpoint[] bases = new Checkpoint[BucketRange.BUCKET_COUNT];
  private final BitSet lostBuckets = new BitSet();

  BucketBases(CheckpointCatalog catalog, ColdPartitions partitions) {
    this.catalog = catalog;
    this.partitions = partitions;
  }

  /** A bucket without a deferred write takes the newest checkpoint. */
  Checkpoint getBase(int bucket) {
    updateBase(bucket);
    return Objects.requireNonNull(bases[bucket]);
  }

  /** Returns the checkpoint whose files a load of {@code bucket} reads. */
  Checkpoint getSource(int bucket) {
    return isLost(bucket) ? catalog.getCheckpoint(bucket) : getBase(bucket);
  }

  boolean isLost(int bucket) {
    updateBase(bucket);
    return lostBuckets.get(bucket);
  }

  /** Returns whether one scan can load both buckets. */
  boolean haveSameSource(int bucket, int otherBucket) {
    return getBase(bucket).offset() == getBase(otherBucket).offset()
        && getSource(bucket).offset() == getSource(otherBucket).offset();
  }

  void updateBase(int bucket) {
    Checkpoint newest = catalog.getCheckpoint(bucket);
    if (partitions.getFirstDeferredPosition(bucket) > Position.getSnapshotAt(newest.offset())) {
      bases[bucket] = newest;
      lostBuckets.clear(bucket);
    }
  }

  /** Returns whether the newest checkpoint of {@code bucket} lacks a file of {@code checkpoint}. */
  boolean isReplaced(int bucket, Checkpoint checkpoint) {
    return !catalog
        .getCheckpoint(bucket)
        .manifest()
        .files()
        .containsAll(checkpoint.manifest().files());
  }

  /** Storage nodes delete replaced files together. Returns whether any base is lost. */
  boolean markReplacedBasesLost() {
    for (int bucket = partitions.findDeferredBucket(0);
        bucket >= 0;
        bucket = partitions.findDeferredBucket(bucket + 1)) {
      if (!isLost(bucket) && isReplaced(bucket, getBase(bucket))) {
        lostBuckets.set(bucket);
      }
    }
    return lostBuckets.stream().anyMatch(this::isLost);
  }
}

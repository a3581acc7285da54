package io.sealstore.transaction.checkpoint;

import io.sealstore.protocol.BucketRange;
import java.util.BitSet;
import org.agrona.collections.LongHashSet;

/** The partitions that unanswered reads need, and that must therefore stay in memory. */
public final class PartitionsInUse {
  private final LongHashSet hashes = new LongHashSet();
  private final BitSet buckets = new BitSet();

  public void addPartition(long partitionHash) {
    hashes.add(partitionHash);
  }

  public void addBuckets(BucketRange range) {
    buckets.set(range.from(), range.to());
  }

  boolean containsPartition(long partitionHash) {
    return hashes.contains(partitionHash);
  }

  boolean containsBucket(int bucket) {
    return buckets.get(bucket);
  }
}

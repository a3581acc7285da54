package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;

/** One load of an evicted partition, which must bring back exactly the records that left. */
public final class PartitionLoad {
  private final ColdPartitions partitions;
  private final long partitionHash;
  private final KeySlice key = new KeySlice();
  private long digest;
  private boolean isEmpty = true;

  PartitionLoad(ColdPartitions partitions, long partitionHash) {
    this.partitions = partitions;
    this.partitionHash = partitionHash;
  }

  /** As {@link ColdPartitions#loadRecord}, but each record must arrive once. */
  public void loadRecord(
      long version,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    key.wrapPrefix(bytes, prefixOffset);
    key.setSortKey(sortKeyOffset, sortKeySize);
    digest += RecordTotals.hashRecord(key, version, bytes, valueOffset, valueSize, expiryMillis);
    isEmpty = false;
    partitions.loadRecord(
        version,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
  }

  /** Makes the partition resident, or throws if the files have returned other records. */
  public void finishLoad() {
    if (isEmpty) {
      throw createViolation(
          "the files have no record of the evicted partitionHash=%d", partitionHash);
    }
    partitions.finishPartition(partitionHash, digest);
  }
}

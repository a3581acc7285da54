package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.ScanResult;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the expired idempotency records of format version 1, which have no expiry time. It cycles
 * through a shard's partitions of those records, one page per call.
 */
final class Version1IdempotencyScan {
  private static final int PAGE_ROW_COUNT = 256;
  private static final int PAGE_BYTES = 64 << 10;

  private final List<Key> partitions;
  private int partitionIndex;
  private SortKeyRange range = SortKeyRange.ALL;

  Version1IdempotencyScan(BucketRange buckets) {
    this.partitions =
        IdempotencyRecord.listPartitions().stream()
            .filter(
                partition -> buckets.contains(BucketRange.getBucket(partition.getPartitionHash())))
            .toList();
  }

  List<Key> findExpiredKeys(RecordStore store, long snapshot, long nowMillis) {
    if (partitions.isEmpty()) {
      return List.of();
    }
    Key partition = partitions.get(partitionIndex);
    ScanResult page =
        store.scanPartition(
            partition, range, /* isReverse= */ false, snapshot, PAGE_ROW_COUNT, PAGE_BYTES);
    if (page.hasMore()) {
      range =
          new SortKeyRange(
              Arrays.copyOf(page.lastSortKey(), page.lastSortKey().length + 1), new byte[0]);
    } else {
      range = SortKeyRange.ALL;
      partitionIndex = (partitionIndex + 1) % partitions.size();
    }
    return page.rows().stream()
        .filter(row -> IdempotencyRecord.isExpiredVersion1(row.value(), nowMillis))
        .map(row -> partition.withSortKey(row.sortKey()))
        .toList();
  }
}

package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.Row;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Validity;
import io.sealstore.transaction.store.DueRecord;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.ScanResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the expired idempotency records of format version 1, which have no expiry time. It cycles
 * through a shard's partitions of those records, one page per call.
 */
final class Version1IdempotencyScan {
  private static final int PAGE_BYTES = 64 << 10;
  private static final long LIFETIME_MILLIS = Duration.ofHours(24).toMillis();

  private final List<Key> partitions;
  private int partitionIndex;
  private SortKeyRange range = SortKeyRange.ALL;
  private long dueMillis = Validity.NEVER;

  Version1IdempotencyScan(BucketRange buckets) {
    this.partitions =
        IdempotencyRecord.listPartitions().stream()
            .filter(
                partition -> buckets.contains(BucketRange.getBucket(partition.getPartitionHash())))
            .toList();
  }

  /** Returns the earliest expiry time that the scan has met since the previous one was reached. */
  long getDueMillis() {
    return dueMillis;
  }

  /** Returns those of the next {@code rowCount} records that expire by {@code timeMillis}. */
  List<DueRecord> findDueRecords(RecordStore store, long snapshot, long timeMillis, int rowCount) {
    if (partitions.isEmpty()) {
      return List.of();
    }
    Key partition = partitions.get(partitionIndex);
    ScanResult page =
        store.scanPartition(
            partition, range, /* isReverse= */ false, snapshot, rowCount, PAGE_BYTES);
    if (page.hasMore()) {
      range =
          new SortKeyRange(
              Arrays.copyOf(page.lastSortKey(), page.lastSortKey().length + 1), new byte[0]);
    } else {
      range = SortKeyRange.ALL;
      partitionIndex = (partitionIndex + 1) % partitions.size();
    }
    if (dueMillis <= timeMillis) {
      dueMillis = Validity.NEVER;
    }
    List<DueRecord> records = new ArrayList<>();
    for (Row row : page.rows()) {
      long expiryMillis = decodeExpiryMillis(row.value());
      if (expiryMillis <= timeMillis) {
        records.add(
            new DueRecord(partition.withSortKey(row.sortKey()), row.version(), expiryMillis));
      } else {
        dueMillis = Math.min(dueMillis, expiryMillis);
      }
    }
    return records;
  }

  /** A value of version 1 holds its client's time. Any other expires by itself. */
  private static long decodeExpiryMillis(byte[] value) {
    return value.length == 1 + Long.BYTES && value[0] == 1
        ? Math.clamp(ByteBuffer.wrap(value).getLong(1), 0, Validity.NEVER - LIFETIME_MILLIS)
            + LIFETIME_MILLIS
        : Validity.NEVER;
  }
}

package io.sealstore.tools.bulk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Delays the records that return to an earlier partition, and passes them on by partition. A reader
 * may have evicted it, and would otherwise load all of it again for each of them. The records of
 * one partition keep their order, and sorted input passes at once.
 */
final class PartitionGrouper {
  /** A collision only delays a record. */
  private static final int HASH_BIT_COUNT = 1 << 27;

  /** The heap of a record and of a group, beyond the key and the value. */
  private static final int OVERHEAD_BYTES = 256;

  private final long maxBytes;
  private final Consumer<BulkRecord> sink;
  private final BitSet earlierHashes = new BitSet();
  private final SequencedMap<Long, List<BulkRecord>> groupsByHash = new LinkedHashMap<>();
  private long sizeBytes;
  private long lastHash;

  /** Above {@code maxBytes} of delayed records, the oldest group goes to {@code sink}. */
  PartitionGrouper(long maxBytes, Consumer<BulkRecord> sink) {
    this.maxBytes = maxBytes;
    this.sink = sink;
  }

  void addRecord(BulkRecord record) {
    long hash = record.key().getPartitionHash();
    int bit = (int) hash & (HASH_BIT_COUNT - 1);
    if ((hash == lastHash || !earlierHashes.get(bit)) && !groupsByHash.containsKey(hash)) {
      sink.accept(record);
    } else {
      groupsByHash.computeIfAbsent(hash, _ -> new ArrayList<>()).add(record);
      sizeBytes += computeSizeBytes(record);
    }
    earlierHashes.set(bit);
    lastHash = hash;
    while (sizeBytes > maxBytes) {
      flushOldestGroup();
    }
  }

  void flushGroups() {
    while (!groupsByHash.isEmpty()) {
      flushOldestGroup();
    }
  }

  private void flushOldestGroup() {
    for (BulkRecord record : groupsByHash.pollFirstEntry().getValue()) {
      sizeBytes -= computeSizeBytes(record);
      sink.accept(record);
    }
  }

  private static long computeSizeBytes(BulkRecord record) {
    return (long) OVERHEAD_BYTES + record.key().getEncoded().length + record.value().length;
  }
}

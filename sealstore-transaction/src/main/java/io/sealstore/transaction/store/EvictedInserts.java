package io.sealstore.transaction.store;

import io.sealstore.protocol.KeyHashes;

/**
 * The records that were inserted above the horizon and have been evicted. A refresh searches by
 * hash and loads nothing, so it needs these to notice them. Hashes share slots, which can only
 * overstate a position.
 */
final class EvictedInserts {
  private final int slotCount;
  private long[] positions = {};
  private long maxPosition;

  /** {@code slotCount} is a power of two. The slots are allocated at their first use. */
  EvictedInserts(int slotCount) {
    this.slotCount = slotCount;
  }

  long getMaxPosition() {
    return maxPosition;
  }

  void addRecord(KeySlice key, long position) {
    if (positions.length == 0) {
      positions = new long[slotCount];
    }
    maxPosition = Math.max(maxPosition, position);
    long keyHash =
        KeyHashes.hashKey(key.partitionHash, key.bytes, key.sortKeyOffset, key.sortKeySize);
    positions[getSlot(keyHash)] = Math.max(positions[getSlot(keyHash)], position);
    positions[getSlot(key.partitionHash)] =
        Math.max(positions[getSlot(key.partitionHash)], position);
  }

  /** {@code hash} is that of a key or of a partition, and {@code snapshot} is readable. */
  boolean mayHaveInsertAfter(long hash, long snapshot) {
    return maxPosition > snapshot && positions[getSlot(hash)] > snapshot;
  }

  private int getSlot(long hash) {
    return (int) hash & (slotCount - 1);
  }
}

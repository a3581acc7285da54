package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The expiry times of the live records, in a binary min-heap outside the Java heap. A write leaves
 * the element of the overwritten version in place. Such stale elements are dropped when they are
 * due, or by later insertions once they are the majority.
 *
 * <pre>
 * element = i64 expiryMillis, i64 locator
 * </pre>
 */
final class ExpiryQueue {
  private static final int ELEMENT_BYTES = 2 * Long.BYTES;
  private static final int PAGE_BITS = 8;
  private static final int PAGE_BYTES = ELEMENT_BYTES << PAGE_BITS;

  /** Half of the examined elements are stale, so an insertion removes two on average. */
  private static final int EXAMINED_COUNT_PER_INSERTION = 4;

  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final LongList pages = new LongList();
  private final LongList matches = new LongList();
  private long elementCount;
  private long recordCount;
  private long examinedIndex;

  ExpiryQueue(SlabAllocator allocator, RecordIndex index) {
    this.allocator = allocator;
    this.index = index;
  }

  /** Returns the number of live records that have an expiry time. */
  long getRecordCount() {
    return recordCount;
  }

  /** Notes that a live record's expiry time has changed. Either may be {@code NO_EXPIRY}. */
  void updateExpiry(KeySlice key, long oldMillis, long newMillis) {
    if (oldMillis == newMillis) {
      return;
    }
    recordCount -= oldMillis != Mutation.NO_EXPIRY ? 1 : 0;
    if (newMillis != Mutation.NO_EXPIRY) {
      recordCount++;
      addElement(newMillis, RecordIndex.getLocator(key));
      removeStaleElements();
    }
  }

  /** Removes up to {@code maxCount} due elements, and returns the expiry times of their records. */
  Map<Key, Long> takeDueRecords(long nowMillis, int maxCount) {
    Map<Key, Long> records = new LinkedHashMap<>();
    for (int count = 0; count < maxCount && hasDueElement(nowMillis); count++) {
      findRecords(0);
      for (int matchIndex = 0; matchIndex < matches.size; matchIndex++) {
        records.put(
            Key.wrapEncoded(Records.copyEncodedKey(matches.values[matchIndex])), getMillis(0));
      }
      removeElement(0);
    }
    return records;
  }

  boolean hasDueElement(long nowMillis) {
    return elementCount > 0 && getMillis(0) <= nowMillis;
  }

  void addElement(long expiryMillis, long locator) {
    if (elementCount == (long) pages.size << PAGE_BITS) {
      pages.add(allocator.allocateBlock(PAGE_BYTES));
    }
    placeElement(elementCount++, expiryMillis, locator);
  }

  private void removeStaleElements() {
    for (int count = 0;
        count < EXAMINED_COUNT_PER_INSERTION && elementCount > 2 * recordCount;
        count++) {
      examinedIndex %= elementCount;
      findRecords(examinedIndex);
      if (matches.size == 0) {
        removeElement(examinedIndex);
      } else {
        examinedIndex++;
      }
    }
  }

  private void findRecords(long elementIndex) {
    matches.size = 0;
    index.collectExpiringRecords(getLocator(elementIndex), getMillis(elementIndex), matches);
  }

  private void removeElement(long elementIndex) {
    elementCount--;
    if (elementIndex != elementCount) {
      placeElement(elementIndex, getMillis(elementCount), getLocator(elementCount));
    }
    if (elementCount == (long) (pages.size - 1) << PAGE_BITS) {
      allocator.freeBlock(pages.values[--pages.size], PAGE_BYTES);
    }
  }

  /** Fills the free element {@code freeIndex}, and restores the heap order. */
  private void placeElement(long freeIndex, long expiryMillis, long locator) {
    long target = freeIndex;
    while (target > 0 && getMillis((target - 1) / 2) > expiryMillis) {
      target = moveElement((target - 1) / 2, target);
    }
    for (long child = 2 * target + 1; child < elementCount; child = 2 * target + 1) {
      if (child + 1 < elementCount && getMillis(child + 1) < getMillis(child)) {
        child++;
      }
      if (getMillis(child) >= expiryMillis) {
        break;
      }
      target = moveElement(child, target);
    }
    setElement(target, expiryMillis, locator);
  }

  /** Returns {@code source}, which is free afterwards. */
  private long moveElement(long source, long target) {
    setElement(target, getMillis(source), getLocator(source));
    return source;
  }

  private void setElement(long elementIndex, long expiryMillis, long locator) {
    NativeMemory.setLong(getAddress(elementIndex), expiryMillis);
    NativeMemory.setLong(getAddress(elementIndex) + Long.BYTES, locator);
  }

  private long getMillis(long elementIndex) {
    return NativeMemory.getLong(getAddress(elementIndex));
  }

  private long getLocator(long elementIndex) {
    return NativeMemory.getLong(getAddress(elementIndex) + Long.BYTES);
  }

  private long getAddress(long elementIndex) {
    return pages.values[(int) (elementIndex >>> PAGE_BITS)]
        + (elementIndex & ((1 << PAGE_BITS) - 1)) * ELEMENT_BYTES;
  }
}

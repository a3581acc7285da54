package io.sealstore.transaction.store;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The stored records that expire, in a 16-ary min-heap outside the Java heap. A record is
 * <i>due</i> for its purge at its expiry time, or at the log time of its write if that is later. So
 * a client that keeps writing past expiry times delays no other purge.
 *
 * <p>A write leaves the element of the overwritten version in place. Such stale elements are
 * dropped when they are due, or once they are the majority. A record may return to an earlier
 * expiry time, so an element also has a hash of its version, and its {@link Parity}, in bits of the
 * locator that the index ignores.
 *
 * <pre>
 * element = i64 dueMillis, i64 locator
 * </pre>
 */
final class ExpiryQueue {
  private static final int ELEMENT_BYTES = 2 * Long.BYTES;

  /** The children of an element are adjacent, so a removal waits for memory once per level. */
  private static final int CHILD_COUNT = 16;

  /** Unused elements before the root, with which the children of an element are aligned. */
  private static final int PADDING_COUNT = CHILD_COUNT - 1;

  /** A smaller heap stays in the cache, and needs no {@link RecentExpiries}. */
  static final int MIN_BUFFERED_COUNT = 2048;

  private static final int PAGE_BITS = 8;
  private static final int PAGE_BYTES = ELEMENT_BYTES << PAGE_BITS;

  /** Half of the examined elements are stale, so an insertion removes two on average. */
  private static final int EXAMINED_COUNT_PER_INSERTION = 4;

  private static final int EXAMINED_COUNT_PER_STEP = 1024;

  private static final long VERSION_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int VERSION_HASH_BITS = 23;
  private static final long VERSION_HASH_MASK = ((1L << VERSION_HASH_BITS) - 1) << 1;
  private static final long PARITY_MASK = 1L << (VERSION_HASH_BITS + 1);

  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final RecentExpiries recentElements = new RecentExpiries(this::addElement);
  private final LongList pages = new LongList();
  private final LongList matches = new LongList();
  private long elementCount;
  private long recordCount;
  private long examinedIndex;
  private LogTime time = LogTime.ZERO;

  ExpiryQueue(SlabAllocator allocator, RecordIndex index) {
    this.allocator = allocator;
    this.index = index;
  }

  /** Returns the number of stored records that have an expiry time. */
  long getRecordCount() {
    return recordCount;
  }

  /** Prepares the CPU cache for writes of the keys with {@code locators}. */
  void prefetchElements(LongList locators) {
    recentElements.prefetchSlots(locators);
  }

  /** Notes the write of a {@code version} that expires. */
  void addRecord(KeySlice key, long version, long expiryMillis) {
    recordCount++;
    // A record that is loaded after a reset of log time may have expired before it.
    boolean isDue =
        expiryMillis <= time.millis() || time.isEndedByReset(version, expiryMillis, key::copyKey);
    if (isDue || elementCount < MIN_BUFFERED_COUNT) {
      addElement(isDue ? time.millis() : expiryMillis, RecordIndex.getLocator(key), version);
    } else {
      recentElements.addElement(expiryMillis, RecordIndex.getLocator(key), version);
    }
    removeStaleElements(EXAMINED_COUNT_PER_INSERTION);
  }

  /** Notes that the stored {@code record} is about to be overwritten or deleted. */
  void removeRecord(KeySlice key, long record) {
    if (Records.getExpiryMillis(record) != Mutation.NO_EXPIRY) {
      recordCount--;
      recentElements.removeElement(RecordIndex.getLocator(key), Records.getVersion(record));
    }
  }

  void setLogTime(LogTime newTime) {
    boolean isReset = newTime.getResetPosition() != time.getResetPosition();
    time = newTime;
    if (isReset) {
      recentElements.evictIfDue(Long.MAX_VALUE);
      long maxMillis =
          time.resets().stream().mapToLong(LogTime.Reset::expiredMillis).max().orElse(0);
      lowerDueTimes(/* elementIndex= */ 0, maxMillis);
    }
  }

  /**
   * Makes the records due that expired before a reset of log time. A record that was written after
   * the reset, but restored before its replay, becomes due at its expiry time. A lowered element
   * moves only towards the root, among those that were already visited.
   */
  private void lowerDueTimes(long elementIndex, long maxMillis) {
    if (elementIndex >= elementCount || getMillis(elementIndex) > maxMillis) {
      return;
    }
    if (getMillis(elementIndex) > time.millis()) {
      findRecords(elementIndex);
      long dueMillis =
          Arrays.stream(matches.values, 0, matches.size)
              .map(record ->
                  hasReachedExpiry(record) ? time.millis() : Records.getExpiryMillis(record))
              .reduce(getMillis(elementIndex), Math::min);
      if (dueMillis < getMillis(elementIndex)) {
        placeElement(elementIndex, dueMillis, getLocator(elementIndex));
      }
    }
    for (int child = 1; child <= CHILD_COUNT; child++) {
      lowerDueTimes(CHILD_COUNT * elementIndex + child, maxMillis);
    }
  }

  /** Drops a bounded number of stale elements, and returns whether another call may drop more. */
  boolean reclaimElements() {
    long startCount = elementCount;
    removeStaleElements(EXAMINED_COUNT_PER_STEP);
    return elementCount < startCount;
  }

  /** Removes up to {@code maxCount} elements that are due by {@code timeMillis}. */
  List<DueRecord> takeDueRecords(long timeMillis, int maxCount) {
    var locators = new LongList();
    var dueTimes = new LongList();
    while (locators.size < maxCount && hasDueElement(timeMillis)) {
      dueTimes.add(getMillis(0));
      locators.add(getLocator(0));
      removeElement(0);
    }
    index.prefetchRecords(locators);
    // One commit can write a key twice, or two keys that the index does not tell apart.
    Set<DueRecord> records = new LinkedHashSet<>();
    for (int count = 0; count < locators.size; count++) {
      findRecords(locators.values[count], dueTimes.values[count]);
      for (int matchIndex = 0; matchIndex < matches.size; matchIndex++) {
        long record = matches.values[matchIndex];
        RecordChecksums.verifyHeader(record);
        Key key = Key.wrapEncoded(Records.copyEncodedKey(record));
        records.add(
            new DueRecord(key, Records.getVersion(record), Records.getExpiryMillis(record)));
      }
    }
    return List.copyOf(records);
  }

  /** Returns a lower bound of the queued due times. Drops a bounded number of stale elements. */
  long findEarliestMillis() {
    for (int count = 0; count < EXAMINED_COUNT_PER_STEP && elementCount > 0; count++) {
      findRecords(0);
      if (matches.size > 0) {
        break;
      }
      removeElement(0);
    }
    return Math.min(
        recentElements.getMinDueMillis(), elementCount == 0 ? Long.MAX_VALUE : getMillis(0));
  }

  boolean hasDueElement(long timeMillis) {
    recentElements.evictIfDue(timeMillis);
    return elementCount > 0 && getMillis(0) <= timeMillis;
  }

  private void addElement(long expiryMillis, long keyLocator, long version) {
    if (getPageCount(elementCount + 1) > pages.size) {
      pages.add(allocator.allocateBlock(PAGE_BYTES));
    }
    long locator = (keyLocator & ~VERSION_HASH_MASK) | hashVersion(version);
    placeElement(elementCount++, expiryMillis, locator);
  }

  private static long hashVersion(long version) {
    return ((version * VERSION_MULTIPLIER) >>> (Long.SIZE - VERSION_HASH_BITS)) << 1;
  }

  private void removeStaleElements(int examinedCount) {
    for (int count = 0; count < examinedCount && elementCount > 2 * recordCount; count++) {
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
    findRecords(getLocator(elementIndex), getMillis(elementIndex));
  }

  private void findRecords(long locator, long dueMillis) {
    matches.size = 0;
    index.collectExpiringRecords(locator, matches);
    int matchCount = 0;
    for (int matchIndex = 0; matchIndex < matches.size; matchIndex++) {
      long record = matches.values[matchIndex];
      if (hashVersion(Records.getVersion(record)) == (locator & VERSION_HASH_MASK)
          && (Records.getExpiryMillis(record) <= dueMillis || hasReachedExpiry(record))) {
        matches.values[matchCount++] = record;
      }
    }
    matches.size = matchCount;
  }

  private boolean hasReachedExpiry(long record) {
    long expiryMillis = Records.getExpiryMillis(record);
    return expiryMillis <= time.millis()
        || time.isEndedByReset(
            Records.getVersion(record),
            expiryMillis,
            () -> Key.wrapEncoded(Records.copyEncodedKey(record)));
  }

  private void removeElement(long elementIndex) {
    elementCount--;
    if (elementIndex != elementCount) {
      placeElement(elementIndex, getMillis(elementCount), getLocator(elementCount));
    }
    if (getPageCount(elementCount) < pages.size) {
      allocator.freeBlock(pages.values[--pages.size], PAGE_BYTES);
    }
  }

  /** Fills the free element {@code freeIndex}, and restores the heap order. */
  private void placeElement(long freeIndex, long expiryMillis, long locator) {
    long target = freeIndex;
    while (target > 0 && getMillis((target - 1) / CHILD_COUNT) > expiryMillis) {
      target = moveElement((target - 1) / CHILD_COUNT, target);
    }
    while (CHILD_COUNT * target + 1 < elementCount) {
      long child = findEarliestChild(target);
      if (getMillis(child) >= expiryMillis) {
        break;
      }
      target = moveElement(child, target);
    }
    setElement(target, expiryMillis, locator);
  }

  private long findEarliestChild(long parent) {
    long firstChild = CHILD_COUNT * parent + 1;
    int childCount = (int) Math.min(CHILD_COUNT, elementCount - firstChild);
    long address = getAddress(firstChild);
    int earliest = 0;
    long earliestMillis = Long.MAX_VALUE;
    long bits = 0;
    for (int child = 0; child < childCount; child++, address += ELEMENT_BYTES) {
      long millis = NativeMemory.getLong(address);
      bits ^= millis ^ NativeMemory.getLong(address + Long.BYTES);
      if (millis < earliestMillis) {
        earliest = child;
        earliestMillis = millis;
      }
    }
    Parity.verifyParity(bits);
    return firstChild + earliest;
  }

  /** Returns {@code source}, which is free afterwards. */
  private long moveElement(long source, long target) {
    setElement(target, getMillis(source), getLocator(source));
    return source;
  }

  private void setElement(long elementIndex, long expiryMillis, long locator) {
    NativeMemory.setLong(getAddress(elementIndex), expiryMillis);
    long parity = (Long.bitCount(expiryMillis ^ locator) & 1) * PARITY_MASK;
    NativeMemory.setLong(getAddress(elementIndex) + Long.BYTES, locator ^ parity);
  }

  private long getMillis(long elementIndex) {
    long expiryMillis = NativeMemory.getLong(getAddress(elementIndex));
    Parity.verifyParity(expiryMillis ^ getLocator(elementIndex));
    return expiryMillis;
  }

  /** Every caller also calls {@link #getMillis}, which verifies the element. */
  private long getLocator(long elementIndex) {
    return NativeMemory.getLong(getAddress(elementIndex) + Long.BYTES);
  }

  long getAddress(long elementIndex) {
    long paddedIndex = PADDING_COUNT + elementIndex;
    return pages.values[(int) (paddedIndex >>> PAGE_BITS)]
        + (paddedIndex & ((1 << PAGE_BITS) - 1)) * ELEMENT_BYTES;
  }

  private static long getPageCount(long count) {
    return count == 0 ? 0 : ((PADDING_COUNT + count - 1) >>> PAGE_BITS) + 1;
  }
}

package io.sealstore.transaction.store;

/**
 * A direct-mapped table of the newest elements of an {@link ExpiryQueue}. Most holds are paid for
 * or released within milliseconds, and their elements then end here. In the heap, each would cost a
 * lookup of its record and a removal, about ten cache misses.
 */
final class RecentExpiries {
  /** Receives the elements that leave the table although their records are still stored. */
  interface Sink {
    void addElement(long dueMillis, long keyLocator, long version);
  }

  private static final int SLOT_BITS = 14;

  // The fields of a slot. Its version is 0 if it is free.
  private static final int VERSION = 0;
  private static final int LOCATOR = 1;
  private static final int DUE_MILLIS = 2;
  private static final int FIELD_COUNT = 3;

  private final Sink sink;
  private long[] fields = {};
  private long minDueMillis = Long.MAX_VALUE;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedBits;

  RecentExpiries(Sink sink) {
    this.sink = sink;
  }

  /** Returns a lower bound of the elements' due times. */
  long getMinDueMillis() {
    return minDueMillis;
  }

  /** Loads the slots of {@code keyLocators} into the CPU cache. */
  void prefetchSlots(LongList keyLocators) {
    long bits = 0;
    for (int index = 0; fields.length > 0 && index < keyLocators.size; index++) {
      int offset = getOffset(keyLocators.values[index]);
      bits ^= fields[offset] ^ fields[offset + FIELD_COUNT - 1];
    }
    loadedBits = bits;
  }

  void addElement(long dueMillis, long keyLocator, long version) {
    if (fields.length == 0) {
      fields = new long[FIELD_COUNT << SLOT_BITS];
    }
    int offset = getOffset(keyLocator);
    evictElement(offset);
    fields[offset + VERSION] = version;
    fields[offset + LOCATOR] = keyLocator;
    fields[offset + DUE_MILLIS] = dueMillis;
    minDueMillis = Math.min(minDueMillis, dueMillis);
  }

  /** Drops the element of an overwritten {@code version}, if it is still here. */
  void removeElement(long keyLocator, long version) {
    int offset = getOffset(keyLocator);
    if (fields.length > 0
        && fields[offset + VERSION] == version
        && fields[offset + LOCATOR] == keyLocator) {
      fields[offset + VERSION] = 0;
    }
  }

  /** Evicts all elements if one may be due by {@code timeMillis}. */
  void evictIfDue(long timeMillis) {
    if (minDueMillis <= timeMillis) {
      for (int offset = 0; offset < fields.length; offset += FIELD_COUNT) {
        evictElement(offset);
      }
      minDueMillis = Long.MAX_VALUE;
    }
  }

  private void evictElement(int offset) {
    long version = fields[offset + VERSION];
    if (version != 0) {
      fields[offset + VERSION] = 0;
      sink.addElement(fields[offset + DUE_MILLIS], fields[offset + LOCATOR], version);
    }
  }

  private static int getOffset(long keyLocator) {
    return FIELD_COUNT * (int) (keyLocator >>> (Long.SIZE - SLOT_BITS));
  }
}

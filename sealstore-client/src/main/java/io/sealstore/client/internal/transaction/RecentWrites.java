package io.sealstore.client.internal.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Retains the writes of one thread's latest commits for their {@link LastCommit}. Those of
 * thousands of clients would lengthen each garbage collection.
 */
final class RecentWrites {
  static final int CAPACITY = 256;

  private final @Nullable WriteBuffer[] ring = new WriteBuffer[CAPACITY];
  private long addedCount;

  /** Returns the number for {@link #findWrites}. */
  long addWrites(WriteBuffer writes) {
    ring[(int) (addedCount % CAPACITY)] = writes;
    return addedCount++;
  }

  @Nullable WriteBuffer findWrites(long number) {
    return addedCount - number <= CAPACITY ? ring[(int) (number % CAPACITY)] : null;
  }
}

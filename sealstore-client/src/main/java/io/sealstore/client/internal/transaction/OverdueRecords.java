package io.sealstore.client.internal.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import java.util.HashSet;
import java.util.Set;

/**
 * The records that a transaction has read, and that existed and were overdue at its first barrier
 * (rule 13). A later read waits for such a record's delete, but returns it from the earlier
 * snapshot. They are finitely many, so one further attempt for each starves no transaction.
 */
final class OverdueRecords {
  private final long barrierSnapshot;
  private final long barrierNanos;
  private Set<Key> keys = Set.of();

  OverdueRecords(long barrierSnapshot, long barrierNanos) {
    this.barrierSnapshot = barrierSnapshot;
    this.barrierNanos = barrierNanos;
  }

  /** {@code overdueMillis} is of {@code nowNanos}. */
  boolean wasOverdueAtBarrier(long version, long expiryMillis, long overdueMillis, long nowNanos) {
    return version <= barrierSnapshot
        && wasOverdueAt(barrierNanos, expiryMillis, overdueMillis, nowNanos);
  }

  /** {@code overdueMillis} is of {@code nowNanos}. */
  static boolean wasOverdueAt(
      long timeNanos, long expiryMillis, long overdueMillis, long nowNanos) {
    return expiryMillis != Mutation.NO_EXPIRY
        && expiryMillis <= overdueMillis - NANOSECONDS.toMillis(nowNanos - timeNanos);
  }

  /** Returns whether the record {@code key} is new among these. */
  boolean tryAddRecord(Key key) {
    if (keys.isEmpty()) {
      keys = new HashSet<>();
    }
    return keys.add(key);
  }
}

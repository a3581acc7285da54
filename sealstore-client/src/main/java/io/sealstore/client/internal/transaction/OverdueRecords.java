package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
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

  long getBarrierNanos() {
    return barrierNanos;
  }

  boolean existedAtBarrier(long version) {
    return version <= barrierSnapshot;
  }

  /** Returns whether the record {@code key} is new among these. */
  boolean tryAddRecord(Key key) {
    if (keys.isEmpty()) {
      keys = new HashSet<>();
    }
    return keys.add(key);
  }
}

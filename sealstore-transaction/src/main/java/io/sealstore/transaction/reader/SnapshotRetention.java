package io.sealstore.transaction.reader;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tracks the lowest snapshot that was current or renewed within the retention time. Discarding the
 * older ones returns the undo log's memory and purges tombstones when the write rate is low.
 */
final class SnapshotRetention {
  private record Sample(long timeNanos, long snapshot) {}

  private final long retentionNanos;

  /** Ascending in time and in snapshot, so the first is the minimum of the sliding window. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private long lowestRenewedSnapshot = Long.MAX_VALUE;

  SnapshotRetention(long retentionNanos) {
    this.retentionNanos = retentionNanos;
  }

  void renewSnapshot(long snapshot) {
    lowestRenewedSnapshot = Math.min(lowestRenewedSnapshot, snapshot);
  }

  /** Records the current snapshot. */
  void addSample(long nowNanos, long currentSnapshot) {
    long snapshot = Math.min(currentSnapshot, lowestRenewedSnapshot);
    lowestRenewedSnapshot = Long.MAX_VALUE;
    while (!samples.isEmpty() && samples.getLast().snapshot() >= snapshot) {
      samples.removeLast();
    }
    samples.addLast(new Sample(nowNanos, snapshot));
    while (nowNanos - samples.getFirst().timeNanos() > retentionNanos) {
      samples.removeFirst();
    }
  }

  /** Returns the lowest snapshot of the {@code ageNanos} up to the last sample. */
  long findLowestSnapshot(long ageNanos) {
    long startNanos = samples.getLast().timeNanos() - ageNanos;
    return samples.stream()
        .filter(sample -> sample.timeNanos() - startNanos >= 0)
        .findFirst()
        .orElseThrow()
        .snapshot();
  }
}

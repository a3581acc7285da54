package io.sealstore.transaction.reservation;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Predicts how long a reservation would wait. The transactions that both read and write a key, or a
 * range, go one at a time, so the wait is their number times the length of a recent turn.
 */
final class WaitEstimator {
  /** The inverse of the weight that the newest turn has in the average. */
  private static final int SMOOTHING = 16;

  /** One holder's pause would otherwise count once for every sixteenth waiter. */
  private static final int MAX_SAMPLE_FACTOR = 4;

  /** Until so many holders in a row have written, the next may well dismiss the whole queue. */
  private static final int MIN_SAMPLE_COUNT = 4;

  private static final class Backlog {
    final int[] countsByPriority = new int[Reservation.PRIORITY_COUNT];
    long turnNanos;
    long maxAttemptNanos;
    int sampleCount;
  }

  private final Long2ObjectHashMap<Backlog> backlogsByHash = new Long2ObjectHashMap<>();

  /** Returns 0 during the first turns, which are slowed by the burst that started the queue. */
  long estimateWaitNanos(Reservation reservation, long[] hashes) {
    long waitNanos = 0;
    for (long hash : hashes) {
      Backlog backlog = backlogsByHash.get(hash);
      if (backlog != null && backlog.sampleCount >= SMOOTHING) {
        int earlierCount =
            Arrays.stream(backlog.countsByPriority).skip(reservation.priorityLevel).sum();
        waitNanos = Math.max(waitNanos, earlierCount * backlog.turnNanos);
      }
    }
    return waitNanos;
  }

  /** Returns the longest attempt that has asked to join the queues of {@code arrival}. */
  long recordAttempt(Reservation arrival) {
    long maxAttemptNanos = 0;
    for (long hash : arrival.updatedHashes) {
      Backlog backlog = backlogsByHash.get(hash);
      if (backlog != null) {
        backlog.maxAttemptNanos = Math.max(backlog.maxAttemptNanos, arrival.getAttemptNanos());
        maxAttemptNanos = Math.max(maxAttemptNanos, backlog.maxAttemptNanos);
      }
    }
    return maxAttemptNanos;
  }

  /** Returns whether the recent holders of a key that {@code holder} updates have all written. */
  boolean isSerial(Reservation holder) {
    return Arrays.stream(holder.updatedHashes).anyMatch(this::isSerial);
  }

  boolean isSerial(long hash) {
    Backlog backlog = backlogsByHash.get(hash);
    return backlog != null && backlog.sampleCount >= MIN_SAMPLE_COUNT;
  }

  void addReservation(Reservation reservation) {
    for (long hash : reservation.updatedHashes) {
      backlogsByHash.computeIfAbsent(hash, (long _) -> new Backlog())
          .countsByPriority[reservation.priorityLevel]++;
    }
  }

  void removeReservation(Reservation reservation) {
    for (long hash : reservation.updatedHashes) {
      int[] counts = requireNonNull(backlogsByHash.get(hash)).countsByPriority;
      counts[reservation.priorityLevel]--;
      if (Arrays.stream(counts).sum() == 0) {
        backlogsByHash.remove(hash);
      }
    }
  }

  void recordUnusedTurn(Reservation holder) {
    for (long hash : holder.updatedHashes) {
      requireNonNull(backlogsByHash.get(hash)).sampleCount = 0;
    }
  }

  void recordTurn(Reservation holder, long turnNanos) {
    for (long hash : holder.updatedHashes) {
      Backlog backlog = requireNonNull(backlogsByHash.get(hash));
      backlog.sampleCount = Math.min(backlog.sampleCount + 1, SMOOTHING);
      long sampleNanos =
          backlog.sampleCount == SMOOTHING
              ? Math.min(turnNanos, MAX_SAMPLE_FACTOR * backlog.turnNanos)
              : turnNanos;
      backlog.turnNanos += (sampleNanos - backlog.turnNanos) / backlog.sampleCount;
    }
  }
}

package io.sealstore.transaction.reservation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.transaction.reservation.Reservation.Access;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reservations whose attempts could make others time out. Each lasts only as long as those that
 * arrive after it have the time to wait.
 */
final class LongAttempts {
  static final long THRESHOLD_NANOS = SECONDS.toNanos(2);

  private final AccessIndex reads = new AccessIndex();
  private final AccessIndex writes = new AccessIndex();

  static boolean isLong(Reservation reservation) {
    return reservation.getAttemptNanos() > THRESHOLD_NANOS;
  }

  void addReservation(Reservation reservation) {
    if (isLong(reservation)) {
      reads.addAccesses(reservation.reads);
      writes.addAccesses(reservation.writes);
    }
  }

  void removeReservation(Reservation reservation) {
    if (isLong(reservation)) {
      reads.removeAccesses(reservation.reads);
      writes.removeAccesses(reservation.writes);
    }
  }

  /** Returns one that is not suspended itself, and that {@code waiter} must follow. */
  @Nullable Reservation findBlocker(Reservation waiter) {
    for (Reservation predecessor : findPredecessors(waiter).reversed()) {
      if (!predecessor.isSuspended) {
        return predecessor;
      }
    }
    return null;
  }

  /** Returns for how long those before {@code waiter} are expected to run. */
  long estimateWaitNanos(Reservation waiter, long nowNanos) {
    long waitNanos = 0;
    for (Reservation predecessor : findPredecessors(waiter)) {
      waitNanos +=
          predecessor.isSuspended ? 0 : Math.max(0, getRemainingNanos(predecessor, nowNanos));
    }
    return waitNanos;
  }

  /**
   * Returns those that must end so that the others delay {@code waiter} by at most {@code
   * maxWaitNanos}, and from its preemption time on those that are overdue. All have its priority.
   */
  List<Reservation> findExcess(Reservation waiter, long maxWaitNanos, long nowNanos) {
    List<Reservation> excess = new ArrayList<>();
    long waitNanos = 0;
    for (Reservation predecessor : findPredecessors(waiter)) {
      if (predecessor.priorityLevel != waiter.priorityLevel) {
        continue;
      }
      long remainingNanos = getRemainingNanos(predecessor, nowNanos);
      boolean isOverdue = remainingNanos < -LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
      if (waitNanos + Math.max(0, remainingNanos) > maxWaitNanos
          || (isOverdue && nowNanos - waiter.preemptionNanos >= 0)) {
        excess.add(predecessor);
      } else {
        waitNanos += Math.max(0, remainingNanos);
      }
    }
    return excess;
  }

  private static long getRemainingNanos(Reservation reservation, long nowNanos) {
    return reservation.getAttemptNanos()
        - (reservation.isHolder() ? nowNanos - reservation.grantNanos : 0);
  }

  private List<Reservation> findPredecessors(Reservation waiter) {
    if (reads.isEmpty() && writes.isEmpty()) {
      return List.of();
    }
    return Stream.concat(findOwners(reads, waiter.writes), findOwners(writes, waiter.reads))
        .filter(owner -> owner.rank < waiter.rank)
        .distinct()
        .sorted(Comparator.comparingLong(owner -> owner.rank))
        .toList();
  }

  private static Stream<Reservation> findOwners(AccessIndex index, List<Access> accesses) {
    return accesses.stream()
        .flatMap(access -> index.getAccesses(access.hash()).stream().filter(access::overlaps))
        .map(Access::owner);
  }
}

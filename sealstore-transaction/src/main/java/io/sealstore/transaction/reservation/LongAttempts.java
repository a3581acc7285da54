package io.sealstore.transaction.reservation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.transaction.reservation.Reservation.Access;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

  /**
   * Returns those that must end so that the others delay {@code arrival} by at most {@code
   * maxWaitNanos}. Only an expiry ends one of a higher priority.
   */
  List<Reservation> findExcess(Reservation arrival, long maxWaitNanos, long nowNanos) {
    if (reads.isEmpty() && writes.isEmpty()) {
      return List.of();
    }
    List<Reservation> blockers =
        Stream.concat(findOwners(reads, arrival.writes), findOwners(writes, arrival.reads))
            .filter(owner -> owner.rank < arrival.rank)
            .filter(
                owner -> owner.priorityLevel == arrival.priorityLevel || arrival.claim.isExpiry())
            .distinct()
            .sorted(Comparator.comparingLong(owner -> owner.rank))
            .toList();
    List<Reservation> excess = new ArrayList<>();
    long waitNanos = 0;
    for (Reservation blocker : blockers) {
      long elapsedNanos = blocker.isHolder() ? nowNanos - blocker.grantNanos : 0;
      long remainingNanos = Math.max(0, blocker.getAttemptNanos() - elapsedNanos);
      if (waitNanos + remainingNanos > maxWaitNanos) {
        excess.add(blocker);
      } else {
        waitNanos += remainingNanos;
      }
    }
    return excess;
  }

  private static Stream<Reservation> findOwners(AccessIndex index, List<Access> accesses) {
    return accesses.stream()
        .flatMap(access -> index.getAccesses(access.hash()).stream().filter(access::overlaps))
        .map(Access::owner);
  }
}

package io.sealstore.transaction.reservation;

import static java.util.Objects.requireNonNull;

import io.sealstore.transaction.reservation.Reservation.Access;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Reads or writes of reservations by hash, each hash's in the order of their ranks. */
final class AccessIndex {
  private static final Comparator<Access> BY_RANK =
      Comparator.<Access>comparingLong(access -> access.owner().rank)
          .thenComparingLong(access -> access.owner().arrivalIndex)
          .thenComparingInt(Access::index);

  private final Long2ObjectHashMap<NavigableSet<Access>> accessesByHash =
      new Long2ObjectHashMap<>();

  boolean isEmpty() {
    return accessesByHash.isEmpty();
  }

  void addAccesses(List<Access> accesses) {
    for (Access access : accesses) {
      accessesByHash.computeIfAbsent(access.hash(), (long _) -> new TreeSet<>(BY_RANK)).add(access);
    }
  }

  void removeAccesses(List<Access> accesses) {
    for (Access access : accesses) {
      NavigableSet<Access> others = requireNonNull(accessesByHash.get(access.hash()));
      others.remove(access);
      if (others.isEmpty()) {
        accessesByHash.remove(access.hash());
      }
    }
  }

  /** Returns whether a reservation below {@code rank} has an access of {@code hash}. */
  boolean hasAccessBelow(long hash, long rank) {
    NavigableSet<Access> accesses = accessesByHash.get(hash);
    return accesses != null && accesses.first().owner().rank < rank;
  }

  NavigableSet<Access> getAccesses(long hash) {
    NavigableSet<Access> accesses = accessesByHash.get(hash);
    return accesses == null ? Collections.emptyNavigableSet() : accesses;
  }

  /**
   * Returns whether {@code access} would be the last of its priority, behind one that it overlaps.
   */
  boolean isBehindAll(Access access) {
    NavigableSet<Access> others = getAccesses(access.hash());
    Access previous = others.isEmpty() ? null : others.lower(access);
    if (previous == null || !previous.overlaps(access)) {
      return false;
    }
    Access next = others.higher(access);
    return next == null || next.owner().priorityLevel < access.owner().priorityLevel;
  }

  /**
   * Returns the last reservation before the owner of {@code accesses} that overlaps one of them, or
   * {@code latest} if that is later.
   */
  @Nullable Reservation findLastOverlap(List<Access> accesses, @Nullable Reservation latest) {
    for (Access access : accesses) {
      NavigableSet<Access> others = accessesByHash.get(access.hash());
      if (others == null) {
        continue;
      }
      for (Access other : others.headSet(access, false).descendingSet()) {
        if (latest != null && other.owner().rank <= latest.rank) {
          break;
        }
        if (other.owner().rank < access.owner().rank && other.overlaps(access)) {
          latest = other.owner();
        }
      }
    }
    return latest;
  }
}

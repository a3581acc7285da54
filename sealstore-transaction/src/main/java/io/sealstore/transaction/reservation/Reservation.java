package io.sealstore.transaction.reservation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.stream.Collectors.groupingBy;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One transaction in the {@link ReservationQueue}. It waits, and then it holds its reads. */
final class Reservation {
  static final int PRIORITY_COUNT = Priority.values().length;

  /** Leaves room below for the arrival order, so that a higher priority has a lower rank. */
  private static final int PRIORITY_SHIFT = 60;

  private static final long LAST_ARRIVAL = (1L << PRIORITY_SHIFT) - 1;

  /**
   * A read or a write, under the hash of a key or of a partition. Under that of a partition, a read
   * has a {@code range}, and a write has a {@code key} or stands for any key.
   */
  record Access(
      Reservation owner, int index, long hash, @Nullable SortKeyRange range, @Nullable Key key) {
    /** Returns whether this access and {@code other} are a read and a write of the same key. */
    boolean overlaps(Access other) {
      SortKeyRange read = range != null ? range : other.range;
      Key written = key != null ? key : other.key;
      return read == null
          || written == null
          || read.contains(
              written.getEncoded(), written.getSortKeyOffset(), written.getSortKeySize());
    }
  }

  final long id;

  /** A reservation waits only for those of a lower rank, so there is no deadlock. */
  long rank;

  final long arrivalIndex;

  /** Whether no earlier reservation read what this one writes when it arrived. */
  boolean isShared;

  /**
   * Whether the filter has refused this holder's record, so that its next request is a new claim.
   */
  boolean isRefused;

  /**
   * Whether this waiter blocks nobody, because it is new, will get no turn, or follows a long
   * attempt. Otherwise the writers of its other keys would wait for its blocker too.
   */
  boolean isSuspended = true;

  /** Whether its claim says so, or it has waited for a long attempt. */
  boolean isStarving;

  final int priorityLevel;
  final Claim claim;
  final List<Access> reads = new ArrayList<>();
  final List<Access> writes = new ArrayList<>();

  /** The keys that it reads and writes, and the partitions in whose ranges it writes. */
  final long[] updatedHashes;

  /** The reservations whose {@link #blocker} is this one. */
  final Set<Reservation> followers = new LinkedHashSet<>();

  /** The last reservation before this one that overlaps it, or null if this one is a holder. */
  @Nullable Reservation blocker;

  Peer gateway;
  long grantNanos;

  /** The end of a holder's lease, or the last time at which a waiter has use for a grant. */
  long deadlineNanos;

  /** From then on this waiter ends the long attempts that are overdue, or outlast its deadline. */
  long preemptionNanos;

  long lastRequestNanos;

  @SuppressWarnings("EnumOrdinal") // Priorities are declared in ascending order.
  Reservation(Peer gateway, ReserveRequest request, long arrivalIndex) {
    this.id = request.reservationId();
    this.priorityLevel = request.priority().ordinal();
    this.rank = computeRank(priorityLevel, arrivalIndex);
    this.arrivalIndex = arrivalIndex;
    this.claim = request.claim();
    this.isStarving = claim.isStarving();
    this.gateway = gateway;
    for (long hash : Arrays.stream(claim.reads().keyHashes()).distinct().toArray()) {
      reads.add(new Access(this, reads.size(), hash, null, null));
    }
    for (RangeRead read : claim.reads().ranges()) {
      reads.add(new Access(this, reads.size(), read.partitionHash(), read.range(), null));
    }
    for (Key key : claim.writes()) {
      writes.add(new Access(this, writes.size(), key.getHash(), null, null));
      writes.add(new Access(this, writes.size(), key.getPartitionHash(), null, key));
    }
    for (long hash : claim.refusedHashes()) {
      writes.add(new Access(this, writes.size(), hash, null, null));
    }
    this.updatedHashes = findUpdatedHashes();
  }

  /** Returns the rank of a record without a reservation. */
  static long computeLastRank(int priorityLevel) {
    return computeRank(priorityLevel, LAST_ARRIVAL);
  }

  boolean isHolder() {
    return blocker == null;
  }

  long getAttemptNanos() {
    return MICROSECONDS.toNanos(claim.attemptMicros());
  }

  int getAccessCount() {
    return reads.size() + writes.size();
  }

  private long[] findUpdatedHashes() {
    Map<Long, List<Access>> writesByHash = writes.stream().collect(groupingBy(Access::hash));
    return reads.stream()
        .filter(read ->
            writesByHash.getOrDefault(read.hash(), List.of()).stream().anyMatch(read::overlaps))
        .mapToLong(Access::hash)
        .distinct()
        .toArray();
  }

  private static long computeRank(int priorityLevel, long arrivalIndex) {
    return arrivalIndex - ((long) priorityLevel << PRIORITY_SHIFT);
  }
}

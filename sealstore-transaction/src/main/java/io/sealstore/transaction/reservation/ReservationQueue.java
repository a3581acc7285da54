package io.sealstore.transaction.reservation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveReply.Status;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.ReaderMessage.RelayedRelease;
import io.sealstore.protocol.message.ReaderMessage.RelayedReserve;
import io.sealstore.protocol.message.ReaderMessage.ReservationDecision;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.reservation.Reservation.Access;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets contending transactions take turns, by priority and then in the order of arrival. A
 * reservation is granted once no earlier one reads what it writes or writes what it reads. The
 * filter then refuses writes to its reads until its record passes, its client releases it, or its
 * lease ends. A holder whose own record is refused keeps its rank, so it waits for finitely many
 * others. All of this is advisory (rule 9), so any part of the state may be lost.
 */
public final class ReservationQueue {
  private static final int MAX_ACCESS_COUNT = 1 << 18;

  /** A live waiter repeats its request after each long poll. */
  private static final long MAX_SILENCE_NANOS = 2 * ReserveReply.MAX_POLL_NANOS;

  private final Environment environment;
  private final OnDemandTimer sweepTimer;
  private final Map<Long, Reservation> reservationsById = new LinkedHashMap<>();
  private final AccessIndex reads = new AccessIndex();
  private final AccessIndex writes = new AccessIndex();
  private final HeldReads heldReads = new HeldReads();
  private final LongAttempts longAttempts = new LongAttempts();
  private final WaitEstimator estimator = new WaitEstimator();
  private final Metrics.Counter grantCounter;
  private final Metrics.Counter refusalCounter;
  private final Metrics.Counter expiryCounter;
  private final Metrics.Counter overflowCounter;
  private long arrivalCount;
  private int accessCount;

  /** Of the last record that passed the filter. A grant's reads must include it. */
  private long lastPosition;

  public ReservationQueue(Environment environment) {
    Metrics metrics = environment.getMetrics();
    this.environment = environment;
    this.sweepTimer = new OnDemandTimer(environment, this::removeExpiredReservations);
    this.grantCounter = metrics.getCounter("filter_reservations", "Reservations granted");
    this.refusalCounter =
        metrics.getCounter("filter_reservation_refusals", "Records that wrote a reserved key");
    this.expiryCounter =
        metrics.getCounter("filter_reservation_expiries", "Reservations with no attempt in time");
    this.overflowCounter =
        metrics.getCounter(
            "filter_reservation_overflows", "Transactions refused for the length of a queue");
    metrics.setGauge(
        "filter_queued_transactions",
        "Transactions that hold or await a reservation",
        reservationsById::size);
    environment.addMessageHandler(
        RelayedReserve.class, (gateway, relayed) -> handleRequest(gateway, relayed.request()));
    environment.addMessageHandler(
        RelayedRelease.class, (_, relayed) -> handleRelease(relayed.release()));
    environment.addDisconnectHandler(this::handleDisconnect);
  }

  /** Returns a refusal if {@code record} writes what a holder with precedence has read. */
  public @Nullable Outcome findRefusal(
      ConflictSection section, RecordView record, int priorityLevel, long reservationId) {
    if (heldReads.isEmpty()) {
      return null;
    }
    Reservation own = findReservation(reservationId);
    long rank = own == null ? Reservation.computeLastRank(priorityLevel) : own.rank;
    Outcome refusal = heldReads.findRefusal(section, record, rank);
    if (refusal != null) {
      refusalCounter.increment();
      if (own != null && own.isHolder()) {
        own.isRefused = true;
      }
    }
    return refusal;
  }

  /**
   * Returns whether transactions take turns at the key or partition, so that a retry would lose.
   */
  public boolean isSerial(long hash) {
    return estimator.isSerial(hash);
  }

  /** A record has passed the filter, which ends its reservation if it has one. */
  public void handlePassedRecord(long position, long reservationId) {
    lastPosition = position;
    Reservation own = findReservation(reservationId);
    if (own == null) {
      return;
    }
    if (own.isHolder() && !LongAttempts.isLong(own)) {
      estimator.recordTurn(own, environment.getNanoTime() - own.grantNanos);
    }
    if (own.isHolder() && !estimator.isSerial(own)) {
      // The write may have taken the seat that the others wait for.
      removeWithWaiters(own, waiter -> !waiter.isStarving);
    } else {
      removeReservation(own);
    }
  }

  private @Nullable Reservation findReservation(long id) {
    return id == Contention.NO_RESERVATION ? null : reservationsById.get(id);
  }

  private void handleRequest(Peer gateway, ReserveRequest request) {
    Reservation known = reservationsById.get(request.reservationId());
    if (known == null) {
      addReservation(gateway, request, /* replaced= */ null);
    } else if (known.isRefused) {
      // In this order, the followers of the old claim find the new one.
      addReservation(gateway, request, known);
      removeReservation(known);
    } else {
      known.gateway = gateway;
      known.lastRequestNanos = environment.getNanoTime();
      if (known.isHolder()) {
        sendDecision(known, Status.GRANTED);
      }
    }
  }

  private void addReservation(
      Peer gateway, ReserveRequest request, @Nullable Reservation replaced) {
    long nowNanos = environment.getNanoTime();
    var reservation = new Reservation(gateway, request, ++arrivalCount);
    reservation.lastRequestNanos = nowNanos;
    long timeoutNanos = MILLISECONDS.toNanos(Math.max(0, request.timeoutMillis()));
    // Without slack, the last grant would end in a timeout, and the refusal would come after one.
    long slackNanos = timeoutNanos / 8;
    reservation.deadlineNanos =
        nowNanos
            + MILLISECONDS.toNanos(request.remainingMillis())
            - reservation.getAttemptNanos()
            - slackNanos;
    if (replaced != null) {
      reservation.rank = replaced.rank;
    } else if (mayHold(reservation)) {
      joinWaitingReaders(reservation);
    }
    long maxLongWaitNanos = timeoutNanos / 2;
    reservation.preemptionNanos = nowNanos + maxLongWaitNanos;
    if (replaced == null) {
      dismissLongAttempts(reservation, maxLongWaitNanos);
    }
    Reservation blocker = findBlocker(reservation);
    if (blocker == null && !mayHold(reservation)) {
      sendDecision(reservation, Status.DISMISSED);
      return;
    }
    // All leave time for two of the slowest attempts, or a full queue would admit only fast
    // clients.
    long maxWaitNanos =
        Math.clamp(
            timeoutNanos - slackNanos - 2 * estimator.recordAttempt(reservation),
            timeoutNanos / 2,
            timeoutNanos / 4 * 3);
    long waitNanos = estimator.estimateWaitNanos(reservation, reservation.updatedHashes);
    boolean isQueueTooLong =
        waitNanos > maxWaitNanos
            || waitNanos + longAttempts.estimateWaitNanos(reservation, nowNanos)
                > timeoutNanos / 4 * 3;
    boolean isEstimated =
        blocker != null && replaced == null && request.priority() != Priority.HIGH;
    if (accessCount + reservation.getAccessCount() > MAX_ACCESS_COUNT
        || (isEstimated && (isQueueTooLong || wouldMissDeadline(reservation, nowNanos)))) {
      overflowCounter.increment();
      sendDecision(reservation, Status.REFUSED);
      return;
    }
    reservationsById.put(reservation.id, reservation);
    accessCount += reservation.getAccessCount();
    estimator.addReservation(reservation);
    longAttempts.addReservation(reservation);
    sweepTimer.arm(Timing.TICK_NANOS);
    grantOrFollow(reservation, blocker);
  }

  /**
   * Covers the keys that {@code arrival} only writes or only reads. The limit for updates would
   * refuse it from every overloaded key, whose queue stays at that limit.
   */
  private boolean wouldMissDeadline(Reservation arrival, long nowNanos) {
    long[] hashes =
        Stream.concat(
                arrival.writes.stream().filter(reads::isBehindAll),
                arrival.reads.stream().filter(writes::isBehindAll))
            .mapToLong(Access::hash)
            .filter(hash -> Arrays.stream(arrival.updatedHashes).noneMatch(other -> other == hash))
            .toArray();
    long waitNanos = estimator.estimateWaitNanos(arrival, hashes);
    return waitNanos > Math.max(0, arrival.deadlineNanos - nowNanos);
  }

  private void dismissLongAttempts(Reservation arrival, long maxWaitNanos) {
    List<Reservation> excess =
        longAttempts.findExcess(arrival, maxWaitNanos, environment.getNanoTime());
    for (Reservation reservation : excess) {
      if (!reservation.isHolder()) {
        sendDecision(reservation, Status.DISMISSED);
      }
    }
    removeReservations(excess);
  }

  /**
   * A holder that writes nothing has usually found the seat taken, and so will those that wait for
   * it. They all look at once, because a turn for each would keep the queue alive. One that has
   * failed says nothing about them.
   */
  private void handleRelease(UnreserveRequest release) {
    Reservation released = reservationsById.get(release.reservationId());
    if (released == null) {
      return;
    }
    if (release.hasDeclined() && released.isHolder() && !released.reads.isEmpty()) {
      estimator.recordUnusedTurn(released);
      removeWithWaiters(released, _ -> true);
    } else {
      removeReservation(released);
    }
  }

  private void removeWithWaiters(Reservation holder, Predicate<Reservation> isDismissed) {
    Set<Reservation> removed = new LinkedHashSet<>();
    for (Access write : holder.writes) {
      for (Access read : reads.getAccesses(write.hash())) {
        if (!read.owner().isHolder() && read.overlaps(write) && isDismissed.test(read.owner())) {
          removed.add(read.owner());
        }
      }
    }
    for (Reservation follower : holder.followers) {
      if (follower.isSuspended && !mayHold(follower)) {
        removed.add(follower);
      }
    }
    for (Reservation waiter : removed) {
      sendDecision(waiter, Status.DISMISSED);
    }
    removed.add(holder);
    removeReservations(removed);
  }

  /** A holder stays, because its client may commit through another gateway. */
  private void handleDisconnect(Peer peer) {
    removeReservations(
        reservationsById.values().stream()
            .filter(reservation -> !reservation.isHolder() && reservation.gateway.equals(peer))
            .toList());
  }

  private void removeExpiredReservations() {
    long nowNanos = environment.getNanoTime();
    Set<Reservation> expired = new LinkedHashSet<>();
    List<Reservation> preempting = new ArrayList<>();
    for (Reservation reservation : reservationsById.values()) {
      if (nowNanos - reservation.deadlineNanos >= 0) {
        expired.add(reservation);
        if (reservation.isHolder()) {
          expiryCounter.increment();
        } else if (LongAttempts.isLong(reservation)) {
          // An outage may have delayed its last attempt, and the next measures the duration anew.
          sendDecision(reservation, Status.DISMISSED);
        } else {
          overflowCounter.increment();
          sendDecision(reservation, Status.REFUSED);
        }
      } else if (!reservation.isHolder()
          && nowNanos - reservation.lastRequestNanos >= MAX_SILENCE_NANOS) {
        expired.add(reservation);
      } else if (nowNanos - reservation.preemptionNanos >= 0) {
        preempting.add(reservation);
      }
    }
    removeReservations(expired);
    for (Reservation waiter : preempting) {
      if (!waiter.isHolder() && reservationsById.containsKey(waiter.id)) {
        dismissLongAttempts(
            waiter, waiter.deadlineNanos - LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS - nowNanos);
      }
    }
    if (!reservationsById.isEmpty()) {
      sweepTimer.arm(Timing.TICK_NANOS);
    }
  }

  private void removeReservation(Reservation reservation) {
    removeReservations(List.of(reservation));
  }

  /** All are removed before any follower advances, so that none of them is granted. */
  private void removeReservations(Collection<Reservation> reservations) {
    for (Collection<Reservation> removed = reservations; !removed.isEmpty(); ) {
      removed.forEach(this::unlinkReservation);
      List<Reservation> dismissed = new ArrayList<>();
      // In the order of their ranks, so that each finds the earlier ones that were suspended.
      List<Reservation> followers = new ArrayList<>();
      removed.forEach(reservation -> followers.addAll(reservation.followers));
      followers.sort(Comparator.comparingLong(follower -> follower.rank));
      for (Reservation follower : followers) {
        Reservation blocker = findBlocker(follower);
        if (blocker == null && !mayHold(follower)) {
          sendDecision(follower, Status.DISMISSED);
          dismissed.add(follower);
        } else {
          grantOrFollow(follower, blocker);
        }
      }
      removed = dismissed;
    }
  }

  private void unlinkReservation(Reservation reservation) {
    reservationsById.remove(reservation.id, reservation);
    accessCount -= reservation.getAccessCount();
    if (!reservation.isSuspended) {
      reads.removeAccesses(reservation.reads);
      writes.removeAccesses(reservation.writes);
    }
    estimator.removeReservation(reservation);
    longAttempts.removeReservation(reservation);
    if (reservation.blocker == null) {
      heldReads.removeHolder(reservation);
    } else {
      reservation.blocker.followers.remove(reservation);
    }
  }

  /**
   * If a transaction that has only met a reservation got one itself, the next writer would meet
   * that, and a busy key would stay reserved without anybody starving.
   */
  private boolean mayHold(Reservation reservation) {
    return reservation.isStarving || reservation.reads.isEmpty() || estimator.isSerial(reservation);
  }

  /**
   * Gives a reservation that waits only for writers the rank of a waiting one like it. Otherwise
   * each writer of a key that everybody reads would be followed by a turn of its own readers.
   */
  private void joinWaitingReaders(Reservation reservation) {
    reservation.isShared = reads.findLastOverlap(reservation.writes, null) == null;
    if (!reservation.isShared) {
      return;
    }
    for (Access read : reservation.reads) {
      for (Access other : reads.getAccesses(read.hash()).descendingSet()) {
        Reservation peer = other.owner();
        if (peer.isHolder()) {
          break;
        }
        if (peer.isShared && peer.priorityLevel == reservation.priorityLevel) {
          reservation.rank = peer.rank;
          return;
        }
      }
    }
  }

  private @Nullable Reservation findBlocker(Reservation reservation) {
    Reservation longAttempt =
        reservation.isSuspended ? longAttempts.findBlocker(reservation) : null;
    if (longAttempt != null) {
      return longAttempt;
    }
    // One that will get no turn has no reason to wait for the turns of others.
    return mayHold(reservation)
        ? reads.findLastOverlap(reservation.writes, writes.findLastOverlap(reservation.reads, null))
        : heldReads.findLastHolder(reservation);
  }

  private void grantOrFollow(Reservation reservation, @Nullable Reservation blocker) {
    reservation.blocker = blocker;
    if (blocker != null && LongAttempts.isLong(blocker)) {
      reservation.isStarving = true; // If they were dismissed, its many followers would collide.
    } else if (reservation.isSuspended && mayHold(reservation)) {
      reservation.isSuspended = false;
      reads.addAccesses(reservation.reads);
      writes.addAccesses(reservation.writes);
    }
    if (blocker != null) {
      blocker.followers.add(reservation);
      return;
    }
    reservation.grantNanos = environment.getNanoTime();
    // Only a holder that has stalled uses up its lease.
    reservation.deadlineNanos =
        reservation.grantNanos
            + reservation.getAttemptNanos() * 3 / 2
            + LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS;
    heldReads.addHolder(reservation);
    grantCounter.increment();
    sendDecision(reservation, Status.GRANTED);
  }

  private void sendDecision(Reservation reservation, Status status) {
    reservation.gateway.send(new ReservationDecision(reservation.id, status, lastPosition));
  }
}

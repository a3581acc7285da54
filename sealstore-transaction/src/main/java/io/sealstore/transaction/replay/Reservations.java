package io.sealstore.transaction.replay;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.KeyHashes;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.format.SortKeyLists;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps younger writers away from what a starving transaction reads, for the duration of its next
 * attempt. A key has one holder, the oldest claimant. The others need no queue, because each claims
 * the key again when it is refused. A range read reserves its whole partition.
 */
final class Reservations {
  private static final int MAX_RESERVATION_COUNT = 4096;
  private static final int MAX_HASH_COUNT = 1 << 17;
  private static final long MAX_DURATION_NANOS = MILLISECONDS.toNanos(2000);
  private static final long SLACK_PER_CONFLICT_NANOS = MILLISECONDS.toNanos(2);
  private static final long MAX_SLACK_NANOS = MILLISECONDS.toNanos(50);
  private static final long SWEEP_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private record Reservation(Claimant claimant, long deadlineNanos, long[] hashes) {}

  private final Environment environment;
  private final Map<Claimant.Id, Reservation> reservationsById = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Reservation> holdersByHash = new Long2ObjectHashMap<>();
  private final Metrics.Counter reservationCounter;
  private final Metrics.Counter refusalCounter;
  private final Metrics.Counter expiryCounter;
  private final Metrics.Counter overflowCounter;
  private int hashCount;
  private long nowNanos;
  private long lastSweepNanos;

  Reservations(Environment environment) {
    Metrics metrics = environment.getMetrics();
    this.environment = environment;
    this.lastSweepNanos = environment.getNanoTime();
    this.reservationCounter =
        metrics.getCounter("filter_reservations", "Reservations by starving transactions");
    this.refusalCounter =
        metrics.getCounter("filter_reservation_refusals", "Records that wrote a reserved key");
    this.expiryCounter =
        metrics.getCounter("filter_reservation_expiries", "Reservations with no attempt in time");
    this.overflowCounter =
        metrics.getCounter("filter_reservation_overflows", "Reservations that exceeded a limit");
  }

  /** Reads the clock for the calls that follow. */
  void removeExpiredReservations() {
    nowNanos = environment.getNanoTime();
    if (nowNanos - lastSweepNanos >= SWEEP_INTERVAL_NANOS) {
      lastSweepNanos = nowNanos;
      for (Reservation reservation : List.copyOf(reservationsById.values())) {
        if (isExpired(reservation)) {
          releaseKeys(reservation.claimant());
          expiryCounter.increment();
        }
      }
    }
  }

  /** Returns a refusal if {@code record} writes what a claimant with precedence has reserved. */
  @Nullable Outcome findConflict(ConflictSection section, RecordView record, Claimant claimant) {
    if (holdersByHash.isEmpty()) {
      return null;
    }
    Outcome refusal = null;
    for (int index = record.getWriteStart();
        index < record.getWriteEnd() && refusal == null;
        index++) {
      long hash = section.getHashes()[index];
      // The partition hash is right for an empty sort key. The lists name those of the other keys.
      refusal = checkWrite(hash, KeyHashes.recoverPartitionHash(hash), record, claimant);
    }
    for (int index = record.getListStart();
        index < record.getListEnd() && refusal == null;
        index++) {
      long partitionHash =
          SortKeyLists.getPartitionHash(section.getBytes(), section.getListOffset(index));
      refusal = checkWrite(partitionHash, partitionHash, record, claimant);
    }
    for (CounterUpdate update : record.getCounterUpdates()) {
      if (refusal == null) {
        refusal =
            checkWrite(update.key().getHash(), update.key().getPartitionHash(), record, claimant);
      }
    }
    return refusal;
  }

  /** Replaces the reservation of {@code claimant}, which was refused, if it is starving. */
  void reserveReads(ConflictSection section, RecordView record, Claimant claimant) {
    if (!claimant.isStarving()) {
      return;
    }
    releaseKeys(claimant);
    long[] hashes = listReadHashes(section, record);
    if (hashes.length == 0) {
      return;
    }
    if (reservationsById.size() == MAX_RESERVATION_COUNT
        || hashCount + hashes.length > MAX_HASH_COUNT) {
      overflowCounter.increment();
      return;
    }
    var reservation =
        new Reservation(claimant, nowNanos + computeDurationNanos(claimant.contention()), hashes);
    boolean holdsAnyKey = false;
    for (long hash : hashes) {
      if (!isReservedAgainst(hash, claimant)) {
        holdersByHash.put(hash, reservation);
        holdsAnyKey = true;
      }
    }
    if (holdsAnyKey) {
      reservationsById.put(claimant.getId(), reservation);
      hashCount += hashes.length;
      reservationCounter.increment();
    }
  }

  /**
   * Ends the reservations of the keys that {@code record} writes in spite of them. Their holders
   * have lost the attempt that was protected, or have finished it without a write.
   */
  void releaseWrittenKeys(ConflictSection section, RecordView record) {
    for (int index = record.getWriteStart();
        index < record.getWriteEnd() && !holdersByHash.isEmpty();
        index++) {
      Reservation holder = holdersByHash.get(section.getHashes()[index]);
      if (holder != null) {
        releaseKeys(holder.claimant());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A displaced reservation must not remove its successor.
  void releaseKeys(Claimant claimant) {
    Reservation reservation =
        claimant.isStarving() ? reservationsById.remove(claimant.getId()) : null;
    if (reservation != null) {
      hashCount -= reservation.hashes().length;
      for (long hash : reservation.hashes()) {
        if (holdersByHash.get(hash) == reservation) {
          holdersByHash.remove(hash);
        }
      }
    }
  }

  /** The refusal names the record's own snapshot, because there is no write to wait for. */
  private @Nullable Outcome checkWrite(
      long hash, long partitionHash, RecordView record, Claimant claimant) {
    if (!isReservedAgainst(hash, claimant) && !isReservedAgainst(partitionHash, claimant)) {
      return null;
    }
    refusalCounter.increment();
    return new Outcome(Verdict.CONFLICT, record.getSnapshot(), hash);
  }

  private boolean isReservedAgainst(long hash, Claimant claimant) {
    Reservation holder = holdersByHash.get(hash);
    return holder != null && !isExpired(holder) && holder.claimant().takesPrecedenceOver(claimant);
  }

  private boolean isExpired(Reservation reservation) {
    return nowNanos - reservation.deadlineNanos() >= 0;
  }

  /** The slack covers the way to the client and back. It grows, in case it was too short. */
  private static long computeDurationNanos(Contention contention) {
    long slackNanos =
        Math.min(contention.conflictCount() * SLACK_PER_CONFLICT_NANOS, MAX_SLACK_NANOS);
    return Math.min(
        2 * MICROSECONDS.toNanos(contention.attemptMicros()) + slackNanos, MAX_DURATION_NANOS);
  }

  private static long[] listReadHashes(ConflictSection section, RecordView record) {
    int index = record.getReadEnd() - record.getReadStart();
    long[] hashes =
        Arrays.copyOfRange(
            section.getHashes(),
            record.getReadStart(),
            record.getReadEnd() + record.getRanges().size());
    for (RangeRead read : record.getRanges()) {
      hashes[index++] = read.partitionHash();
    }
    return hashes;
  }
}

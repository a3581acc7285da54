package io.sealstore.client.internal.transaction;

import static io.sealstore.protocol.transaction.Contention.NO_RESERVATION;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a transaction that has lost an attempt queues for a reservation, and holds it. */
final class Contender {
  /** With fewer, a retry is likely to commit or to write nothing without delaying anybody. */
  private static final int STARVATION_CONFLICT_COUNT = 12;

  /** A slow transaction starves sooner: when it has lost this fraction of its timeout. */
  private static final int STARVATION_TIMEOUT_DIVISOR = 4;

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private int conflictCount;

  /** The conflicts with writes. Counting those with reservations would make each cause more. */
  private int lossCount;

  private long causeHash;
  private long contentionStartNanos;
  private long reservationId = NO_RESERVATION;

  Contender(Session session, TransactionOptions options, long deadlineNanos) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.contentionStartNanos = deadlineNanos - options.timeout().toNanos();
  }

  long getReservationId() {
    return reservationId;
  }

  /** Counts {@code conflict}, and returns whether the next attempt should wait for its turn. */
  boolean recordConflict(Outcome conflict) {
    conflictCount++;
    causeHash = conflict.causeHash();
    if (causeHash != 0 && session.getReservedCauseHash() == causeHash) {
      // A slow client would otherwise lose as often again in each transaction on a hot key.
      session.setReservedCauseHash(0);
      lossCount = STARVATION_CONFLICT_COUNT;
    }
    if (!conflict.isReserved()) {
      lossCount++;
    }
    return conflict.isReserved() || isStarving();
  }

  /**
   * Waits for the turn of an attempt like the last one. Then {@code onTurn} gets a position that
   * its reads should include, which may never be released (rule 9).
   */
  void awaitTurn(
      ReadSet reads,
      WriteBuffer writes,
      long attemptNanos,
      @Nullable Key conflictKey,
      LongConsumer onTurn,
      Consumer<RuntimeException> onFailure) {
    List<Key> writtenKeys =
        Stream.concat(
                writes.getMutations().stream().map(Mutation::key),
                writes.getCounterUpdates().stream().map(CounterUpdate::key))
            .sorted((left, right) ->
                Boolean.compare(right.equals(conflictKey), left.equals(conflictKey)))
            .limit(Claim.MAX_WRITE_COUNT)
            .toList();
    long attemptMicros = NANOSECONDS.toMicros(attemptNanos);
    boolean mayHold = Claim.isWithinLimits(reads, attemptMicros);
    var claim =
        mayHold
            ? new Claim(reads, writtenKeys, (int) attemptMicros, isStarving())
            : new Claim(ReadSet.EMPTY, writtenKeys, 0, isStarving());
    reservationId = session.environment.getRandom().nextLong(1, Long.MAX_VALUE);
    session.dispatcher.submitRequest(
        new Poll(
            claim,
            conflictKey,
            position -> {
              if (!mayHold) {
                releaseReservation(/* hasDeclined= */ false);
              }
              onTurn.accept(position);
            },
            onFailure));
  }

  /** The attempt has ended. The filter has ended its reservation if it passed the record. */
  void finishAttempt(boolean isInLog) {
    if (isInLog) {
      if (reservationId != NO_RESERVATION) {
        session.setReservedCauseHash(causeHash);
      }
      reservationId = NO_RESERVATION;
    } else {
      releaseReservation(/* hasDeclined= */ false);
    }
  }

  /** The function has returned without a write, or a condition has failed. */
  void declineTurn() {
    releaseReservation(/* hasDeclined= */ true);
  }

  /** If the message is lost, the lease ends the reservation. */
  private void releaseReservation(boolean hasDeclined) {
    if (reservationId != NO_RESERVATION) {
      session.dispatcher.sendNotice(
          session,
          new UnreserveRequest(session.environment.createRequestId(), reservationId, hasDeclined));
      reservationId = NO_RESERVATION;
    }
  }

  /** The last attempt that the options permit queues too. */
  private boolean isStarving() {
    long timeoutNanos = options.timeout().toNanos();
    return lossCount >= STARVATION_CONFLICT_COUNT
        || conflictCount >= options.maxAttemptCount() - 1
        || session.environment.getNanoTime() - contentionStartNanos
            >= timeoutNanos / STARVATION_TIMEOUT_DIVISOR;
  }

  private long getRemainingNanos() {
    return deadlineNanos - session.environment.getNanoTime();
  }

  private static int toMillis(long nanos) {
    return (int) Math.max(0, Math.min(NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE));
  }

  private final class Poll extends Request {
    private final Claim claim;
    private final @Nullable Key conflictKey;
    private final LongConsumer onTurn;
    private final Consumer<RuntimeException> onFailure;

    Poll(
        Claim claim,
        @Nullable Key conflictKey,
        LongConsumer onTurn,
        Consumer<RuntimeException> onFailure) {
      super(session, options.priority(), deadlineNanos);
      this.claim = claim;
      this.conflictKey = conflictKey;
      this.onTurn = onTurn;
      this.onFailure = onFailure;
    }

    @Override
    protected ClientMessage createMessage(long requestId) {
      return new ReserveRequest(
          requestId,
          priority,
          reservationId,
          claim,
          toMillis(options.timeout().toNanos()),
          toMillis(getRemainingNanos()));
    }

    @Override
    protected void handleReply(ClientMessage message) {
      var reply = (ReserveReply) message;
      switch (reply.status()) {
        case WAITING -> session.dispatcher.submitRequest(this);
        case GRANTED -> onTurn.accept(reply.position());
        case DISMISSED -> {
          if (claim.isStarving()) {
            // A holder has written nothing. If all that starve queued again, the queue would last.
            lossCount = 0;
            contentionStartNanos = session.environment.getNanoTime();
          }
          reservationId = NO_RESERVATION;
          onTurn.accept(reply.position());
        }
        case REFUSED -> {
          reservationId = NO_RESERVATION;
          handleFailure(
              Reason.OVERLOADED,
              "more transactions wait for the key than can commit within timeout="
                  + options.timeout());
        }
      }
    }

    @Override
    protected void handleFailure(Reason reason, String detail) {
      releaseReservation(/* hasDeclined= */ false);
      onFailure.accept(
          new NotAppliedException(reason, ReadTracker.toCallerKey(conflictKey), detail));
    }
  }
}

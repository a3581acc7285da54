package io.sealstore.client.internal.transaction;

import static io.sealstore.protocol.transaction.Contention.NO_RESERVATION;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.runtime.LoadTiming;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.Starvation;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides when a transaction that has lost an attempt queues for a reservation, and holds it. */
final class Contender {
  /** A shorter delay before an attempt's first read is only that of a change of threads. */
  private static final long MIN_READ_DELAY_NANOS = MILLISECONDS.toNanos(1);

  private final Session session;
  private final TransactionOptions options;
  private final long deadlineNanos;
  private int conflictCount;

  /** The conflicts with writes. Counting those with reservations would make each cause more. */
  private int lossCount;

  private long lostAttemptNanos;

  /** The causes of the refusals for a reservation, the latest first. */
  private List<Long> refusedHashes = List.of();

  private long grantNanos;

  /**
   * The longest recent attempt or lost turn. The last attempt alone is no measure, because it may
   * have got its values with a conflict, and a large record takes long after its attempt.
   */
  private long claimedNanos;

  private long causeHash;
  private long contentionStartNanos;
  private long reservationId = NO_RESERVATION;
  private long attemptStartNanos;

  /** Whether an attempt has spent most of its time before its first read. */
  private boolean readsLate;

  /** Makes the next attempt request its turn. */
  private @Nullable Consumer<Attempt> deferredRequest;

  /** Null once the attempt has ended, which a function can do while its reads wait for the turn. */
  private @Nullable Poll activePoll;

  Contender(Session session, TransactionOptions options, long deadlineNanos) {
    this.session = session;
    this.options = options;
    this.deadlineNanos = deadlineNanos;
    this.contentionStartNanos = deadlineNanos - options.timeout().toNanos();
    this.attemptStartNanos = contentionStartNanos;
  }

  long getReservationId() {
    return reservationId;
  }

  /** Counts {@code conflict}, and returns whether the next attempt should wait for its turn. */
  boolean recordConflict(Outcome conflict, long attemptNanos) {
    conflictCount++;
    claimedNanos = Math.max(claimedNanos, attemptNanos);
    causeHash = conflict.causeHash();
    if (causeHash != 0 && session.getReservedCauseHash() == causeHash) {
      // A slow client would otherwise lose as often again in each transaction on a hot key.
      session.setReservedCauseHash(0);
      lossCount = Starvation.LOSS_COUNT;
    }
    if (conflict.isReserved()) {
      refusedHashes =
          Stream.concat(Stream.of(causeHash), refusedHashes.stream())
              .distinct()
              .limit(Claim.MAX_WRITE_COUNT)
              .toList();
    } else {
      lossCount++;
      lostAttemptNanos += attemptNanos;
    }
    return conflict.isReserved() || isStarving();
  }

  void recordReadDelay(Attempt lostAttempt, long attemptNanos) {
    readsLate |=
        lostAttempt.hasSentRead()
            && lostAttempt.getFirstReadNanos() - attemptStartNanos
                > Math.max(attemptNanos, MIN_READ_DELAY_NANOS);
  }

  /**
   * Runs {@code startRetry} in the turn of an attempt like {@code lostAttempt}. A function that
   * reads late starts at once instead, and its first read waits for the turn. Otherwise the turns
   * would serialize work that cannot conflict, and the key's queue would never drain.
   */
  void retryInTurn(
      Attempt lostAttempt,
      long attemptNanos,
      @Nullable Key conflictKey,
      Runnable startRetry,
      Consumer<? super NotAppliedException> onFailure) {
    ReadSet reads = lostAttempt.reads.createReadSet();
    SnapshotPolicy policy = lostAttempt.transaction.getSnapshotPolicy();
    BiConsumer<Runnable, Consumer<? super NotAppliedException>> requestTurn =
        (onTurn, onRefusal) ->
            awaitTurn(
                reads,
                lostAttempt.writes,
                attemptNanos,
                conflictKey,
                position -> {
                  policy.preferPosition(position);
                  policy.startRetry(reservationId);
                  onTurn.run();
                },
                onRefusal);
    if (readsLate) {
      deferredRequest = next -> requestTurn.accept(next::releaseReads, next::failHeldReads);
      startRetry.run();
    } else {
      requestTurn.accept(startRetry, onFailure);
    }
  }

  /** Must precede the function of every retry. */
  void startAttempt(Attempt attempt) {
    attemptStartNanos = session.environment.getNanoTime();
    Consumer<Attempt> request = deferredRequest;
    deferredRequest = null;
    if (request != null) {
      attempt.holdFirstRead(() -> request.accept(attempt));
    }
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
      Consumer<? super NotAppliedException> onFailure) {
    List<Key> writtenKeys =
        writes
            .streamKeys()
            .sorted((left, right) ->
                Boolean.compare(right.equals(conflictKey), left.equals(conflictKey)))
            .toList();
    // A transaction that has had a turn is not dismissed for lack of starvation.
    boolean isRequeued = reservationId != NO_RESERVATION;
    Claim claim =
        Claims.createClaim(
            reads,
            writtenKeys,
            refusedHashes,
            Math.max(attemptNanos, claimedNanos),
            isRequeued || isStarving());
    if (!isRequeued) {
      reservationId = session.environment.getRandom().nextLong(1, Long.MAX_VALUE);
    }
    activePoll = new Poll(claim, conflictKey, onTurn, onFailure);
    session.dispatcher.submitRequest(activePoll);
  }

  /** The next attempt is in a turn that the caller has obtained. */
  void adoptTurn(long adoptedId) {
    reservationId = adoptedId;
    grantNanos = session.environment.getNanoTime();
  }

  /**
   * The filter has ended the reservation if it passed the record. After a refusal for another
   * reservation, this one stays for {@link #awaitTurn}, so that the transaction keeps its rank.
   */
  void finishAttempt(CommitReply reply) {
    activePoll = null;
    if (reservationId == NO_RESERVATION) {
      return;
    }
    long turnNanos = session.environment.getNanoTime() - grantNanos;
    claimedNanos = turnNanos > LoadTiming.MAX_CLIENT_ROUND_TRIP_NANOS ? turnNanos : 0;
    if (reply.isFromLog()) {
      session.setReservedCauseHash(causeHash);
      reservationId = NO_RESERVATION;
    } else if (!reply.outcome().isReserved()) {
      abandonTurn();
    }
  }

  /** The attempt has failed. */
  void abandonTurn() {
    releaseReservation(/* hasDeclined= */ false);
  }

  /** The function has returned without a write, or a condition has failed. */
  void declineTurn() {
    releaseReservation(/* hasDeclined= */ true);
  }

  /** If the message is lost, the lease ends the reservation. */
  private void releaseReservation(boolean hasDeclined) {
    activePoll = null;
    if (reservationId != NO_RESERVATION) {
      session.dispatcher.sendNotice(
          session,
          new UnreserveRequest(session.environment.createRequestId(), reservationId, hasDeclined));
      reservationId = NO_RESERVATION;
    }
  }

  /**
   * The last attempt that the options permit queues too. At the first conflict only the attempt's
   * own time counts, or every transaction that an overload or a failover has delayed would reserve
   * its keys.
   */
  private boolean isStarving() {
    long elapsedNanos =
        conflictCount == 1
            ? lostAttemptNanos
            : session.environment.getNanoTime() - contentionStartNanos;
    return conflictCount >= options.maxAttemptCount() - 1
        || Starvation.isStarving(
            lossCount, lostAttemptNanos, elapsedNanos, options.timeout().toNanos());
  }

  private long getRemainingNanos() {
    return deadlineNanos - session.environment.getNanoTime();
  }

  static int toMillis(long nanos) {
    return (int) Math.max(0, Math.min(NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE));
  }

  private final class Poll extends Request {
    private final long polledId = reservationId;
    private final Claim claim;
    private final @Nullable Key conflictKey;
    private final LongConsumer onTurn;
    private final Consumer<? super NotAppliedException> onFailure;

    Poll(
        Claim claim,
        @Nullable Key conflictKey,
        LongConsumer onTurn,
        Consumer<? super NotAppliedException> onFailure) {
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
          polledId,
          claim,
          toMillis(options.timeout().toNanos()),
          toMillis(getRemainingNanos()));
    }

    @Override
    protected void handleReply(ClientMessage message) {
      if (!equals(activePoll)) {
        return;
      }
      var reply = (ReserveReply) message;
      switch (reply.status()) {
        case WAITING -> session.dispatcher.submitRequest(this);
        case GRANTED -> {
          grantNanos = session.environment.getNanoTime();
          onTurn.accept(reply.position());
        }
        case DISMISSED -> {
          if (claim.isStarving()) {
            // A holder has written nothing. If all that starve queued again, the queue would last.
            lossCount = 0;
            lostAttemptNanos = 0;
            contentionStartNanos = session.environment.getNanoTime();
          }
          claimedNanos = 0;
          reservationId = NO_RESERVATION;
          onTurn.accept(reply.position());
        }
        case REFUSED -> {
          if (priority == Priority.HIGH) {
            session.dispatcher.resendAfterBackoff(this);
            return;
          }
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
      if (!equals(activePoll)) {
        return;
      }
      abandonTurn();
      onFailure.accept(
          new NotAppliedException(reason, ReadTracker.toCallerKey(conflictKey), detail));
    }
  }
}

package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.client.AsyncReservation;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveReply;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A reservation whose id the caller has chosen, because the caller runs the attempts. */
final class CallerReservation implements AsyncReservation {
  private final Session session;
  private final long reservationId;
  private final boolean needsPin;

  /** The expiry times that the caller has read are unknown, so the claim asks for a pin. */
  CallerReservation(Session session, long reservationId) {
    this(session, reservationId, /* needsPin= */ true);
  }

  CallerReservation(Session session, long reservationId, boolean needsPin) {
    if (reservationId == Contention.NO_RESERVATION) {
      throw new IllegalArgumentException("reservationId=" + reservationId + " is not allowed");
    }
    this.session = session;
    this.reservationId = reservationId;
    this.needsPin = needsPin;
  }

  @Override
  public CompletableFuture<Status> pollTurn(
      TransactionOptions options,
      List<Precondition> preconditions,
      List<Key> writtenKeys,
      List<Key> counters,
      Duration attemptDuration,
      Duration remainingTime) {
    if (attemptDuration.isNegative() || remainingTime.isNegative()) {
      throw new IllegalArgumentException(
          "attemptDuration=%s or remainingTime=%s is negative"
              .formatted(attemptDuration, remainingTime));
    }
    List<Condition> conditions = preconditions.stream().map(Precondition::getCondition).toList();
    Condition.checkLimits(conditions, /* writeBytes= */ 0);
    IdempotencyKey idempotencyKey = options.idempotencyKey();
    if (idempotencyKey != null) {
      // The commit reads the key's record too, so fences must wait for it.
      conditions = new ArrayList<>(conditions);
      conditions.add(Condition.ofVersion(IdempotencyRecord.createKey(idempotencyKey.name()), 0));
    }
    ReadSet reads = Condition.createReadSet(conditions);
    Claim claim =
        Claims.createClaim(
            needsPin ? reads.limitValidUntil(1) : reads,
            Stream.concat(writtenKeys.stream(), counters.stream().map(Key::toCounterKey)).toList(),
            /* refusedHashes= */ List.of(),
            attemptDuration.toNanos(),
            /* isStarving= */ true);
    return new Poll(options, claim, Contender.toMillis(remainingTime.toNanos())).startRequest();
  }

  @Override
  public CompletableFuture<TransactionResult<@Nullable Void>> commitConditionally(
      TransactionOptions options,
      @Nullable String transactionId,
      List<Precondition> preconditions,
      Consumer<WriteOperations> writer) {
    return new ConditionalCommit(session, options, transactionId, preconditions, writer)
        .startCommitInTurn(reservationId);
  }

  @Override
  public CompletableFuture<?> releaseTurn() {
    var result = new CompletableFuture<@Nullable Void>();
    session.dispatcher.dispatchTask(
        () -> {
          long requestId = session.environment.createRequestId();
          session.dispatcher.sendNotice(
              session, new UnreserveRequest(requestId, reservationId, /* hasDeclined= */ true));
          result.complete(null);
        },
        result);
    return result;
  }

  /**
   * After the decision, a keyless read waits for the previous holder's write. So the caller's reads
   * include it, whichever client they use.
   */
  private final class Poll extends SingleRequest<Status> {
    private final Claim claim;
    private final int remainingMillis;
    private @Nullable ReserveReply decision;

    Poll(TransactionOptions options, Claim claim, int remainingMillis) {
      super(CallerReservation.this.session, options);
      this.claim = claim;
      this.remainingMillis = remainingMillis;
    }

    @Override
    protected ClientMessage createMessage(long requestId) {
      if (decision == null) {
        return new ReserveRequest(
            requestId, priority, reservationId, claim, remainingMillis, remainingMillis);
      }
      var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, decision.position());
      return new ReadRequest(requestId, priority, selector, List.of());
    }

    @Override
    protected void handleReply(ClientMessage message) {
      if (decision != null) {
        boolean isGranted = decision.status() == ReserveReply.Status.GRANTED;
        result.complete(isGranted ? Status.GRANTED : Status.DISMISSED);
        return;
      }
      var reply = (ReserveReply) message;
      switch (reply.status()) {
        case WAITING -> result.complete(Status.WAITING);
        case GRANTED, DISMISSED -> {
          decision = reply;
          this.session.dispatcher.submitRequest(this);
        }
        case REFUSED ->
            handleFailure(
                Reason.OVERLOADED,
                "more transactions wait for the key than can commit within remainingMillis="
                    + remainingMillis);
      }
    }
  }
}

package io.sealstore.client.internal.transaction;

import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.internal.request.Request;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.Verdict;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Appends a cancellation, which gets the verdict of the first copy of its record (rule 9). If the
 * client has not last used the record's log, a keyless read shows first which log the cluster has.
 */
final class OutcomeLookup extends Request {
  private final Session session;
  private final String transactionId;
  private final PrintableIds.ParsedId id;
  private final CompletableFuture<Outcome> result = new CompletableFuture<>();

  OutcomeLookup(Session session, TransactionOptions options, String transactionId) {
    this(session, options, PrintableIds.parseId(transactionId), transactionId);
  }

  OutcomeLookup(Session session, TransactionOptions options, PrintableIds.ParsedId id) {
    this(session, options, id, PrintableIds.formatId(id.cancellation(), id.logId()));
  }

  private OutcomeLookup(
      Session session, TransactionOptions options, PrintableIds.ParsedId id, String transactionId) {
    // New commits use up the time in which the log knows the outcome, so they must not displace
    // this.
    super(session, Priority.HIGH, session.computeDeadlineNanos(options));
    this.session = session;
    this.transactionId = transactionId;
    this.id = id;
  }

  CompletableFuture<Optional<Position>> startLookup() {
    var position = new CompletableFuture<Optional<Position>>();
    // Unlike a dependent stage, this passes a failure on without a wrapper.
    var unused =
        result.handle((outcome, failure) ->
            failure != null
                ? position.completeExceptionally(failure)
                : position.complete(
                    outcome.verdict() == Verdict.COMMITTED
                        ? Optional.of(new Position(outcome.position()))
                        : Optional.empty()));
    session.dispatcher.dispatchRequest(this);
    return position;
  }

  CompletableFuture<Outcome> fetchOutcome() {
    session.dispatcher.dispatchRequest(this);
    return result;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return isInCurrentLog()
        ? new CommitRequest(requestId, priority, true, id.cancellation(), List.of())
        : new ReadRequest(
            requestId,
            priority,
            new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0),
            List.of());
  }

  @Override
  protected void handleReply(ClientMessage message) {
    if (message instanceof CommitReply reply) {
      handleVerdict(reply);
    } else if (isInCurrentLog()) {
      session.dispatcher.submitRequest(this);
    } else {
      result.completeExceptionally(
          new OutcomeUnknownException(
              transactionId, PrintableIds.OTHER_LOG_DETAIL, /* isForgotten= */ true));
    }
  }

  private boolean isInCurrentLog() {
    return LogIds.matchesStoredId(id.logId(), session.environment.getLogId());
  }

  private void handleVerdict(CommitReply reply) {
    Outcome outcome = reply.outcome();
    if (!reply.isFromLog()) {
      session.dispatcher.resendAfterBackoff(this);
    } else if (outcome.verdict() == Verdict.UNKNOWN) {
      result.completeExceptionally(
          new OutcomeUnknownException(
              transactionId, "the cluster has forgotten it", /* isForgotten= */ true));
    } else {
      session.advanceKnownPosition(outcome.position());
      result.complete(outcome);
    }
  }

  @Override
  protected void handleFailure(Reason reason, String detail) {
    result.completeExceptionally(
        new OutcomeUnknownException(transactionId, detail)
            .initCause(new NotAppliedException(reason, null, detail)));
  }
}

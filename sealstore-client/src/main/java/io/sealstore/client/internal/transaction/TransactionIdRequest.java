package io.sealstore.client.internal.transaction;

import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Creates an id and an origin position (rule 9) that belong to no session. If the client knows no
 * recent released position, a keyless read fetches one.
 */
final class TransactionIdRequest extends SingleRequest<String> {
  /** A random step keeps two successors of one id distinct. */
  private static final long MAX_SEQUENCE_STEP = 1L << 36;

  private final @Nullable TransactionId previousId;

  TransactionIdRequest(Session session, TransactionOptions options, @Nullable String previousId) {
    super(session, options);
    this.previousId = previousId == null ? null : PrintableIds.parseCancellation(previousId).id();
  }

  @Override
  CompletableFuture<String> startRequest() {
    session.dispatcher.dispatchTask(this::selectOrigin, result);
    return result;
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
    return new ReadRequest(requestId, priority, selector, List.of());
  }

  @Override
  protected void handleReply(ClientMessage reply) {
    long originPosition = ((ReadReply) reply).snapshot();
    session.recordRecentPosition(originPosition);
    completeId(originPosition);
  }

  private void selectOrigin() {
    long recentPosition = session.recentPosition.getPosition(session.environment.getNanoTime());
    if (recentPosition == RecentPosition.NO_POSITION) {
      session.dispatcher.submitRequest(this);
    } else {
      completeId(recentPosition);
    }
  }

  private void completeId(long originPosition) {
    RandomGenerator random = session.environment.getRandom();
    TransactionId id =
        previousId == null || previousId.sequence() > Long.MAX_VALUE - MAX_SEQUENCE_STEP
            ? new TransactionId(random.nextLong(), 0, random.nextLong(1, Long.MAX_VALUE / 2))
            : new TransactionId(
                previousId.clientId(),
                previousId.slot(),
                previousId.sequence() + random.nextLong(1, MAX_SEQUENCE_STEP));
    result.complete(
        PrintableIds.formatId(
            TransactionRecord.ofCancellation(id, originPosition), session.environment.getLogId()));
  }
}

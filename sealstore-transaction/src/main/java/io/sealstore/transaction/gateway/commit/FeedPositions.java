package io.sealstore.transaction.gateway.commit;

import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.FeedAcknowledgementRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.message.ClientMessage.FeedReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.gateway.admission.AdmissionControl;
import io.sealstore.transaction.gateway.admission.ClientCall;
import io.sealstore.transaction.gateway.read.ReadRouter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and raises the positions of named feeds (rule 18). The gateway writes them under ids of its
 * own, so a consumer needs no access to commit.
 */
final class FeedPositions {
  private static final SnapshotSelector FRESH =
      new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);

  private final AdmissionControl admission;
  private final ReadRouter router;
  private final OwnRecords ownRecords;

  FeedPositions(AdmissionControl admission, ReadRouter router, OwnRecords ownRecords) {
    this.admission = admission;
    this.router = router;
    this.ownRecords = ownRecords;
  }

  void addHandlers(Environment environment) {
    environment.addMessageHandler(FeedLookupRequest.class, this::handleLookup);
    environment.addMessageHandler(FeedAcknowledgementRequest.class, this::handleAcknowledgement);
  }

  private void handleLookup(Peer client, FeedLookupRequest request) {
    ClientCall call = admitRequest(client, request.requestId(), request.priority());
    if (call == null) {
      return;
    }
    readKey(
        call,
        request.priority(),
        FeedKeys.createRecordKey(request.name()),
        reply -> {
          FeedDefinition definition = FeedKeys.decodeDefinition(reply.values().getFirst().value());
          if (definition == null) {
            refuseRequest(call, "feed=" + request.name() + " does not exist");
          } else {
            readPosition(call, request.priority(), definition, /* minPosition= */ 0);
          }
        });
  }

  private void handleAcknowledgement(Peer client, FeedAcknowledgementRequest request) {
    ClientCall call = admitRequest(client, request.requestId(), request.priority());
    if (call != null) {
      readPosition(call, request.priority(), request.definition(), request.position());
    }
  }

  /** Replies with the stored position, once that is at least {@code minPosition}. */
  private void readPosition(
      ClientCall call, Priority priority, FeedDefinition definition, long minPosition) {
    Key key = FeedKeys.createCounterName(definition).toCounterKey();
    readKey(
        call,
        priority,
        key,
        reply -> {
          VersionedValue counter = reply.values().getFirst();
          long position = counter.isPresent() ? ByteBuffer.wrap(counter.value()).getLong() : 0;
          if (position <= 0) {
            refuseRequest(call, "feed=" + definition.name() + " was deleted or replaced");
          } else if (position >= minPosition) {
            call.sendReply(new FeedReply(call.requestId(), definition, position));
          } else if (minPosition > reply.snapshot()) {
            refuseRequest(
                call,
                "position=%d is above the latest position=%d of this cluster"
                    .formatted(minPosition, reply.snapshot()));
          } else {
            // The bounds make the update fail if the counter has changed since the read.
            var update = new CounterUpdate(key, minPosition - position, minPosition, minPosition);
            appendUpdate(call, priority, definition, reply.snapshot(), update);
          }
        });
  }

  private void appendUpdate(
      ClientCall call,
      Priority priority,
      FeedDefinition definition,
      long snapshot,
      CounterUpdate update) {
    ClientCall step =
        call.createStep(message -> {
          if (!(message instanceof CommitReply reply)) {
            call.sendReply(message);
          } else if (reply.outcome().verdict() == Verdict.COMMITTED) {
            call.sendReply(new FeedReply(call.requestId(), definition, update.minimum()));
          } else if (reply.outcome().verdict() == Verdict.OUT_OF_BOUNDS) {
            readPosition(call, priority, definition, update.minimum());
          } else {
            String detail = "the acknowledgement has verdict=" + reply.outcome().verdict();
            call.sendReply(new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
          }
        });
    ownRecords.appendWrite(
        step,
        priority,
        /* isResubmission= */ false,
        id ->
            new TransactionRecord(
                id, snapshot, snapshot, ReadSet.EMPTY, List.of(), List.of(update)));
  }

  private void readKey(ClientCall call, Priority priority, Key key, Consumer<ReadReply> onRead) {
    router.routeRead(
        new ReadRouter.ReadOptions(call.session().id, priority),
        FRESH,
        List.of(key),
        message -> {
          if (message instanceof ReadReply reply) {
            onRead.accept(reply);
          } else {
            call.sendReply(message);
          }
        });
  }

  private @Nullable ClientCall admitRequest(Peer client, long requestId, Priority priority) {
    return admission.admitRequest(
        admission.getSession(client),
        ClientCall.Kind.COMMIT,
        requestId,
        priority,
        /* isContinuation= */ true,
        Limits.MAX_SORT_KEY_BYTES);
  }

  private static void refuseRequest(ClientCall call, String detail) {
    call.sendReply(new Refusal(0, Refusal.Reason.INVALID_REQUEST, detail));
  }
}

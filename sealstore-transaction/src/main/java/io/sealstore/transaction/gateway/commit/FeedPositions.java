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
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads and raises the positions of named feeds (rule 18). The gateway writes them under ids of its
 * own, so a consumer needs no access to commit.
 */
final class FeedPositions {
  private static final SnapshotSelector FRESH =
      new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);

  /** After these, the counter has changed. */
  private static final Set<Verdict> REREAD_VERDICTS =
      Set.of(Verdict.COMMITTED, Verdict.OUT_OF_BOUNDS, Verdict.CONFLICT);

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
    readKeys(
        call,
        request.priority(),
        List.of(FeedKeys.createRecordKey(request.name())),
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
    readKeys(
        call,
        priority,
        List.of(key),
        reply -> {
          long position = decodePosition(reply.values().getFirst());
          if (position <= 0) {
            refuseRequest(call, "feed=" + definition.name() + " was deleted or replaced");
          } else if (position == FeedKeys.UNSTARTED_POSITION) {
            startFeed(call, priority, definition, minPosition);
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
            appendUpdate(
                call, priority, definition, reply.snapshot(), ReadSet.EMPTY, update, minPosition);
          }
        });
  }

  /** Stores the position of the feed's creation, and then continues with {@link #readPosition}. */
  private void startFeed(
      ClientCall call, Priority priority, FeedDefinition definition, long minPosition) {
    Key key = FeedKeys.createCounterName(definition).toCounterKey();
    Key recordKey = FeedKeys.createRecordKey(definition.name());
    readKeys(
        call,
        priority,
        List.of(key, recordKey),
        reply -> {
          VersionedValue record = reply.values().getLast();
          if (decodePosition(reply.values().getFirst()) != FeedKeys.UNSTARTED_POSITION) {
            readPosition(call, priority, definition, minPosition);
          } else if (!record.isPresent()) {
            refuseRequest(call, "feed=" + definition.name() + " does not exist");
          } else {
            long start = record.version();
            var update = new CounterUpdate(key, start - FeedKeys.UNSTARTED_POSITION, start, start);
            // The bounds would accept a feed that was deleted and created again.
            var reads = new ReadSet(new long[] {recordKey.getHash()}, List.of());
            appendUpdate(call, priority, definition, reply.snapshot(), reads, update, minPosition);
          }
        });
  }

  private void appendUpdate(
      ClientCall call,
      Priority priority,
      FeedDefinition definition,
      long snapshot,
      ReadSet reads,
      CounterUpdate update,
      long minPosition) {
    ClientCall step =
        call.createStep(message -> {
          if (!(message instanceof CommitReply reply)) {
            call.sendReply(message);
          } else if (reply.outcome().verdict() == Verdict.COMMITTED
              && update.minimum() >= minPosition) {
            call.sendReply(new FeedReply(call.requestId(), definition, update.minimum()));
          } else if (REREAD_VERDICTS.contains(reply.outcome().verdict())) {
            readPosition(call, priority, definition, minPosition);
          } else {
            String detail = "the acknowledgement has verdict=" + reply.outcome().verdict();
            call.sendReply(new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
          }
        });
    ownRecords.appendWrite(
        step,
        priority,
        /* isResubmission= */ false,
        id -> new TransactionRecord(id, snapshot, snapshot, reads, List.of(), List.of(update)));
  }

  private void readKeys(
      ClientCall call, Priority priority, List<Key> keys, Consumer<ReadReply> onRead) {
    router.routeRead(
        new ReadRouter.ReadOptions(call, priority),
        FRESH,
        keys,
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

  private static long decodePosition(VersionedValue counter) {
    return counter.isPresent() ? ByteBuffer.wrap(counter.value()).getLong() : 0;
  }

  private static void refuseRequest(ClientCall call, String detail) {
    call.sendReply(new Refusal(0, Refusal.Reason.INVALID_REQUEST, detail));
  }
}

package io.sealstore.transaction.reader;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.AdminMessage.KeyLookupReply;
import io.sealstore.protocol.message.AdminMessage.KeyLookupRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** Answers requests for digests and keys, from operators' tools and from other readers. */
final class InspectionService {
  private static final long MAX_QUEUED_BYTES = 1 << 20;
  private static final long MAX_OFFSET = Position.getOffset(Long.MAX_VALUE);

  private final Supplier<ShardState> currentState;
  private final RequestQueue<DigestRequest> queue;

  InspectionService(Environment environment, Supplier<ShardState> currentState) {
    this.currentState = currentState;
    this.queue = new RequestQueue<>(environment, MAX_QUEUED_BYTES, this::answerDigestRequest);
    environment.addMessageHandler(DigestRequest.class, this::handleDigestRequest);
    environment.addMessageHandler(KeyLookupRequest.class, this::handleKeyLookup);
  }

  /** Answers the requests whose offset has been applied. */
  void answerRequests() {
    List<Waiter<DigestRequest>> waiters =
        queue.removeReady(Position.getSnapshotAt(currentState.get().findSettledOffset()));
    for (int index = 0; index < waiters.size(); index++) {
      answerDigestRequest(waiters.get(index));
    }
  }

  private void handleDigestRequest(Peer peer, DigestRequest request) {
    long snapshot = Position.getSnapshotAt(Math.clamp(request.offset(), 0, MAX_OFFSET));
    var waiter = new Waiter<>(peer, request, snapshot, 0, 0);
    if (!queue.tryAddWaiter(waiter)) {
      answerDigestRequest(waiter);
    }
  }

  private void answerDigestRequest(Waiter<DigestRequest> waiter) {
    ShardState state = currentState.get();
    DigestRequest request = waiter.request;
    long offset = request.offset() == 0 ? state.findSettledOffset() : request.offset();
    StateDigests digests = state.findDigests(offset);
    waiter.peer.send(
        digests != null
            ? new DigestReply(request.requestId(), digests)
            : new AdminFailure(
                request.requestId(),
                "the reader has no digests for offset="
                    + offset
                    + " at appliedOffset="
                    + state.getAppliedOffset()));
  }

  private void handleKeyLookup(Peer peer, KeyLookupRequest request) {
    List<Key> keys =
        Arrays.stream(request.hashes())
            .limit(KeyLookupRequest.MAX_HASH_COUNT)
            .mapToObj(currentState.get().getStore()::findKey)
            .filter(Objects::nonNull)
            .toList();
    peer.send(new KeyLookupReply(request.requestId(), keys));
  }
}

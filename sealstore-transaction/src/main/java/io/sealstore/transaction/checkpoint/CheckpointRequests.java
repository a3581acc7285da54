package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.AnchorRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Serves {@link CheckpointRequest}. The request is appended to the log, where every replica of
 * every shard sees it, and is answered once the named storage nodes have trimmed that entry, or all
 * that named feeds allow. A silent minority of a stripe is left out, because it copies the trim
 * from its peers.
 */
final class CheckpointRequests {
  private static final int MAX_REQUEST_COUNT = 64;

  private static final class PendingRequest {
    private final Peer sender;
    private final long requestId;
    private final long fenceValue;
    private boolean isAppendStarted;

    /** The offset of the request's released entry, or 0. */
    private long offset;

    PendingRequest(Peer sender, long requestId, long fenceValue) {
      this.fenceValue = fenceValue;
      this.sender = sender;
      this.requestId = requestId;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final ConfirmingAppender appender;
  private final List<PendingRequest> requests = new ArrayList<>();
  private final IdentityHashMap<Peer, Long> trimOffsetsByPeer = new IdentityHashMap<>();

  /** When each storage node was first asked since its last reply. */
  private final IdentityHashMap<Peer, Long> unansweredNanosByPeer = new IdentityHashMap<>();

  CheckpointRequests(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.appender = new ConfirmingAppender(new LogAppender(context));
    environment.addMessageHandler(CheckpointRequest.class, this::handleRequest);
    environment.addMessageHandler(
        Anchor.class,
        (sender, anchor) -> {
          trimOffsetsByPeer.put(sender, anchor.trimOffset());
          unansweredNanosByPeer.remove(sender);
        });
    environment.addDisconnectHandler(peer -> {
      trimOffsetsByPeer.remove(peer);
      requests.removeIf(request -> request.sender.equals(peer));
    });
  }

  void handleEntry(long epoch, long offset) {
    appender.handleEntry(epoch, offset);
  }

  /** Advances the requests. The reader must be replaying the log. */
  void checkRequests(long appliedOffset, LogTrimmer trimmer, Replayer replayer) {
    appender.recordAppliedOffset(appliedOffset);
    if (requests.isEmpty() || !context.layouts().getLayout().isBootstrapped()) {
      return;
    }
    long trimOffset = pollTrimOffset();
    for (PendingRequest request : List.copyOf(requests)) {
      VerdictArchive.FeedHold hold = trimmer.findHold(request.offset);
      if (request.offset > 0
          && request.offset <= appliedOffset
          && !replayer.matchesFence(request.fenceValue)) {
        requests.remove(request);
        request.sender.send(
            new AdminFailure(request.requestId, "another restore has replaced this one"));
      } else if (request.offset > 0 && trimOffset >= Math.min(request.offset + 1, hold.offset())) {
        requests.remove(request);
        request.sender.send(
            new CheckpointReply(
                request.requestId,
                trimOffset,
                request.offset < trimOffset ? List.of() : hold.feedNames(),
                request.offset));
      } else if (!request.isAppendStarted && appender.getPendingCount() < MAX_REQUEST_COUNT) {
        request.isAppendStarted = true;
        appender.startAppend(
            CheckpointEntries.encodeRequest(
                RestoreFence.selectEntryFence(context.layouts().getLayout(), request.fenceValue)),
            (_, offset) -> request.offset = offset);
      }
    }
  }

  private void handleRequest(Peer sender, CheckpointRequest request) {
    if (requests.size() == MAX_REQUEST_COUNT) {
      String detail = "pendingCheckpointRequests=" + MAX_REQUEST_COUNT + " is the limit";
      sender.send(new AdminFailure(request.requestId(), detail));
    } else {
      requests.add(new PendingRequest(sender, request.requestId(), request.fenceValue()));
    }
  }

  /** Returns the lowest trim offset that the named storage nodes last reported, and asks again. */
  private long pollTrimOffset() {
    long nowNanos = environment.getNanoTime();
    long trimOffset = Long.MAX_VALUE;
    for (var stripe : context.layouts().getLayout().stripes()) {
      int omittableCount = (stripe.members().size() - 1) / 2;
      for (String nodeId : stripe.getNodeIds()) {
        Peer peer = environment.getPeer(nodeId);
        long silenceNanos = nowNanos - unansweredNanosByPeer.computeIfAbsent(peer, _ -> nowNanos);
        if (silenceNanos >= Timing.LOSS_TIMEOUT_NANOS && omittableCount > 0) {
          omittableCount--;
        } else {
          trimOffset = Math.min(trimOffset, trimOffsetsByPeer.getOrDefault(peer, 0L));
        }
        peer.send(new AnchorRequest(environment.createRequestId()));
      }
    }
    return trimOffset;
  }
}

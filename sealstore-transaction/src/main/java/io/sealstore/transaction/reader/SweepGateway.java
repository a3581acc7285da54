package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Contention;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RetryRead;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The gateway through which a reader deletes expired records. After a failure it is the next one
 * that is not silent.
 */
final class SweepGateway {
  private final NodeContext context;

  /** The time of each gateway's first unanswered ping. */
  private final Map<Peer, Long> pingNanosByPeer = new HashMap<>();

  private int index;

  SweepGateway(NodeContext context, int index) {
    this.context = context;
    this.index = index;
    context.environment().addMessageHandler(Pong.class, (peer, _) -> pingNanosByPeer.remove(peer));
  }

  int getIndex() {
    return index;
  }

  /** Several requests can fail at one gateway, and together cause one change. */
  void leaveGateway(int failedIndex) {
    if (failedIndex < index) {
      return;
    }
    index = failedIndex + 1;
    int gatewayCount = context.getTopology().getNodeIds(Role.GATEWAY).size();
    if (gatewayCount > 2) {
      skipSilentGateways(failedIndex + gatewayCount);
    }
  }

  /** Pings the others too, so that any number of silent gateways costs two timeouts. */
  private void skipSilentGateways(int endIndex) {
    long nowNanos = context.environment().getNanoTime();
    int startIndex = index;
    for (int candidateIndex = endIndex - 1; candidateIndex >= startIndex; candidateIndex--) {
      Peer peer = getPeer(candidateIndex);
      peer.send(new Ping(context.environment().createRequestId()));
      long pingNanos = pingNanosByPeer.computeIfAbsent(peer, _ -> nowNanos);
      if (nowNanos - pingNanos < Timing.MAX_LAG_NANOS / 2) {
        index = candidateIndex;
      }
    }
  }

  /**
   * Deletes {@code keys} unless one was written after {@code snapshot}, and returns the request id.
   */
  long sendDeletes(TransactionId id, long snapshot, List<Key> keys, Contention contention) {
    ReadSet reads = createReadSet(keys);
    List<Mutation> deletes = keys.stream().map(Mutation::ofExpiry).toList();
    var transaction = new TransactionRecord(id, snapshot, snapshot, reads, deletes, List.of());
    long requestId = context.environment().createRequestId();
    sendMessage(
        new CommitRequest(
            requestId,
            Priority.NORMAL,
            /* isResubmission= */ false,
            transaction,
            /* hasReadUnpurgedRecord= */ false,
            List.of(),
            contention,
            RetryRead.NONE,
            /* isBarrierFirst= */ false,
            NANOSECONDS.toMillis(Timing.LOSS_TIMEOUT_NANOS)));
    return requestId;
  }

  void sendMessage(ClientMessage message) {
    getPeer(index).send(message);
  }

  Peer getPeer(int gatewayIndex) {
    List<String> gatewayIds = context.getTopology().getNodeIds(Role.GATEWAY);
    return context
        .environment()
        .getPeer(gatewayIds.get(Math.floorMod(gatewayIndex, gatewayIds.size())));
  }

  static ReadSet createReadSet(Collection<Key> keys) {
    return new ReadSet(keys.stream().mapToLong(Key::getHash).toArray(), List.of());
  }
}

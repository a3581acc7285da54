package io.sealstore.transaction.reader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketSet;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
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
import java.util.List;

/**
 * The gateway through which a reader deletes expired records. After a failure it is the next one.
 */
final class SweepGateway {
  private final NodeContext context;
  private int index;

  SweepGateway(NodeContext context, int index) {
    this.context = context;
    this.index = index;
  }

  int getIndex() {
    return index;
  }

  /** Several requests can fail at one gateway, and together cause one change. */
  void leaveGateway(int failedIndex) {
    index = Math.max(index, failedIndex + 1);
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
            BucketSet.ALL,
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

package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Learns when a quorum of a stripe has received what this node has sent to it so far: a {@link
 * ConfirmRequest} follows on the same connections. No safety rule depends on the result.
 */
final class TransferTracker {
  private record Transfer(Group stripe, BitSet confirmedReplicas, Runnable onTransferred) {}

  private final NodeContext context;
  private final Map<Long, Transfer> transfers = new HashMap<>();

  TransferTracker(NodeContext context) {
    this.context = context;
    context.environment().addMessageHandler(Confirm.class, (_, reply) -> handleConfirm(reply));
  }

  void awaitTransfer(long requestId, Group stripe, Runnable onTransferred) {
    transfers.put(requestId, new Transfer(stripe, new BitSet(), onTransferred));
    context
        .environment()
        .sendToGroup(stripe, new ConfirmRequest(context.layouts().getLayout().epoch(), requestId));
  }

  /** Returns whether the transfer was still awaited. */
  boolean tryCancelTransfer(long requestId) {
    return transfers.remove(requestId) != null;
  }

  private void handleConfirm(Confirm reply) {
    Transfer transfer = transfers.get(reply.requestId());
    int replicaIndex = transfer == null ? -1 : transfer.stripe.getIndex(reply.replica());
    if (transfer != null && replicaIndex >= 0) {
      transfer.confirmedReplicas.set(replicaIndex);
      if (transfer.confirmedReplicas.cardinality()
          >= context.layouts().getLayout().getQuorumSize()) {
        transfers.remove(reply.requestId());
        transfer.onTransferred.run();
      }
    }
  }
}

package io.sealstore.transaction.gateway.read;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ReaderMessage.ShardScan;
import io.sealstore.protocol.transaction.SnapshotSelector;
import java.util.function.Consumer;

/** Reads one page of a partition. */
final class PartitionScan extends SnapshotRead {
  private final long sessionId;
  private final ScanRequest scan;

  PartitionScan(
      ReadContext context, long sessionId, ScanRequest scan, Consumer<ClientMessage> onReply) {
    super(context, scan.selector(), onReply);
    this.sessionId = sessionId;
    this.scan = scan;
  }

  @Override
  void sendRead(SnapshotSelector selector) {
    long requestId = createRequestId();
    var request =
        new ScanRequest(
            requestId,
            scan.priority(),
            selector,
            scan.partition(),
            scan.range(),
            scan.limit(),
            scan.isReverse());
    context
        .calls()
        .startCall(
            context.getShard(scan.partition()), requestId, new ShardScan(sessionId, request), this);
  }
}

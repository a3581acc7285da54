package io.sealstore.transaction.reader;

import io.sealstore.Position;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;

/** Reports the sizes of the tables in a reader's shard. */
public final class TableSizeService {
  private TableSizeService() {}

  public static void addHandler(NodeContext context, Reader reader) {
    context
        .environment()
        .addMessageHandler(
            TableSizesRequest.class,
            (sender, request) -> sender.send(createReply(context, reader, request.requestId())));
  }

  private static AdminMessage createReply(NodeContext context, Reader reader, long requestId) {
    ShardState state = reader.getState();
    if (!context.health().isReaderServing || !state.isLoaded()) {
      return new AdminFailure(requestId, "the reader has not loaded its shard");
    }
    Shard shard = reader.getShard();
    return new TableSizesReply(
        requestId,
        shard.index(),
        shard.shardCount(),
        Position.getSnapshotAt(state.findResolvedOffset()),
        state.getStore().listTableSizes());
  }
}

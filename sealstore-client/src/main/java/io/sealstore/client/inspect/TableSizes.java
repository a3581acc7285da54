package io.sealstore.client.inspect;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.transport.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Asks the readers for the sizes of the tables.
 *
 * @hidden
 */
@SuppressWarnings("InvalidBlockTag") // Error Prone does not know the standard tag hidden.
public final class TableSizes {
  private TableSizes() {}

  /** Returns the largest first. It fails with an {@link IOException} if a shard has no reply. */
  public static CompletableFuture<List<TableSize>> fetchSizes(
      AdminClient admin, ClusterConfig cluster, Duration timeout) {
    int shardCount = cluster.shards();
    return admin
        .collectReplies(
            cluster.toTopology().getNodeIds(Role.READER),
            TableSizesRequest::new,
            TableSizesReply.class,
            timeout,
            replies -> TableSizesReply.selectNewest(replies, shardCount).size() == shardCount)
        .thenApply(replies -> {
          Collection<TableSizesReply> newest = TableSizesReply.selectNewest(replies, shardCount);
          if (newest.size() < shardCount) {
            throw new CompletionException(
                new IOException(
                    "the readers of only %s of shardCount=%s shards have reported their tables"
                        .formatted(newest.size(), shardCount)));
          }
          return TableSizesReply.sumShards(newest);
        });
  }
}

package io.sealstore.transaction.reader;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;

/** The shard that a reader is configured for, among {@code shardCount}. */
record Shard(int index, int shardCount, BucketRange buckets) {
  static Shard of(NodeContext context) {
    int index = context.getTopology().getNode(context.environment().getSelf().nodeId()).shard();
    int shardCount = context.getTopology().shardCount();
    return new Shard(index, shardCount, BucketRange.ofShard(index, shardCount));
  }
}

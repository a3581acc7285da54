package io.sealstore.transaction.gateway.read;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.transaction.Verdict;
import java.util.function.Consumer;

/** Merges the replies of all shards to a refresh: the first failure, or else one success. */
final class RefreshReplies {
  private final long targetSnapshot;
  private final Consumer<ClientMessage> onReply;
  private int missingReplyCount;

  RefreshReplies(int shardCount, long targetSnapshot, Consumer<ClientMessage> onReply) {
    this.missingReplyCount = shardCount;
    this.targetSnapshot = targetSnapshot;
    this.onReply = onReply;
  }

  void addReply(ClientMessage reply) {
    if (missingReplyCount == 0) {
      return; // Another shard has failed.
    }
    if (!(reply instanceof ValidateReply validated)
        || validated.outcome().verdict() != Verdict.COMMITTED) {
      missingReplyCount = 0;
      onReply.accept(reply);
    } else if (--missingReplyCount == 0) {
      // A shard's own snapshot can be later than what another shard has checked.
      onReply.accept(new ValidateReply(0, targetSnapshot, validated.outcome()));
    }
  }
}

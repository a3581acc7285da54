package io.sealstore.tools.backup;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The digest of the verdicts through {@code offset}, and that of all shards' records then. */
public record ClusterDigests(long offset, long verdictDigest, long recordDigest) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Asks all readers, of which one per shard must answer, for the released {@code position}. */
  static ClusterDigests fetchDigests(ClusterAdmin admin, Topology topology, Position position)
      throws IOException, InterruptedException {
    long offset = position.getOffset();
    if (offset < Layout.FIRST_OFFSET) {
      return new ClusterDigests(offset, 0, 0);
    }
    Map<Integer, StateDigests> digestsByShard = new TreeMap<>();
    Polling.waitUntil(
        TIMEOUT,
        () -> {
          List<CompletableFuture<DigestReply>> replies =
              topology.getNodeIds(Role.READER).stream()
                  .map(nodeId -> admin.fetchDigests(nodeId, offset))
                  .toList();
          String failure = "a shard has no reader";
          for (CompletableFuture<DigestReply> reply : replies) {
            try {
              addDigests(digestsByShard, reply.join().digests(), topology.shardCount());
            } catch (CompletionException e) {
              failure = String.valueOf(e.getMessage());
            }
          }
          return digestsByShard.size() == topology.shardCount()
              ? Optional.empty()
              : Optional.of(failure);
        });
    return new ClusterDigests(
        offset,
        digestsByShard.values().iterator().next().verdictDigest(),
        digestsByShard.values().stream().mapToLong(StateDigests::recordDigest).sum());
  }

  private static void addDigests(
      Map<Integer, StateDigests> digestsByShard, StateDigests digests, int shardCount)
      throws IOException {
    int shard = BucketRange.getShard(digests.buckets().from(), shardCount);
    if (!digests.buckets().equals(BucketRange.ofShard(shard, shardCount))) {
      return; // The reader has yet to restart after a change of the shard count.
    }
    StateDigests other = digestsByShard.put(shard, digests);
    if (other != null && !other.equals(digests)) {
      throw new IOException("two readers disagree: " + other + " differs from " + digests);
    }
  }
}

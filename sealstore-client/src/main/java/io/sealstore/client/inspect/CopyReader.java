package io.sealstore.client.inspect;

import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.transaction.ReplayedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads one storage node's copies of entries, in as many requests as its reply size needs. */
final class CopyReader {
  /** Sends one read to a storage node. */
  interface EntrySource {
    CompletableFuture<StoredEntries> readEntries(String nodeId, long epoch, long[] offsets);
  }

  private final EntrySource source;

  CopyReader(EntrySource source) {
    this.source = source;
  }

  /**
   * Returns the copy on {@code nodeId} of each entry among {@code offsets} that the node has not
   * trimmed, or an empty array if it has none. One request is in flight at a time.
   */
  CompletableFuture<Map<Long, byte[]>> readCopies(String nodeId, List<ReplayedOffset> offsets) {
    return readRemainingCopies(
        nodeId, offsets.stream().filter(offset -> !offset.isNoOp()).toList(), new HashMap<>());
  }

  private CompletableFuture<Map<Long, byte[]>> readRemainingCopies(
      String nodeId, List<ReplayedOffset> pending, Map<Long, byte[]> copies) {
    if (pending.isEmpty()) {
      return CompletableFuture.completedFuture(copies);
    }
    long epoch = pending.get(0).epoch();
    long[] requested =
        pending.stream()
            .takeWhile(offset -> offset.epoch() == epoch)
            .mapToLong(ReplayedOffset::offset)
            .toArray();
    return source
        .readEntries(nodeId, epoch, requested)
        .thenCompose(reply -> {
          for (int index = 0; index < reply.entries().size(); index++) {
            if (requested[index] >= reply.trimOffset()) {
              copies.put(requested[index], reply.entries().get(index));
            }
          }
          return readRemainingCopies(
              nodeId, pending.subList(reply.entries().size(), pending.size()), copies);
        });
  }
}

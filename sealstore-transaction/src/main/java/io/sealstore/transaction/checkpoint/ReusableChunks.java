package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Metrics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The released chunks of this shard's incomplete checkpoints that no batch has followed since their
 * start. Every replica has the state of such a start, so it can build the same chunks and list them
 * in its manifest instead of appending them again. A chunk is reused only if its bytes equal those
 * that the new writer has built, so nothing depends on the previous writer's state.
 */
final class ReusableChunks {
  /** The position of a released chunk. */
  record ChunkPosition(long epoch, long offset) {}

  private final NavigableMap<Long, Map<Long, ChunkPosition>> chunksByStart = new TreeMap<>();
  private final Map<String, ChunkPosition> positionsByDigest = new HashMap<>();
  private final EntryPipeline pipeline;
  private final Metrics.Counter reuseCounter;
  private boolean isLoading;

  ReusableChunks(NodeContext context, EntryFetcher fetcher, int maxStepBytes) {
    this.pipeline =
        new EntryPipeline(
            context, fetcher, maxStepBytes, () -> isLoading = false, _ -> discardDigests());
    this.reuseCounter =
        context
            .environment()
            .getMetrics()
            .getCounter("checkpoint_reused_chunks", "Chunks that an earlier writer had appended");
  }

  void addChunk(long epoch, long offset, long startOffset) {
    chunksByStart
        .computeIfAbsent(startOffset, _ -> new TreeMap<>())
        .put(offset, new ChunkPosition(epoch, offset));
  }

  void discardStartsBelow(long startOffset) {
    chunksByStart.headMap(startOffset).clear();
  }

  /**
   * Starts to read the checkpoint with the most chunks, and returns its start if there is one.
   *
   * @param appliedOffset the highest start. It is below known starts while a reload replays.
   */
  OptionalLong startLoading(long appliedOffset) {
    var best =
        chunksByStart.headMap(appliedOffset, true).entrySet().stream()
            .max(Comparator.comparingInt(checkpoint -> checkpoint.getValue().size()));
    if (best.isEmpty()) {
      return OptionalLong.empty();
    }
    isLoading = true;
    for (ChunkPosition position : best.get().getValue().values()) {
      pipeline.addRead(
          position.epoch(),
          position.offset(),
          TagRange.ALL,
          chunk -> positionsByDigest.put(Entries.computeDigest(chunk), position));
    }
    return OptionalLong.of(best.get().getKey());
  }

  boolean isLoading() {
    return isLoading;
  }

  /** Returns the position of a loaded chunk that equals {@code chunk}, at most once, or null. */
  @Nullable ChunkPosition takeEqualChunk(byte[] chunk) {
    ChunkPosition position =
        positionsByDigest.isEmpty() ? null : positionsByDigest.remove(Entries.computeDigest(chunk));
    reuseCounter.add(position != null ? 1 : 0);
    return position;
  }

  void discardDigests() {
    pipeline.cancelReads();
    positionsByDigest.clear();
    isLoading = false;
  }
}

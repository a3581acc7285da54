package io.sealstore.log.sequencer;

import io.sealstore.log.sequencer.GrantFilter.Decision;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the last released write of each key from above (rule 7). It learns the writes from the
 * filter that it wraps, and counts them only from their release, because a later write need not
 * repeat a read.
 */
final class WriteBounds {
  /**
   * Keys that share a slot raise each other's bounds. At a million writes per second, that affects
   * one key in 100 of a reader that is 1 ms behind.
   */
  private static final int SLOT_COUNT = 1 << 17;

  private record UnreleasedWrites(long offset, long @Nullable [] keyHashes) {}

  private final GrantFilter filter;
  private final Queue<UnreleasedWrites> unreleasedWrites = new ArrayDeque<>();
  private final long[] lastWriteOffsets = new long[SLOT_COUNT];

  /** The last released offset whose writes are unknown. */
  private long unknownOffset;

  private long releasedOffset;

  WriteBounds(GrantFilter filter, long startOffset) {
    this.filter = filter;
    this.releasedOffset = startOffset - 1;
    this.unknownOffset = releasedOffset;
  }

  /**
   * Every request that gets an offset must pass here. An empty {@code input} bypasses the filter.
   */
  Decision filterRequest(long offset, byte[] input) {
    Decision decision =
        input.length == 0 ? Decision.UNFILTERED : filter.filterRequest(offset, input);
    if (decision.needsOffset()) {
      unreleasedWrites.add(new UnreleasedWrites(offset, decision.writeHashes()));
    }
    return decision;
  }

  void advanceWatermark(long watermark) {
    releasedOffset = watermark - 1;
    while (!unreleasedWrites.isEmpty() && unreleasedWrites.element().offset() < watermark) {
      UnreleasedWrites writes = unreleasedWrites.remove();
      if (writes.keyHashes() == null) {
        unknownOffset = writes.offset();
      } else {
        for (long keyHash : writes.keyHashes()) {
          lastWriteOffsets[getSlot(keyHash)] = writes.offset();
        }
      }
    }
  }

  Watermark createReply(WatermarkRequest request) {
    long[] keyHashes = request.keyHashes();
    byte[] unwrittenCounts = new byte[keyHashes.length];
    for (int index = 0; index < keyHashes.length; index++) {
      long lastWriteOffset = Math.max(unknownOffset, lastWriteOffsets[getSlot(keyHashes[index])]);
      unwrittenCounts[index] = (byte) Math.min(releasedOffset - lastWriteOffset, Byte.MAX_VALUE);
    }
    return new Watermark(request.requestId(), releasedOffset + 1, unwrittenCounts);
  }

  private static int getSlot(long keyHash) {
    return (int) keyHash & (SLOT_COUNT - 1);
  }
}

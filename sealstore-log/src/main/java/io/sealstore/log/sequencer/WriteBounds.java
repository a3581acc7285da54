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
 * repeat a read. It also bounds log time, which ends records without a write.
 */
final class WriteBounds {
  /**
   * A write raises the bounds of the other keys of its slot once a second key is written there. At
   * a million writes per second, that affects one key in 150 of a reader that is 15 ms behind.
   */
  private static final int SLOT_COUNT = 1 << 17;

  private static final int LAST_HASH = 0;
  private static final int LAST_OFFSET = 1;
  private static final int OTHER_KEYS_OFFSET = 2;
  private static final int SLOT_LENGTH = 3;

  private record UnreleasedWrites(long offset, long @Nullable [] keyHashes) {}

  private final GrantFilter filter;
  private final Queue<UnreleasedWrites> unreleasedWrites = new ArrayDeque<>();

  /** Each has the hash and the offset of its last write, and a bound for its other keys. */
  private final long[] slots = new long[SLOT_COUNT * SLOT_LENGTH];

  /** The last released offset whose writes are unknown. */
  private long unknownOffset;

  private long releasedOffset;

  /** Of all requests of this epoch that have an offset. */
  private long maxStampMillis;

  /** The last offset, released or not, whose stamp is unknown. */
  private long unstampedOffset;

  WriteBounds(GrantFilter filter, long startOffset) {
    this.filter = filter;
    this.releasedOffset = startOffset - 1;
    this.unknownOffset = releasedOffset;
  }

  /**
   * Every request that gets an offset must pass here. An empty {@code input} bypasses the filter.
   */
  Decision filterRequest(long offset, byte[] input, long stampMillis) {
    Decision decision =
        input.length == 0 ? Decision.UNFILTERED : filter.filterRequest(offset, input);
    if (decision.needsOffset()) {
      unreleasedWrites.add(new UnreleasedWrites(offset, decision.writeHashes()));
      maxStampMillis = Math.max(maxStampMillis, stampMillis);
      unstampedOffset = stampMillis == 0 ? offset : unstampedOffset;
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
          recordWrite(keyHash, writes.offset());
        }
      }
    }
  }

  Watermark createReply(WatermarkRequest request) {
    long[] keyHashes = request.keyHashes();
    byte[] unwrittenCounts = new byte[keyHashes.length];
    for (int index = 0; index < keyHashes.length; index++) {
      long lastWriteOffset = Math.max(unknownOffset, getBound(keyHashes[index]));
      unwrittenCounts[index] = (byte) Math.min(releasedOffset - lastWriteOffset, Byte.MAX_VALUE);
    }
    boolean areStampsKnown =
        unstampedOffset == 0 || releasedOffset - unstampedOffset >= Byte.MAX_VALUE;
    return new Watermark(
        request.requestId(),
        releasedOffset + 1,
        unwrittenCounts,
        areStampsKnown ? maxStampMillis : 0);
  }

  private void recordWrite(long keyHash, long offset) {
    int start = getSlotStart(keyHash);
    if (slots[start + LAST_HASH] != keyHash) {
      slots[start + OTHER_KEYS_OFFSET] = slots[start + LAST_OFFSET];
      slots[start + LAST_HASH] = keyHash;
    }
    slots[start + LAST_OFFSET] = offset;
  }

  private long getBound(long keyHash) {
    int start = getSlotStart(keyHash);
    return slots[start + (slots[start + LAST_HASH] == keyHash ? LAST_OFFSET : OTHER_KEYS_OFFSET)];
  }

  private static int getSlotStart(long keyHash) {
    return ((int) keyHash & (SLOT_COUNT - 1)) * SLOT_LENGTH;
  }
}

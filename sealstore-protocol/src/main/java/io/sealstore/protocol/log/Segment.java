package io.sealstore.protocol.log;

import java.util.Arrays;

/**
 * The decided contents of a sealed epoch: the offsets {@code [startOffset, endOffset)}, each an
 * entry unless it is in the sorted {@code noOpOffsets} (rule 6).
 */
public record Segment(
    long epoch, long startOffset, long endOffset, int stripeCount, long[] noOpOffsets) {

  /** Returns offsets that no epoch has granted, so that all are no-ops (rule 12). */
  public static Segment ofGap(long startOffset, long endOffset) {
    return new Segment(Layout.NONE.epoch(), startOffset, endOffset, 1, new long[0]);
  }

  /** A gap can have 2^48 offsets, so no caller may visit each of them. */
  public boolean isGap() {
    return epoch == Layout.NONE.epoch();
  }

  public boolean isEmpty() {
    return startOffset == endOffset;
  }

  public boolean isNoOp(long offset) {
    return isGap() || Arrays.binarySearch(noOpOffsets, offset) >= 0;
  }
}

package io.sealstore.protocol.log;

import java.util.Arrays;

/**
 * The decided contents of a sealed epoch: the offsets {@code [startOffset, endOffset)}, each an
 * entry unless it is in the sorted {@code noOpOffsets} (rule 6).
 */
public record Segment(
    long epoch, long startOffset, long endOffset, int stripeCount, long[] noOpOffsets) {

  public boolean isNoOp(long offset) {
    return Arrays.binarySearch(noOpOffsets, offset) >= 0;
  }
}

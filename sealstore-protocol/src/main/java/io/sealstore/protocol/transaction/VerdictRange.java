package io.sealstore.protocol.transaction;

import java.util.Arrays;
import java.util.List;

/**
 * How the released offsets {@code [fromOffset, toOffset)} of one epoch were decided.
 *
 * @param noOpOffsets ascending
 * @param entries ascending, and without the batches that hold nothing but plain commits
 */
public record VerdictRange(
    long epoch,
    int stripeCount,
    long fromOffset,
    long toOffset,
    long[] noOpOffsets,
    List<EntryVerdicts> entries) {

  public static VerdictRange ofEmpty(long offset) {
    return new VerdictRange(0, 0, offset, offset, new long[0], List.of());
  }

  public boolean isEmpty() {
    return fromOffset == toOffset;
  }

  public boolean isNoOp(long offset) {
    return Arrays.binarySearch(noOpOffsets, offset) >= 0;
  }

  /** Returns an estimate of the heap that this range occupies. */
  public long getHeapBytes() {
    long sizeBytes = 128 + (long) Long.BYTES * noOpOffsets.length;
    for (EntryVerdicts verdicts : entries) {
      sizeBytes += verdicts.getHeapBytes();
    }
    return sizeBytes;
  }
}

package io.sealstore.protocol.transaction;

import io.sealstore.protocol.log.EntryAddress;
import java.util.Arrays;
import java.util.List;

/**
 * How the released offsets {@code [fromOffset, toOffset)} of one epoch were decided.
 *
 * @param noOpOffsets ascending, and with the parts and checkpoint chunks, which decide nothing
 * @param entries ascending, and without the batches that hold nothing but plain commits
 * @param parts those of a committed split batch, which is then the only entry of the range
 */
public record VerdictRange(
    long epoch,
    int stripeCount,
    long fromOffset,
    long toOffset,
    long[] noOpOffsets,
    List<EntryVerdicts> entries,
    List<EntryAddress> parts) {
  public static VerdictRange ofEmpty(long offset) {
    return ofGap(offset, offset);
  }

  /** Returns a range of no-ops, which may be too long to visit each of them. */
  public static VerdictRange ofGap(long fromOffset, long toOffset) {
    return new VerdictRange(0, 0, fromOffset, toOffset, new long[0], List.of(), List.of());
  }

  public boolean isGap() {
    return stripeCount == 0;
  }

  public boolean isEmpty() {
    return fromOffset == toOffset;
  }

  public boolean isNoOp(long offset) {
    return Arrays.binarySearch(noOpOffsets, offset) >= 0;
  }

  /** Returns an estimate of the heap that this range occupies. */
  public long getHeapBytes() {
    long sizeBytes = 128 + (long) Long.BYTES * noOpOffsets.length + 40L * parts.size();
    for (EntryVerdicts verdicts : entries) {
      sizeBytes += verdicts.getHeapBytes();
    }
    return sizeBytes;
  }
}

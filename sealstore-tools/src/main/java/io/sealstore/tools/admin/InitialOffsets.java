package io.sealstore.tools.admin;

import java.time.Instant;

/**
 * Chooses the offset at which a new log starts, so that it does not reuse the positions of an
 * earlier one (rule 15). The offset follows the calendar faster than any log grows. It repeats
 * every 99 days, because clients recognize a restored log by positions above 2^53.
 */
final class InitialOffsets {
  /** Earlier versions started at offset 1. */
  private static final long MIN_OFFSET = 1L << 32;

  private static final long CYCLE_OFFSET_COUNT = 1L << 40;

  /** Six times the peak rate of entries. */
  private static final long OFFSETS_PER_MILLISECOND = 128;

  private InitialOffsets() {}

  static long chooseOffset(Instant now) {
    return MIN_OFFSET
        + Math.floorMod(now.toEpochMilli() * OFFSETS_PER_MILLISECOND, CYCLE_OFFSET_COUNT);
  }
}

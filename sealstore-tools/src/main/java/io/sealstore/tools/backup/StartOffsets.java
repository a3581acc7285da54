package io.sealstore.tools.backup;

import java.time.Duration;
import java.time.Instant;

/**
 * Chooses the offset at which a restored log starts. A backup does not say how far its log went on,
 * or whether it was restored before. So the offset follows the calendar, faster than any log grows,
 * and lies above every offset of every log that started earlier.
 */
final class StartOffsets {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** Six times the peak rate of entries, which lasts until the year 2060. */
  private static final long OFFSETS_PER_MILLISECOND = 128;

  /** More than a year of entries at the peak rate. */
  private static final long WRONG_CLOCK_MARGIN = 1L << 40;

  private StartOffsets() {}

  /** {@code backupOffset} is the last offset of the backup. */
  static long chooseStartOffset(Instant now, long backupOffset) {
    long offset = Duration.between(ORIGIN, now).toMillis() * OFFSETS_PER_MILLISECOND;
    // Otherwise this clock is behind, or that of an earlier restore was ahead.
    return offset > backupOffset ? offset : backupOffset + WRONG_CLOCK_MARGIN;
  }
}

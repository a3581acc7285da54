package io.sealstore.tools.backup;

import static io.sealstore.protocol.message.AdminMessage.AdvanceRequest.MAX_START_OFFSET;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the offset at which a restored log starts. A backup does not say how far its log went on,
 * or whether it was restored before. So the offset follows the calendar, faster than any log grows,
 * and lies above every offset of every log that started earlier.
 */
public final class StartOffsets {
  private static final Instant ORIGIN = Instant.parse("2026-01-01T00:00:00Z");

  /** Six times the peak rate of entries, which lasts until the year 2060. */
  private static final long OFFSETS_PER_MILLISECOND = 128;

  /** More than a year of entries at the peak rate. */
  private static final long WRONG_CLOCK_MARGIN = 1L << 40;

  private StartOffsets() {}

  /**
   * If the backup's log was ahead of the calendar, so is the new one, by whole margins. It thereby
   * stays ahead of that log, and of each earlier restore from it. Before {@code backupTime}, the
   * new log starts at least one margin above the backup.
   *
   * @param backupTime at which the backup ends, or null if it has no times
   * @param backupOffset the last offset of the backup
   * @throws IOException if {@code now} leaves no room for a log
   */
  public static long chooseStartOffset(Instant now, @Nullable Instant backupTime, long backupOffset)
      throws IOException {
    boolean isAfterBackup = backupTime != null && !now.isBefore(backupTime);
    long leadOffsetCount =
        backupOffset - convertToOffset(backupTime != null && isAfterBackup ? backupTime : now);
    // A clock that is behind does not show for how long the backup's log went on.
    long marginCount =
        Math.max(0, Math.floorDiv(leadOffsetCount, WRONG_CLOCK_MARGIN) + (isAfterBackup ? 1 : 2));
    long offset = convertToOffset(now) + marginCount * WRONG_CLOCK_MARGIN;
    if (offset > MAX_START_OFFSET) {
      throw new IOException(
          "startOffset=%d for time=%s exceeds maxStartOffset=%d; correct the clocks of the layout servers"
              .formatted(offset, now, MAX_START_OFFSET));
    }
    return offset;
  }

  private static long convertToOffset(Instant time) {
    return Duration.between(ORIGIN, time).toMillis() * OFFSETS_PER_MILLISECOND;
  }
}

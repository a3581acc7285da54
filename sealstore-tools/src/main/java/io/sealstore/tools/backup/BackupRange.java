package io.sealstore.tools.backup;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Positions and times that can all be restored. A backup of version 1 has no times. */
public record BackupRange(
    long firstPosition,
    long lastPosition,
    @Nullable Instant firstTime,
    @Nullable Instant lastTime) {
  boolean containsPosition(long position) {
    return firstPosition <= position && position <= lastPosition;
  }

  boolean containsTime(Instant time) {
    return firstTime != null
        && lastTime != null
        && !time.isBefore(firstTime)
        && !time.isAfter(lastTime);
  }

  @Override
  public String toString() {
    return "firstPosition=%d, lastPosition=%d".formatted(firstPosition, lastPosition)
        + (firstTime == null ? "" : ", firstTime=" + firstTime + ", lastTime=" + lastTime);
  }
}

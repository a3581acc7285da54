package io.sealstore.client.internal.transaction;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.transaction.ReadTime;
import org.jspecify.annotations.Nullable;

/**
 * The latest released snapshot that a thread has seen, which saves a commit the read of its origin.
 */
final class RecentPosition {
  /** A time that had passed when the snapshot at {@code position} was read (rule 13). */
  record PassedTime(long millis, long position) {
    /** A slow clock can put the barrier's time below log time, against which limits are checked. */
    static PassedTime ofRead(ReadTime time, long snapshot) {
      return new PassedTime(Math.max(time.passedMillis(), time.logTimeMillis()), snapshot);
    }
  }

  /** Far less than the time for which replay's client table keeps a row at full load. */
  static final long MAX_ORIGIN_AGE_NANOS = SECONDS.toNanos(1);

  static final long NO_POSITION = -1;

  private long position = NO_POSITION;
  private long recordNanos;
  private @Nullable PassedTime time;
  private long timeNanos;

  void recordPosition(long snapshot, long nowNanos) {
    if (snapshot >= position) {
      position = snapshot;
      recordNanos = nowNanos;
    }
  }

  void recordTime(PassedTime newTime, long nowNanos) {
    time = newTime;
    timeNanos = nowNanos;
  }

  @Nullable PassedTime findTime(long nowNanos, long maxAgeNanos) {
    return nowNanos - timeNanos < Math.min(maxAgeNanos, MAX_ORIGIN_AGE_NANOS) ? time : null;
  }

  void clearPosition() {
    time = null;
    position = NO_POSITION;
  }

  /** Returns a released snapshot that is recent enough to be an origin, or {@link #NO_POSITION}. */
  long getPosition(long nowNanos) {
    return nowNanos - recordNanos < MAX_ORIGIN_AGE_NANOS ? position : NO_POSITION;
  }
}

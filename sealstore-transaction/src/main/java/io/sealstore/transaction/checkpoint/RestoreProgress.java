package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * Holds the log that a reader has yet to replay, and the files that it has yet to load, for as long
 * as it makes progress. Its heartbeats take the hold to every {@link LogTrimmer}.
 */
final class RestoreProgress {
  private static final long PROGRESS_TIMEOUT_NANOS = Timing.SETTLING_TIME_NANOS;

  private final Environment environment;
  private final NodeHealth health;
  private long anchorOffset;
  private long nextOffset;
  private long stepCount;
  private long replayNanos;
  private long stepNanos;

  RestoreProgress(Environment environment, NodeHealth health) {
    this.environment = environment;
    this.health = health;
  }

  /** The restore loads files that are live in the anchor at {@code newAnchorOffset}. */
  void startRestore(long newAnchorOffset) {
    anchorOffset = newAnchorOffset;
    replayNanos = environment.getNanoTime();
    stepNanos = replayNanos;
  }

  /**
   * Must be called regularly.
   *
   * @param newNextOffset the first offset that has not been replayed
   * @param newStepCount grows while files are being loaded
   * @param isLoading whether the restore needs further files
   */
  void updateHold(long newNextOffset, long newStepCount, boolean isLoading) {
    long nowNanos = environment.getNanoTime();
    replayNanos = newNextOffset == nextOffset ? replayNanos : nowNanos;
    stepNanos = newStepCount == stepCount ? stepNanos : nowNanos;
    nextOffset = newNextOffset;
    stepCount = newStepCount;
    boolean needsFiles = isLoading && nowNanos - stepNanos < PROGRESS_TIMEOUT_NANOS;
    // Replay waits for the tables, and for the records if its deferred writes fill the memory.
    boolean needsLog =
        !health.isReaderServing && (needsFiles || nowNanos - replayNanos < PROGRESS_TIMEOUT_NANOS);
    health.trimHold = new TrimHold(needsLog ? nextOffset : 0, needsFiles ? anchorOffset : 0);
  }
}

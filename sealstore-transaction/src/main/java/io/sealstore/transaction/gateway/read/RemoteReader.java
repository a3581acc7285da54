package io.sealstore.transaction.gateway.read;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.Validity;

/**
 * What a gateway knows about one reader. Silence is counted in polls, which a pause cannot skew.
 */
public final class RemoteReader {
  /** How suitable a reader is for new requests, best first. */
  enum Health {
    CURRENT,
    LAGGING,
    FAR_BEHIND,
    /** Its lookups in the files carry only a small part of a busy shard's reads. */
    LOADING,
    SILENT,
    DOWN
  }

  private static final int MAX_UNANSWERED_POLLS = 2;

  /** A smaller difference in progress can be due to the age of a report. */
  private static final int MIN_LAG_POLLS = 2;

  /** Long enough that a busy reader is still protected, while a dead one stops blocking puts. */
  private static final int MEMORY_REPORT_EXPIRY_POLLS = 250;

  private static final long MAX_STALLED_TICKS = Timing.MAX_LAG_NANOS / Timing.TICK_NANOS;

  public final String nodeId;
  final Peer peer;

  /** Whether it is in another site than the gateway. */
  boolean isInOtherSite;

  BucketRange buckets = BucketRange.NONE;

  /** See {@link io.sealstore.protocol.Topology#getFirstLoadedBuckets}. */
  BucketRange firstLoadedBuckets = BucketRange.NONE;

  long snapshot;

  /** A lower bound of its expiry times at {@link #dueSnapshot}. */
  long dueMillis = Validity.NEVER;

  long dueSnapshot = -1;
  long expiringTableGroups;

  boolean needsPoll = true;
  public boolean isServing;
  boolean isMemoryFull;
  int slowdownPercent;
  boolean isLoading;
  boolean sendsVerdicts;
  boolean hasNewReport;
  int unansweredPollCount;
  int lagPollCount;

  /** The ticks since this reader last served and answered. */
  long unresponsiveTickCount;

  /** Whether it reports that it applies no log. Refusing puts would not relieve its memory. */
  private boolean isStalled;

  private long stalledSnapshot;
  private long stalledTickCount;

  int callCount;

  RemoteReader(String nodeId, Peer peer) {
    this.nodeId = nodeId;
    this.peer = peer;
  }

  Health getHealth() {
    if (!isServing) {
      return Health.DOWN;
    }
    if (unansweredPollCount > MAX_UNANSWERED_POLLS) {
      return Health.SILENT;
    }
    if (isLoading) {
      return Health.LOADING;
    }
    if (lagPollCount >= SnapshotHistory.MAX_LAG_POLLS) {
      return Health.FAR_BEHIND;
    }
    return lagPollCount < MIN_LAG_POLLS ? Health.CURRENT : Health.LAGGING;
  }

  boolean isServingWhileLoading() {
    return isServing && isLoading;
  }

  /** Returns whether this reader serves and answers polls. */
  boolean isResponsive() {
    return isServing && unansweredPollCount <= MAX_UNANSWERED_POLLS;
  }

  /**
   * Without a new report, an old snapshot shows only that the reader was not asked. A silent reader
   * was asked, and its lag must be known before its first reply makes it eligible for reads.
   */
  void updateLag(SnapshotHistory history) {
    int pollCount = history.countLagPolls(snapshot);
    lagPollCount = hasNewReport || !isResponsive() ? pollCount : Math.min(lagPollCount, pollCount);
    stalledTickCount = pollCount > 0 && snapshot == stalledSnapshot ? stalledTickCount + 1 : 0;
    stalledSnapshot = snapshot;
    isStalled = stalledTickCount >= MAX_STALLED_TICKS && (isStalled || hasNewReport);
    hasNewReport = false;
  }

  boolean isClearlyAheadOf(RemoteReader other) {
    return lagPollCount + MIN_LAG_POLLS <= other.lagPollCount;
  }

  /**
   * Returns whether this reader may be failing: a poll is unanswered, or a request is outstanding
   * and no reply has shown a snapshot above {@code recentSnapshot}.
   */
  boolean isSuspect(long recentSnapshot) {
    return unansweredPollCount <= MAX_UNANSWERED_POLLS
        && (unansweredPollCount > 0 || (callCount > 0 && snapshot <= recentSnapshot));
  }

  boolean refusesPuts() {
    return isMemoryFull && !isStalled && unansweredPollCount <= MEMORY_REPORT_EXPIRY_POLLS;
  }

  boolean slowsPuts() {
    return slowdownPercent > 0 && !isStalled && unansweredPollCount <= MAX_STALLED_TICKS;
  }

  boolean isHealthierThan(RemoteReader other) {
    return getHealth().compareTo(other.getHealth()) < 0;
  }
}

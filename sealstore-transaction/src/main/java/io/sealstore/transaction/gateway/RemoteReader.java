package io.sealstore.transaction.gateway;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Peer;

/**
 * What a gateway knows about one reader. Silence is counted in polls, which a pause cannot skew.
 */
final class RemoteReader {
  /** How suitable a reader is for new requests, best first. */
  enum Health {
    CURRENT,
    LAGGING,
    SILENT,
    DOWN
  }

  private static final int MAX_UNANSWERED_POLLS = 2;

  /** Long enough that a busy reader is still protected, while a dead one stops blocking puts. */
  private static final int MEMORY_REPORT_EXPIRY_POLLS = 250;

  final String nodeId;
  final Peer peer;
  BucketRange buckets = BucketRange.NONE;
  long snapshot;
  boolean isNew = true;
  boolean isServing;
  boolean isLagging;
  boolean isMemoryFull;
  boolean sendsVerdicts;
  boolean hasNewReport;
  int unansweredPollCount;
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
    return isLagging ? Health.LAGGING : Health.CURRENT;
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
    return isMemoryFull && unansweredPollCount <= MEMORY_REPORT_EXPIRY_POLLS;
  }

  boolean isHealthierThan(RemoteReader other) {
    return getHealth().compareTo(other.getHealth()) < 0;
  }
}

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

  final Peer peer;
  BucketRange buckets = BucketRange.NONE;
  long snapshot;
  boolean isServing;
  boolean isLagging;
  boolean sendsVerdicts;
  int unansweredPollCount;
  int callCount;

  RemoteReader(Peer peer) {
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

  boolean isHealthierThan(RemoteReader other) {
    return getHealth().compareTo(other.getHealth()) < 0;
  }
}

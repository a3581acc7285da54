package io.sealstore.client.internal.connection;

/**
 * When a connection's gateway last showed that it runs, and how long its replies take at least. All
 * times are those of the pause-aware clock.
 */
final class ConnectionActivity {
  /** Less may be the output of one event batch, which a paused gateway's kernel accepts too. */
  private static final long MIN_BACKLOG_BYTES = 128 << 10;

  private static final long NO_REQUEST = Long.MAX_VALUE;

  private boolean hasActivity;
  private long lastActivityNanos;
  private long lastTransferNanos;

  /** When the oldest request since the last activity was sent. It may have expired since. */
  private long firstUnansweredNanos = NO_REQUEST;

  private long partialFrameBytes;
  private long queuedBytes;

  /** The shortest delay of a reply since one needed a doubled timeout, or 0 if none has. */
  private long roundTripNanos;

  /** Returns whether the current peer has shown any activity. */
  boolean hasActivity() {
    return hasActivity;
  }

  long getLastTransferNanos() {
    return lastTransferNanos;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** The round-trip time stays, because the next gateway is probably as far away. */
  void resetForNewPeer() {
    hasActivity = false;
    firstUnansweredNanos = NO_REQUEST;
    partialFrameBytes = 0;
    queuedBytes = 0;
  }

  void recordActivity(long nowNanos) {
    hasActivity = true;
    lastActivityNanos = nowNanos;
    firstUnansweredNanos = NO_REQUEST;
  }

  void recordDelay(long delayNanos, boolean wasTimeoutDoubled) {
    roundTripNanos = wasTimeoutDoubled ? delayNanos : Math.min(roundTripNanos, delayNanos);
  }

  /**
   * Returns whether a large message has advanced in either direction since the last call. A ping or
   * its pong waits behind that message, so its progress counts as activity.
   */
  boolean detectTransfer(long nowNanos, long newPartialFrameBytes, long newQueuedBytes) {
    boolean hasProgress =
        (newPartialFrameBytes > 0 && newPartialFrameBytes != partialFrameBytes)
            || (queuedBytes >= MIN_BACKLOG_BYTES
                && newQueuedBytes > 0
                && newQueuedBytes < queuedBytes);
    partialFrameBytes = newPartialFrameBytes;
    queuedBytes = newQueuedBytes;
    if (hasProgress) {
      lastTransferNanos = nowNanos;
      recordActivity(nowNanos);
    }
    return hasProgress;
  }

  /** Notes a request that is unanswered since {@code sendNanos}, and returns the silence. */
  long measureSilence(long nowNanos, long sendNanos) {
    firstUnansweredNanos = Math.min(firstUnansweredNanos, sendNanos);
    return nowNanos - Math.max(lastActivityNanos, firstUnansweredNanos);
  }
}

package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.protocol.runtime.Backoff;

/**
 * Decides when a gateway that has unanswered requests gets a ping, and when it counts as silent.
 * All times are those of a clock that stops while this process is paused.
 */
final class SilenceDetector {
  private static final long PING_DELAY_NANOS = MILLISECONDS.toNanos(150);
  private static final Backoff PING_TIMEOUT = Backoff.ofDoublings(MILLISECONDS.toNanos(250), 5);

  private static final long NEVER = Long.MAX_VALUE;

  private long lastActivityNanos;

  /** When the oldest request since the last activity was sent. It may have expired since. */
  private long firstUnansweredNanos = NEVER;

  private long pingNanos = NEVER;
  private long partialFrameBytes;

  /** If gateways that win a race fall silent too, the requests themselves are probably slow. */
  private int silentGatewayCount;

  /** The shortest delay of a reply since one exceeded the first timeout, or 0 if none has. */
  private long roundTripNanos;

  /** Whether a ping to the current gateway has timed out since its last reply. */
  private boolean hasTimedOut;

  /** The round-trip time stays, because the next gateway is probably as far away. */
  void resetForNewPeer() {
    hasTimedOut = false;
    firstUnansweredNanos = NEVER;
    pingNanos = NEVER;
    partialFrameBytes = 0;
  }

  void backOff() {
    silentGatewayCount++;
  }

  void resetBackoff() {
    silentGatewayCount = 0;
  }

  void recordActivity(long nowNanos) {
    lastActivityNanos = nowNanos;
    firstUnansweredNanos = NEVER;
    pingNanos = NEVER;
  }

  void recordDelay(long delayNanos) {
    roundTripNanos =
        hasTimedOut || silentGatewayCount > 1 ? delayNanos : Math.min(roundTripNanos, delayNanos);
    hasTimedOut = false;
  }

  /** Returns whether a large reply has advanced since the last call. */
  boolean detectDownload(long newPartialFrameBytes) {
    boolean hasProgress = newPartialFrameBytes > 0 && newPartialFrameBytes != partialFrameBytes;
    partialFrameBytes = newPartialFrameBytes;
    return hasProgress;
  }

  /** Notes a request that is unanswered since {@code sendNanos}. Returns 0 once a ping is due. */
  long computeTimeUntilPing(long nowNanos, long sendNanos) {
    firstUnansweredNanos = Math.min(firstUnansweredNanos, sendNanos);
    return Math.max(
        0, Math.max(lastActivityNanos, firstUnansweredNanos) + PING_DELAY_NANOS - nowNanos);
  }

  /** Returns false if a ping is already unanswered. */
  boolean tryStartPing(long nowNanos) {
    if (pingNanos != NEVER) {
      return false;
    }
    pingNanos = nowNanos;
    return true;
  }

  boolean checkPingTimeout(long nowNanos) {
    long timeoutNanos =
        Math.max(PING_TIMEOUT.getDelayNanos(silentGatewayCount), 2 * roundTripNanos);
    boolean isSilent = pingNanos != NEVER && nowNanos - pingNanos > timeoutNanos;
    hasTimedOut |= isSilent;
    return isSilent;
  }
}

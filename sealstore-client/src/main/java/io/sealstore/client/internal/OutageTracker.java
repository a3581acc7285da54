package io.sealstore.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Paces the moves and resends of one connection while the whole cluster is probably down, which it
 * infers from several unhealthy gateways in a row. The handshakes and refusals of all clients would
 * otherwise keep the cluster from recovering. See journal/gateway-failover.md.
 */
final class OutageTracker {
  private static final int MAX_IMMEDIATE_MOVE_COUNT = 3;
  private static final int MIN_STAY_TICKS = 200;
  private static final int MAX_STAY_SHIFT = 3;

  /** An outage ends when no gateway has been unhealthy for this long. */
  private static final long OUTAGE_END_NANOS = SECONDS.toNanos(5);

  private static final long RESEND_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /** A served reply does not reset this, because shards recover one at a time. */
  private int moveCount;

  private long endNanos = Long.MIN_VALUE;

  /** Whether a request has been refused as unavailable, and none has been served since. */
  private boolean isUnavailable;

  private long nextResendNanos = Long.MIN_VALUE;

  boolean isOngoing(long nowNanos) {
    return isDetected() && nowNanos < endNanos;
  }

  /** Returns whether an outage has ended, and {@link #resetMoveCount} has not been called since. */
  boolean hasEnded(long nowNanos) {
    return isDetected() && nowNanos >= endNanos;
  }

  /** Returns how long to stay at an unhealthy gateway, which doubles with each move. */
  long getMinStayTicks() {
    return isDetected()
        ? MIN_STAY_TICKS << Math.min(moveCount - MAX_IMMEDIATE_MOVE_COUNT, MAX_STAY_SHIFT)
        : 0;
  }

  /** The {@code stallCount} gateways in a row that have served nothing count as moves. */
  void recordUnhealthyGateway(long nowNanos, int stallCount) {
    moveCount = Math.max(stallCount, nowNanos < endNanos ? moveCount : 0);
    endNanos = nowNanos + OUTAGE_END_NANOS;
  }

  void recordMove() {
    moveCount++;
  }

  void resetMoveCount() {
    moveCount = 0;
  }

  void recordUnavailable() {
    isUnavailable = true;
  }

  void recordServedReply() {
    isUnavailable = false;
  }

  void recordDisconnect() {
    nextResendNanos = Long.MIN_VALUE;
  }

  /**
   * Returns whether a refused request may be sent again now. One request at a time detects the end
   * of an outage, whereas the refusals of the whole backlog would saturate the gateways.
   */
  boolean tryAcquireResend(long nowNanos) {
    if (!isUnavailable || !isOngoing(nowNanos)) {
      return true;
    }
    if (nowNanos < nextResendNanos) {
      return false;
    }
    nextResendNanos = nowNanos + RESEND_INTERVAL_NANOS;
    return true;
  }

  private boolean isDetected() {
    return moveCount >= MAX_IMMEDIATE_MOVE_COUNT;
  }
}

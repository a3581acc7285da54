package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.locks.LockSupport;

/**
 * Limits the event loop of a busy host with many peers to two iterations per millisecond. Otherwise
 * it wakes up for nearly every packet and answers each with a packet of its own, which on a virtual
 * machine costs several times the work itself. See journal/measurements/scale-out.md.
 */
final class LoopPacer {
  static final long PERIOD_NANOS = MICROSECONDS.toNanos(500);
  static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** With fewer peers, messages share packets by themselves, and a delay would gain nothing. */
  static final int MIN_PEER_COUNT = 16;

  static final int MIN_WRITE_COUNT = 300;

  private long windowEndNanos = WINDOW_NANOS;
  private int peerCount;
  private int writeCount;
  private boolean isPacing;
  private long iterationStartNanos;

  /** Counts a write to a peer, given the result for that peer's previous write, or 0. */
  long recordWrite(long previousWindowEndNanos) {
    writeCount++;
    peerCount += previousWindowEndNanos == windowEndNanos ? 0 : 1;
    return windowEndNanos;
  }

  /** Ends an iteration, and blocks until the next one may start. */
  void waitForNextIteration(long nowNanos) {
    long delayNanos = finishIteration(nowNanos);
    if (delayNanos > 0) {
      LockSupport.parkNanos(delayNanos);
    }
  }

  /** Returns the delay until the next iteration, which is 0 after a long one. */
  long finishIteration(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      isPacing =
          peerCount >= MIN_PEER_COUNT
              && writeCount >= MIN_WRITE_COUNT
              && nowNanos < windowEndNanos + WINDOW_NANOS;
      windowEndNanos = nowNanos + WINDOW_NANOS;
      peerCount = 0;
      writeCount = 0;
    }
    long delayNanos = isPacing ? Math.max(0, iterationStartNanos + PERIOD_NANOS - nowNanos) : 0;
    iterationStartNanos = nowNanos + delayNanos;
    return delayNanos;
  }
}

package io.sealstore.protocol.runtime;

import java.util.SplittableRandom;

/** A virtual clock without timers. */
final class ManualScheduler implements Scheduler {
  private long nowNanos;

  Environment createEnvironment() {
    Network network =
        nodeId -> {
          throw new AssertionError("unexpected peer with nodeId=" + nodeId);
        };
    return new Environment("node", this, network, new SplittableRandom(1));
  }

  void advanceTime(long durationNanos) {
    nowNanos += durationNanos;
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getWallClockMillis() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new AssertionError("unexpected timer with delayNanos=" + delayNanos);
  }
}

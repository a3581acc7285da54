package io.sealstore.protocol.runtime;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/** A virtual clock and its timers. */
final class ManualScheduler implements Scheduler {
  private record Timer(long dueNanos, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
  private long nowNanos;

  Environment createEnvironment() {
    Network network =
        nodeId -> {
          throw new AssertionError("unexpected peer with nodeId=" + nodeId);
        };
    return new Environment("node", this, network, new SplittableRandom(1));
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
    timers.add(new Timer(nowNanos + delayNanos, task));
  }
}

package io.sealstore.client.internal.connection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Counts the runs of the request timer, so it stops while this process is paused. */
public final class TickClock {
  public static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private long tick;

  public long getTick() {
    return tick;
  }

  public void advanceTick() {
    tick++;
  }
}

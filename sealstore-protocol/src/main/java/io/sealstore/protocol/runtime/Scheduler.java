package io.sealstore.protocol.runtime;

import java.util.ArrayDeque;
import java.util.Queue;

/** A monotonic clock with timers. Time affects only timeouts, never an answer. */
public interface Scheduler {
  /** Returns nanoseconds since a point at or before the start of this incarnation. */
  long getNanoTime();

  /** Returns this host's time since 1970, which may be wrong by any amount and may go back. */
  long getWallClockMillis();

  /**
   * Returns a {@link #getNanoTime} that was read after the current message or timer arrived.
   * Messages that arrive together share one reading.
   */
  default long getEventNanoTime() {
    return getNanoTime();
  }

  /** As {@link #getEventNanoTime}, for {@link #getWallClockMillis}. */
  default long getEventWallClockMillis() {
    return getWallClockMillis();
  }

  /** Runs {@code task} as an event of this state machine after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** A host without threads, such as the simulator, runs a worker's tasks between its events. */
  default Worker createWorker(String name) {
    return new Worker() {
      // Timers may run in any order.
      private final Queue<Runnable> tasks = new ArrayDeque<>();
      private final Queue<Runnable> events = new ArrayDeque<>();

      @Override
      public void submitTask(Runnable task) {
        tasks.add(task);
        schedule(0, () -> tasks.remove().run());
      }

      @Override
      public void postEvent(Runnable event) {
        events.add(event);
        schedule(0, () -> events.remove().run());
      }
    };
  }
}

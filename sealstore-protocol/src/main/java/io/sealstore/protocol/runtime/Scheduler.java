package io.sealstore.protocol.runtime;

/** A monotonic clock with timers. Time affects only timeouts, never an answer. */
public interface Scheduler {
  /** Returns nanoseconds since a point at or before the start of this incarnation. */
  long getNanoTime();

  /** Runs {@code task} as an event of this state machine after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);
}

package io.sealstore.transaction.gateway.admission;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures for how long a request has waited while none completed. A slow queue that moves is
 * therefore no stall, and neither are requests that are refused at once.
 */
public final class CompletionTracker {
  /** The requests that started between two ticks. */
  public final class Cohort {
    private final long startNanos = tickNanos;
    private int pendingCount;

    /** {@code isCompleted} is false for an answer that proves no progress, such as a refusal. */
    public void finishRequest(boolean isCompleted) {
      pendingCount--;
      completionNanos = isCompleted ? tickNanos : completionNanos;
    }
  }

  private final Deque<Cohort> cohorts = new ArrayDeque<>();
  private long tickNanos;
  private long previousTickNanos;
  private long completionNanos;
  private Cohort newestCohort = new Cohort();

  public Cohort startRequest() {
    newestCohort.pendingCount++;
    return newestCohort;
  }

  public void advanceTime(long newTickNanos) {
    cohorts.addLast(newestCohort);
    cohorts.removeIf(cohort -> cohort.pendingCount == 0);
    previousTickNanos = tickNanos;
    tickNanos = newTickNanos;
    newestCohort = new Cohort();
  }

  /** Returns how long the oldest request had waited at the last tick, in whole ticks. */
  public long getWaitNanos() {
    return cohorts.isEmpty() ? 0 : previousTickNanos - cohorts.getFirst().startNanos;
  }

  public long getStallNanos() {
    return Math.clamp(previousTickNanos - completionNanos, 0, getWaitNanos());
  }
}

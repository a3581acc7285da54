package io.sealstore.transaction.gateway;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures for how many ticks a request has waited while none completed. A slow queue that moves is
 * therefore no stall, and neither are requests that are refused at once.
 */
final class CompletionTracker {
  /** The requests that started between two ticks. */
  final class Cohort {
    private final long startTick = tick;
    private int pendingCount;

    /** {@code isCompleted} is false for an answer that proves no progress, such as a refusal. */
    void finishRequest(boolean isCompleted) {
      pendingCount--;
      completionTick = isCompleted ? tick : completionTick;
    }
  }

  private final Deque<Cohort> cohorts = new ArrayDeque<>();
  private long tick;
  private long completionTick;
  private Cohort newestCohort = new Cohort();

  Cohort startRequest() {
    newestCohort.pendingCount++;
    return newestCohort;
  }

  void advanceTick() {
    cohorts.addLast(newestCohort);
    cohorts.removeIf(cohort -> cohort.pendingCount == 0);
    tick++;
    newestCohort = new Cohort();
  }

  /** Returns the whole ticks for which the oldest request has waited, as of the last tick. */
  long getWaitTicks() {
    return cohorts.isEmpty() ? 0 : tick - 1 - cohorts.getFirst().startTick;
  }

  long getStallTicks() {
    return Math.clamp(tick - 1 - completionTick, 0, getWaitTicks());
  }
}

package io.sealstore.transaction.gateway.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.protocol.runtime.Timing;

/**
 * Counts the completions that are missing against the usual rate. So many queued requests are the
 * backlog of a slowdown, as when a machine loses a core or a client pauses, and no excess of load.
 * See journal/decisions/refusals-below-capacity.md.
 */
final class CompletionDeficit {
  private static final long USUAL_RATE_PERIOD_NANOS = SECONDS.toNanos(5);
  private static final long RECENT_RATE_PERIOD_NANOS = Timing.MAX_LAG_NANOS / 2;

  /** With the detector's target, requests wait for less than a client's window permits. */
  private static final long MAX_BACKLOG_NANOS = Timing.MAX_LAG_NANOS;

  private double usualCompletionsPerNano;
  private double recentCompletionsPerNano;
  private double deficitCount;
  private long backlogAgeNanos;

  void addSample(long elapsedNanos, int completionCount, long queueCount, boolean hasQueue) {
    deficitCount =
        Math.max(0, deficitCount + usualCompletionsPerNano * elapsedNanos - completionCount);
    double sampleRate = (double) completionCount / elapsedNanos;
    double recentWeight = Math.min(1, (double) elapsedNanos / RECENT_RATE_PERIOD_NANOS);
    recentCompletionsPerNano += (sampleRate - recentCompletionsPerNano) * recentWeight;
    backlogAgeNanos = hasQueue ? backlogAgeNanos + elapsedNanos : 0;
    if (!hasQueue) {
      usualCompletionsPerNano +=
          (sampleRate - usualCompletionsPerNano)
              * Math.min(1, (double) elapsedNanos / USUAL_RATE_PERIOD_NANOS);
      usualCompletionsPerNano = Math.max(usualCompletionsPerNano, recentCompletionsPerNano);
      // Without a queue the load has fallen, unless a paused client is about to send the rest.
      deficitCount -=
          Math.max(0, deficitCount - queueCount)
              * Math.min(1, (double) elapsedNanos / MAX_BACKLOG_NANOS);
    }
  }

  /** The rate of an overload is the capacity, whatever was usual before. */
  void recordOverload() {
    usualCompletionsPerNano = recentCompletionsPerNano;
    deficitCount = 0;
  }

  /** Returns how many queued requests do not count toward an overload. */
  long getBacklogCount() {
    return backlogAgeNanos >= Timing.SETTLING_TIME_NANOS
        ? 0
        : (long) Math.min(deficitCount, recentCompletionsPerNano * MAX_BACKLOG_NANOS);
  }
}

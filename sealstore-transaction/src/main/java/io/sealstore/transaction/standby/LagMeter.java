package io.sealstore.transaction.standby;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Measures how far a standby is behind, on its own clock: the primary reports its watermark at
 * least every 50 ms, and the lag is the age of the newest report that the standby has reached.
 */
final class LagMeter {
  private static final int MAX_REPORT_COUNT = 4096;

  private record Report(long watermark, long receiveNanos) {}

  private final Environment environment;

  /** Those that the standby has not reached, oldest first. */
  private final Deque<Report> reports = new ArrayDeque<>();

  private Report lastReport;
  private long reachedNanos;
  private boolean hasReachedReport;
  private long watermark;
  private long progressNanos;

  LagMeter(Environment environment) {
    this.environment = environment;
    this.reachedNanos = environment.getNanoTime();
    this.progressNanos = reachedNanos;
    this.lastReport = new Report(0, reachedNanos);
  }

  void recordPrimaryWatermark(long primaryWatermark) {
    lastReport = new Report(primaryWatermark, environment.getNanoTime());
    if (reports.size() == MAX_REPORT_COUNT) {
      reports.removeLast();
    }
    reports.addLast(lastReport);
  }

  /** The caller must have verified that it copies the log of the reports. */
  void recordWatermark(long ownWatermark) {
    if (ownWatermark > watermark) {
      watermark = ownWatermark;
      recordProgress();
    }
    while (!reports.isEmpty() && reports.getFirst().watermark() <= watermark) {
      reachedNanos = reports.removeFirst().receiveNanos();
      hasReachedReport = true;
      recordProgress();
    }
  }

  void recordProgress() {
    progressNanos = environment.getNanoTime();
  }

  /** Returns for how long the standby has neither been current nor copied anything. */
  long getStallNanos() {
    return environment.getNanoTime() - progressNanos;
  }

  long getSilenceNanos() {
    return environment.getNanoTime() - lastReport.receiveNanos();
  }

  /** Returns whether the lag is unknown, or too long to be transient. */
  boolean isBehind() {
    return !hasReachedReport || getLagNanos() >= Timing.SETTLING_TIME_NANOS;
  }

  MirrorHealth createHealth(List<ClusterStatus.Problem> problems) {
    return new MirrorHealth(
        NANOSECONDS.toMillis(getLagNanos()),
        NANOSECONDS.toMillis(getSilenceNanos()),
        lastReport.watermark(),
        problems);
  }

  private long getLagNanos() {
    return environment.getNanoTime() - reachedNanos;
  }
}

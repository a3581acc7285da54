package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXPIRY;

import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the times in the log with the true time. They get no margin while at most f clocks of a
 * round are wrong within any window of rule 13. Otherwise they may be as wrong as the (f+1)th.
 */
public final class ClockOracle {
  /** A gateway extends a commit time with its own clock for at most this long. */
  private static final long MAX_COMMIT_TIME_EXTENSION_MILLIS = 1000;

  /** A gateway extends the upper bound of a round for at most this long. */
  private static final long MAX_UPPER_EXTENSION_MILLIS = 10_000;

  /** The window that the manual states, and 1 ms of rounding. */
  private static final long WINDOW_MILLIS = 251;

  private record Round(String requesterId, long requestId) {}

  private record WrongReading(String replicaId, long errorMillis, long trueMillis) {}

  private final Simulation simulation;
  private final int tolerance;
  private final Map<Round, List<WrongReading>> readingsByRound = new HashMap<>();
  private long maxLeadMillis;
  private long maxLeadSinceResetMillis;
  private long maxErrorSinceResetMillis;
  private long maxLagMillis;
  private long lastWrongReadingMillis;

  ClockOracle(Simulation simulation, int tolerance) {
    this.simulation = simulation;
    this.tolerance = tolerance;
  }

  /**
   * {@code replicaId} answers a round with a clock that is {@code errorMillis} ahead.
   *
   * @param canMeasureWindow whether the requester's monotonic clock has been correct
   */
  public void observeReading(
      String requesterId,
      long requestId,
      String replicaId,
      long errorMillis,
      boolean canMeasureWindow) {
    if (errorMillis == 0) {
      return;
    }
    maxErrorSinceResetMillis = Math.max(maxErrorSinceResetMillis, errorMillis);
    lastWrongReadingMillis = simulation.getWallClockMillis();
    simulation.countPath("oracle_wrong_clock_readings", 1);
    List<WrongReading> readings =
        readingsByRound.computeIfAbsent(new Round(requesterId, requestId), _ -> new ArrayList<>());
    if (canMeasureWindow) {
      readings.removeIf(reading -> lastWrongReadingMillis - reading.trueMillis() > WINDOW_MILLIS);
    }
    readings.add(new WrongReading(replicaId, errorMillis, lastWrongReadingMillis));
    Map<String, Long> errors = new HashMap<>();
    readings.forEach(reading -> errors.put(reading.replicaId(), reading.errorMillis()));
    if (errors.size() > tolerance) {
      List<Long> sortedErrors = errors.values().stream().sorted().toList();
      long leadMillis = sortedErrors.reversed().get(tolerance);
      maxLeadMillis = Math.max(maxLeadMillis, leadMillis);
      maxLeadSinceResetMillis = Math.max(maxLeadSinceResetMillis, leadMillis);
      maxLagMillis = Math.max(maxLagMillis, -sortedErrors.get(tolerance));
    }
  }

  /** Returns whether every clock reading from {@code startMillis} on has been right. */
  public boolean hasOnlyRightReadingsSince(long startMillis) {
    return lastWrongReadingMillis < startMillis;
  }

  /** Returns by how much more than f slow clocks may have shortened a time to live. */
  long getMaxLagMillis() {
    return maxLagMillis;
  }

  /** No reading from before a reset of log time may advance it again. */
  void observeReset() {
    maxLeadSinceResetMillis = 0;
    maxErrorSinceResetMillis = 0;
  }

  /** Returns the latest time from which a round since the last reset lets a time to live count. */
  long getMaxUpperMillis() {
    return simulation.getWallClockMillis() + maxErrorSinceResetMillis + MAX_UPPER_EXTENSION_MILLIS;
  }

  void checkLogTime(long timeMillis) {
    EXPIRY.check(
        timeMillis <= simulation.getWallClockMillis() + maxLeadSinceResetMillis,
        "log time advances to timeMillis=%s at trueMillis=%s",
        timeMillis,
        simulation.getWallClockMillis());
  }

  /** Checks the time of a round, also if no stamp has it. */
  void checkPassedTime(long timeMillis) {
    EXPIRY.check(
        timeMillis <= simulation.getWallClockMillis() + maxLeadMillis,
        "a round has passedMillis=%s at trueMillis=%s",
        timeMillis,
        simulation.getWallClockMillis());
  }

  void checkCommitTime(long timeMillis) {
    EXPIRY.check(
        timeMillis
            <= simulation.getWallClockMillis() + maxLeadMillis + MAX_COMMIT_TIME_EXTENSION_MILLIS,
        "a batch has the commit timeMillis=%s at trueMillis=%s",
        timeMillis,
        simulation.getWallClockMillis());
  }
}

package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXPIRY;

import io.sealstore.simulator.runtime.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares the times in the log with the true time. They get no margin while each round of the read
 * barrier has at most f wrong clocks. Otherwise they may be as wrong as the (f+1)th clock.
 */
public final class ClockOracle {
  /** A gateway extends a commit time with its own clock for at most this long. */
  private static final long MAX_COMMIT_TIME_EXTENSION_MILLIS = 1000;

  /** A gateway extends the upper bound of a round for at most this long. */
  private static final long MAX_UPPER_EXTENSION_MILLIS = 10_000;

  private record Round(String requesterId, long requestId) {}

  private final Simulation simulation;
  private final int tolerance;
  private final Map<Round, Map<String, Long>> errorsByRound = new HashMap<>();
  private long maxLeadMillis;
  private long maxLeadSinceResetMillis;
  private long maxErrorSinceResetMillis;
  private long maxLagMillis;
  private long lastWrongReadingMillis;

  ClockOracle(Simulation simulation, int tolerance) {
    this.simulation = simulation;
    this.tolerance = tolerance;
  }

  /** {@code replicaId} answers a round with a clock that is {@code errorMillis} ahead. */
  public void observeReading(
      String requesterId, long requestId, String replicaId, long errorMillis) {
    if (errorMillis == 0) {
      return;
    }
    maxErrorSinceResetMillis = Math.max(maxErrorSinceResetMillis, errorMillis);
    lastWrongReadingMillis = simulation.getWallClockMillis();
    simulation.countPath("oracle_wrong_clock_readings", 1);
    Map<String, Long> errors =
        errorsByRound.computeIfAbsent(new Round(requesterId, requestId), _ -> new HashMap<>());
    errors.put(replicaId, errorMillis);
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

  void checkCommitTime(long timeMillis) {
    EXPIRY.check(
        timeMillis
            <= simulation.getWallClockMillis() + maxLeadMillis + MAX_COMMIT_TIME_EXTENSION_MILLIS,
        "a batch has the commit timeMillis=%s at trueMillis=%s",
        timeMillis,
        simulation.getWallClockMillis());
  }
}

package io.sealstore.bench;

import java.time.Duration;

/**
 * The size and shape of a run.
 *
 * @param scale multiplies the size of the data; 1 is 40M records
 * @param visitsPerSecond the rate of Poisson arrivals, or 0 for a closed loop
 */
public record BenchOptions(
    double scale,
    int clientCount,
    int connectionCount,
    double visitsPerSecond,
    Duration warmUp,
    Duration duration,
    long seed) {

  private static final double MAX_SCALE = 50;

  public BenchOptions {
    if (!(scale > 0 && scale <= MAX_SCALE)) {
      throw new IllegalArgumentException("scale=" + scale + " is not in (0, " + MAX_SCALE + "]");
    }
    if (connectionCount < 1 || connectionCount > clientCount) {
      throw new IllegalArgumentException(
          "connections=" + connectionCount + " is not between 1 and clients=" + clientCount);
    }
    if (!(visitsPerSecond >= 0 && Double.isFinite(visitsPerSecond))) {
      throw new IllegalArgumentException("rate=" + visitsPerSecond + " is negative or not finite");
    }
    if (warmUp.isNegative() || duration.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "warmUp=" + warmUp + " is negative or duration=" + duration + " is below one second");
    }
  }

  public boolean isOpenLoop() {
    return visitsPerSecond > 0;
  }
}

package io.sealstore.bench;

import java.time.Duration;

/**
 * The size and shape of a run.
 *
 * @param scale multiplies the size of the data; 1 is 40M records
 * @param visitsPerSecond the rate of Poisson arrivals, or 0 for a closed loop
 * @param hotShare the share of transactions that are hot, not counting retries and read-only ones
 */
public record BenchOptions(
    double scale,
    int clientCount,
    int connectionCount,
    double visitsPerSecond,
    Burst burst,
    double hotShare,
    Duration warmUp,
    Duration duration,
    long seed) {

  private static final double MAX_SCALE = 50;

  /** Multiplies the arrival rate by {@code factor} for a part of the measured time. */
  public record Burst(double factor, int startSecond, int durationSeconds) {
    public static final Burst NONE = new Burst(1, 0, 0);

    public Burst {
      if (!(factor > 0 && Double.isFinite(factor)) || startSecond < 0 || durationSeconds < 0) {
        throw new IllegalArgumentException(
            "burst factor=%s is not positive, or start=%d or duration=%d is negative"
                .formatted(factor, startSecond, durationSeconds));
      }
    }

    /** Returns the factor for the measured {@code second}, which counts from 0. */
    double getFactor(long second) {
      return second >= startSecond && second - startSecond < durationSeconds ? factor : 1;
    }
  }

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
    if (burst.factor() != 1 && visitsPerSecond == 0) {
      throw new IllegalArgumentException("burst factor=" + burst.factor() + " needs a rate");
    }
    if (!(hotShare >= 0 && hotShare <= 1)) {
      throw new IllegalArgumentException("hotShare=" + hotShare + " is not between 0 and 1");
    }
    if (warmUp.isNegative() || duration.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "warmUp=" + warmUp + " is negative or duration=" + duration + " is below one second");
    }
  }

  /**
   * Returns the factor of the rate for {@code second}, which counts from the start of the warm-up.
   * The rate rises during its first half, while the JVMs compile their code.
   */
  double getRateFactor(long second) {
    return second < warmUp.toSeconds()
        ? Math.min(1, 2.0 * (second + 1) / warmUp.toSeconds())
        : burst.getFactor(second - warmUp.toSeconds());
  }
}

package io.sealstore.simulator.runtime;

import java.util.Locale;

/** A run has violated a {@link Property}. The cause says which. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  SimulationFailure(long seed, long timeNanos, Throwable cause) {
    super(
        String.format(
            Locale.ROOT,
            "seed=%d timeSeconds=%.6f: %s",
            seed,
            timeNanos / 1e9,
            cause instanceof AssertionError ? cause.getMessage() : cause),
        cause);
  }
}

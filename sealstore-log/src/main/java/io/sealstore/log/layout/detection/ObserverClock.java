package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.runtime.Environment;

/**
 * A clock that stops while its own process does not run. A layout server that resumes after a pause
 * has not read the queued heartbeats yet, and must not take its own pause for the silence of
 * others.
 */
public final class ObserverClock {
  private final Environment environment;
  private final long maxStepNanos;
  private long lastTickNanos;
  private long observedNanos;

  public ObserverClock(Environment environment, LayoutSettings settings) {
    this.environment = environment;
    maxStepNanos = 2 * settings.tickNanos();
    lastTickNanos = environment.getNanoTime();
  }

  /** Must be called on every tick. */
  public void advanceTime() {
    observedNanos = getNanoTime();
    lastTickNanos = environment.getNanoTime();
  }

  long getNanoTime() {
    return observedNanos + Math.min(environment.getNanoTime() - lastTickNanos, maxStepNanos);
  }
}

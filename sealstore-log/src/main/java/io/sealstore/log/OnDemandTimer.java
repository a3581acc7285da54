package io.sealstore.log;

import io.sealstore.protocol.runtime.Environment;

/** A timer with at most one pending expiry, so that an idle component causes no wake-ups. */
public final class OnDemandTimer {
  private final Environment environment;
  private final Runnable onExpiry;
  private boolean isArmed;

  public OnDemandTimer(Environment environment, Runnable task) {
    this.environment = environment;
    this.onExpiry =
        () -> {
          isArmed = false;
          task.run();
        };
  }

  /** Runs the task after {@code delayNanos}, unless an expiry is already pending. */
  public void arm(long delayNanos) {
    if (!isArmed) {
      isArmed = true;
      environment.schedule(delayNanos, onExpiry);
    }
  }
}

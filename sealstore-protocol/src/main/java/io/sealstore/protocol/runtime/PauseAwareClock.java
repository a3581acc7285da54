package io.sealstore.protocol.runtime;

/**
 * A clock that stops while its own process does not run. A process that resumes after a pause has
 * not read the queued messages yet, and must not take its own pause for the silence of others.
 *
 * <p>Its owner calls {@link #advanceTime} from a periodic timer. The clock then advances by at most
 * {@code maxStepNanos} per period, however late that timer is.
 */
public final class PauseAwareClock {
  private final Environment environment;
  private final long maxStepNanos;
  private long tickNanos;
  private long environmentNanosAtTick;

  /** {@code maxStepNanos} must be at least the period of the owner's timer. */
  public PauseAwareClock(Environment environment, long maxStepNanos) {
    this.environment = environment;
    this.maxStepNanos = maxStepNanos;
    this.environmentNanosAtTick = environment.getNanoTime();
  }

  public void advanceTime() {
    long environmentNanos = environment.getNanoTime();
    tickNanos = convertTime(environmentNanos);
    environmentNanosAtTick = environmentNanos;
  }

  /** Returns the current time, which starts at 0. */
  public long getNanoTime() {
    return convertTime(environment.getNanoTime());
  }

  /**
   * Returns the time of the last {@link #advanceTime}, which saves a read of the system's clock.
   */
  public long getTickNanos() {
    return tickNanos;
  }

  private long convertTime(long environmentNanos) {
    return tickNanos + Math.min(environmentNanos - environmentNanosAtTick, maxStepNanos);
  }
}

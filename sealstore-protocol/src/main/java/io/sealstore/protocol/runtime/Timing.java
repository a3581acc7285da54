package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The periods and bounds that the roles and the client share. A class uses one of these, or derives
 * its duration from one, unless a measurement has set a value for that class alone. See
 * journal/decisions/code-structure.md.
 */
public final class Timing {
  // Periods.

  /** Between two steps of background work, each of which takes about as long. */
  public static final long STEP_DELAY_NANOS = MILLISECONDS.toNanos(1);

  /** How often the timeouts are checked for which commits wait. */
  public static final long FAST_TICK_NANOS = MILLISECONDS.toNanos(5);

  /** How often other timeouts are checked, and so how long a message may be deferred. */
  public static final long TICK_NANOS = MILLISECONDS.toNanos(20);

  /** How often a role looks at progress of which no event tells it. */
  public static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * How often a node repeats an unanswered request, a failed operation or a search that found
   * nothing.
   */
  public static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** How often state that rarely changes is read, sent or compared again. */
  public static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(1);

  // Bounds.

  /** A reader or replica that is further behind the released log is not current. */
  public static final long MAX_LAG_NANOS = SECONDS.toNanos(1);

  /** A message that has not arrived or been answered after this time counts as lost. */
  public static final long LOSS_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** How long a node waits for records or entries from other nodes before it refuses a request. */
  public static final long READ_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** A condition that has lasted this long is not transient. */
  public static final long SETTLING_TIME_NANOS = SECONDS.toNanos(10);

  // Backoffs.

  /** How long a node or gateway that keeps failing is left out. */
  public static final Backoff FAULT_BACKOFF = new Backoff(POLL_INTERVAL_NANOS, SETTLING_TIME_NANOS);

  private Timing() {}
}

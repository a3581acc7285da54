package io.sealstore.simulator.runtime;

import java.util.Arrays;

/** What every run checks. */
public enum Property {
  DURABILITY("promise 1 (an acknowledged commit survives and is never reported aborted)"),
  SERIALIZABILITY("promise 2 (commits are serializable in log order)"),
  REAL_TIME_ORDER("promise 2 (log order agrees with real time)"),
  SAME_PREFIX("promise 3 (every reader sees the same committed prefix)"),
  READ_YOUR_WRITES("promise 3 (a client reads its own acknowledged commits)"),
  SINGLE_ENTRY("promise 4 (no position holds two different entries)"),
  NO_SILENT_LOSS("promise 5 (an append is never silently lost)"),
  LIVE_FILES("every live file stays readable"),
  SINGLE_LAYOUT("one layout per epoch"),
  EXACTLY_ONCE("exactly once"),
  JUSTIFIED_VERDICT("every abort has a cause"),
  CHANGE_FEED("the change feed delivers every commit once and in order"),
  EXPIRY("a record expires for good, never early, and nothing commits on it afterwards"),
  DELETION("a deletion removes what it selects and nothing else, and reports it"),
  FOREIGN_DISK_REFUSAL("a node refuses a foreign disk"),
  NO_EXCEPTION("no unexpected exception"),
  LIVENESS("liveness");

  private final String description;

  Property(String description) {
    this.description = description;
  }

  public AssertionError createViolation(String detail) {
    return new AssertionError("violation of " + description + ": " + detail);
  }

  public AssertionError createViolation(String detail, Throwable cause) {
    var violation = createViolation(detail + ": " + cause);
    violation.initCause(cause);
    return violation;
  }

  /** Throws unless {@code holds}. Each {@code %s} in {@code format} takes one of {@code values}. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  public void check(boolean holds, String format, Object... values) {
    if (!holds) {
      throw createViolation(
          format.formatted(Arrays.stream(values).map(ValueFormat::formatValue).toArray()));
    }
  }
}

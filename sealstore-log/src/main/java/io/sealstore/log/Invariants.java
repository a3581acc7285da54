package io.sealstore.log;

/** Assertions that stay enabled in production. A violation ends the incarnation. */
public final class Invariants {
  private Invariants() {}

  /** Each {@code %s} of {@code format} names one of {@code values}. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  public static void checkInvariant(boolean holds, String format, Object... values) {
    if (!holds) {
      throw new IllegalStateException("Violated invariant: " + format.formatted(values));
    }
  }
}

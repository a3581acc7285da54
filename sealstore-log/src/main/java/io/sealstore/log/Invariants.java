package io.sealstore.log;

/** Assertions that stay enabled in production. A violation ends the incarnation. */
public final class Invariants {
  private Invariants() {}

  /** Each {@code %s} of {@code format} names one of {@code values}. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a new dependency.
  public static void checkInvariant(boolean holds, String format, Object... values) {
    if (!holds) {
      throw createViolation(format, values);
    }
  }

  /** For a check on a hot path, which must not box {@code values} while it holds. */
  @SuppressWarnings("AnnotateFormatMethod")
  public static IllegalStateException createViolation(String format, Object... values) {
    return new IllegalStateException("Violated invariant: " + format.formatted(values));
  }
}

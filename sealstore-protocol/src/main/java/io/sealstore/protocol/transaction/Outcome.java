package io.sealstore.protocol.transaction;

/**
 * A verdict with its evidence.
 *
 * @param position the commit's position; for {@link Verdict#CONFLICT}, that of the conflicting
 *     write; otherwise the record's
 * @param causeHash the hash of the conflicting key, of the partition of the conflicting range or of
 *     the counter; for a commit of another request, see {@link #toOtherRequest}; otherwise 0
 */
public record Outcome(Verdict verdict, long position, long causeHash) {
  // All codes of a verdict are taken, so these causes are conflicts with a reserved hash.
  private static final long EXPIRY_CAUSE = 2;
  private static final long DEADLINE_CAUSE = 3;

  /** Returns the abort of the record at {@code position}, whose reads or pin have expired. */
  public static Outcome ofExpiry(long position) {
    return new Outcome(Verdict.CONFLICT, position, EXPIRY_CAUSE);
  }

  /** Returns the abort of the record at {@code position}, whose request has ended. */
  public static Outcome ofPastDeadline(long position) {
    return new Outcome(Verdict.CONFLICT, position, DEADLINE_CAUSE);
  }

  /** Returns the filter's refusal of a write to what another transaction has reserved. */
  public static Outcome ofReservedKey(long causeHash) {
    return new Outcome(Verdict.CONFLICT, 0, causeHash);
  }

  /** Returns this outcome of a single-use id as a record with another fingerprint gets it. */
  public Outcome toOtherRequest() {
    return verdict == Verdict.COMMITTED
        ? new Outcome(verdict, position, /* causeHash= */ 1)
        : new Outcome(Verdict.CANCELLED, position, 0);
  }

  public boolean isCommitOfOtherRequest() {
    return verdict == Verdict.COMMITTED && causeHash != 0;
  }

  /** Returns whether log time had reached the record's {@code validUntil}, or its pin had ended. */
  public boolean isExpired() {
    return verdict == Verdict.CONFLICT && causeHash == EXPIRY_CAUSE;
  }

  /** Returns whether the record's deadline had passed, so that its request can never commit. */
  public boolean isPastDeadline() {
    return verdict == Verdict.CONFLICT && causeHash == DEADLINE_CAUSE;
  }

  /** Returns whether this is a conflict with a reservation instead of a write. */
  public boolean isReserved() {
    return verdict == Verdict.CONFLICT && position == 0;
  }
}

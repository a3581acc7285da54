package io.sealstore.protocol.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.runtime.Timing;

/**
 * How the result of a read depends on time (rule 13).
 *
 * @param passedMillis the time as of which the gateway has looked for overdue records. A reader
 *     sends 0.
 * @param logTimeMillis the log time of the snapshot
 * @param validUntilMillis the earliest expiry time of a record that was returned or compared,
 *     unless the selector's reservation has pinned it, or {@link Long#MAX_VALUE}
 * @param hasUnpurgedRecord whether a record is absent because it has expired, but is still stored
 */
public record ReadTime(
    long passedMillis, long logTimeMillis, long validUntilMillis, boolean hasUnpurgedRecord) {
  public static final ReadTime NONE = new ReadTime(0, 0, Long.MAX_VALUE, false);

  /** Returns the latest expiry time that is overdue once {@code passedMillis} has passed. */
  public static long computeOverdueMillis(long passedMillis) {
    return passedMillis - NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);
  }

  /** Returns whether {@code expiryMillis} has long passed, and log time has not followed. */
  public boolean isOverdue(long expiryMillis) {
    long overdueMillis = computeOverdueMillis(passedMillis);
    return expiryMillis <= overdueMillis && logTimeMillis < overdueMillis;
  }

  public ReadTime withPassedMillis(long newPassedMillis) {
    return new ReadTime(newPassedMillis, logTimeMillis, validUntilMillis, hasUnpurgedRecord);
  }

  /** Combines the parts of a read that two shards have served at one snapshot. */
  public ReadTime mergeTime(ReadTime other) {
    return new ReadTime(
        passedMillis,
        Math.max(logTimeMillis, other.logTimeMillis),
        Math.min(validUntilMillis, other.validUntilMillis),
        hasUnpurgedRecord || other.hasUnpurgedRecord);
  }
}

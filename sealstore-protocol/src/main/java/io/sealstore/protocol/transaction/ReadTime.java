package io.sealstore.protocol.transaction;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.Varint;
import io.sealstore.protocol.runtime.Timing;

/**
 * How the result of a read depends on time (rule 13).
 *
 * @param passedMillis the time as of which the gateway has looked for overdue records. A reader
 *     sends 0.
 * @param logTimeMillis the log time of the snapshot
 * @param earliestExpiryMillis of the records that were returned or compared, or {@link
 *     Validity#NEVER}
 * @param validUntilMillis the same, without the records that the selector's reservation has pinned
 * @param hasUnpurgedRecord whether a record is absent because it has expired, but is still stored
 * @param firstExpiringHash the {@link Condition#getCauseHash} of the condition whose record has
 *     {@code earliestExpiryMillis}, or 0
 */
public record ReadTime(
    long passedMillis,
    long logTimeMillis,
    long earliestExpiryMillis,
    long validUntilMillis,
    boolean hasUnpurgedRecord,
    @Since(value = 6, isIgnorable = true) @Varint long firstExpiringHash) {
  public static final ReadTime NONE = new ReadTime(0, 0, Validity.NEVER, Validity.NEVER, false);

  public ReadTime(
      long passedMillis,
      long logTimeMillis,
      long earliestExpiryMillis,
      long validUntilMillis,
      boolean hasUnpurgedRecord) {
    this(passedMillis, logTimeMillis, earliestExpiryMillis, validUntilMillis, hasUnpurgedRecord, 0);
  }

  /** Returns the latest expiry time that is overdue once {@code passedMillis} has passed. */
  public static long computeOverdueMillis(long passedMillis) {
    return passedMillis - NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);
  }

  /** Returns the first passed time at which {@code expiryMillis} is overdue. */
  public static long computeFirstOverdueTime(long expiryMillis) {
    return expiryMillis + NANOSECONDS.toMillis(Timing.MAX_LAG_NANOS);
  }

  /** Returns whether {@code expiryMillis} has long passed, and log time has not followed. */
  public boolean isOverdue(long expiryMillis) {
    long overdueMillis = computeOverdueMillis(passedMillis);
    return expiryMillis <= overdueMillis && logTimeMillis < overdueMillis;
  }

  public ReadTime withPassedMillis(long newPassedMillis) {
    return new ReadTime(
        newPassedMillis,
        logTimeMillis,
        earliestExpiryMillis,
        validUntilMillis,
        hasUnpurgedRecord,
        firstExpiringHash);
  }

  public ReadTime withFirstExpiringHash(long causeHash) {
    return new ReadTime(
        passedMillis,
        logTimeMillis,
        earliestExpiryMillis,
        validUntilMillis,
        hasUnpurgedRecord,
        causeHash);
  }

  /** Combines the parts of a read that two shards have served at one snapshot. */
  public ReadTime mergeTime(ReadTime other) {
    return new ReadTime(
        passedMillis,
        Math.max(logTimeMillis, other.logTimeMillis),
        Math.min(earliestExpiryMillis, other.earliestExpiryMillis),
        Math.min(validUntilMillis, other.validUntilMillis),
        hasUnpurgedRecord || other.hasUnpurgedRecord,
        (earliestExpiryMillis <= other.earliestExpiryMillis ? this : other).firstExpiringHash);
  }

  /**
   * Returns {@code reads} as valid only while these records are present. They depend on the pin of
   * {@code reservationId} only if that can outlast one of the records.
   */
  public ReadSet bindReads(ReadSet reads, long reservationId) {
    return earliestExpiryMillis < Math.min(validUntilMillis, logTimeMillis + Pin.DURATION_MILLIS)
        ? reads.limitValidUntil(validUntilMillis).withPinId(reservationId)
        : reads.limitValidUntil(earliestExpiryMillis);
  }
}

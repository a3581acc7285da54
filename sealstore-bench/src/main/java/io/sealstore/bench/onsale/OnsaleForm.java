package io.sealstore.bench.onsale;

import java.time.Duration;

/**
 * Which features of a real booking service an on-sale uses.
 *
 * @param holdLifetime the time to live of a hold and its seats, or zero if they do not expire
 */
public record OnsaleForm(Duration holdLifetime, boolean hasIdempotentPayments) {
  public static final OnsaleForm PLAIN = new OnsaleForm(Duration.ZERO, false);

  private static final Duration HOLD_LIFETIME = Duration.ofSeconds(10);

  public static OnsaleForm of(boolean hasExpiringHolds, boolean hasIdempotentPayments) {
    return new OnsaleForm(hasExpiringHolds ? HOLD_LIFETIME : Duration.ZERO, hasIdempotentPayments);
  }

  /** Then a seat without a record is free. */
  boolean hasExpiringHolds() {
    return !holdLifetime.isZero();
  }

  /** Returns the time after its acknowledgement from which no read may return a hold. */
  Duration getMaxHoldAge() {
    return holdLifetime.plus(holdLifetime.dividedBy(5));
  }

  String getLabelSuffix() {
    return (hasExpiringHolds() ? "+expiring-holds" : "")
        + (hasIdempotentPayments ? "+idempotent-payments" : "");
  }
}

package io.sealstore.protocol.transaction;

import io.sealstore.protocol.codec.Varint;

/**
 * The limits of log time within which a record can commit (rule 13).
 *
 * @param validUntilMillis the earliest expiry time that the transaction has read, or {@link #NEVER}
 * @param deadlineMillis the time at which its request ends, or {@link #NEVER}
 * @param firstCallPosition a position below every record of that request, or 0 if none is known
 * @param pinId the pin that keeps its reads from expiring, or {@link #NO_PIN}
 */
public record Validity(
    @Varint long validUntilMillis,
    @Varint long deadlineMillis,
    @Varint long firstCallPosition,
    @Varint long pinId) {
  /** A time that log time never reaches. */
  public static final long NEVER = Long.MAX_VALUE;

  public static final long NO_PIN = 0;

  /** The validity of a record that does not depend on time. */
  public static final Validity UNLIMITED = new Validity(NEVER, NEVER, 0, NO_PIN);

  public Validity {
    if (validUntilMillis <= 0 || deadlineMillis <= 0 || firstCallPosition < 0) {
      throw new IllegalArgumentException(
          "validUntilMillis=%s, deadlineMillis=%s or firstCallPosition=%s is too low"
              .formatted(validUntilMillis, deadlineMillis, firstCallPosition));
    }
  }

  public boolean isLimited() {
    return validUntilMillis != NEVER || deadlineMillis != NEVER || pinId != NO_PIN;
  }
}

package io.sealstore.protocol.transaction;

/**
 * What the sequencer's filter needs to know about an attempt. It never affects a verdict.
 *
 * @param reservationId the reservation that the attempt holds, or {@link #NO_RESERVATION}
 * @param isLastAttempt whether the function cannot run again, so the client has no use for a
 *     reservation once the record has a conflict
 */
public record Contention(long reservationId, boolean isLastAttempt) {
  public static final long NO_RESERVATION = 0;
  public static final Contention NONE = new Contention(NO_RESERVATION, false);
}

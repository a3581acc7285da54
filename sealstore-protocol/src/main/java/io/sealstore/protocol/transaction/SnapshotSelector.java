package io.sealstore.protocol.transaction;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.codec.Varint;

/**
 * Says at which snapshot a read runs.
 *
 * @param position a released position
 * @param preferredPosition a position worth a short wait, or 0. It comes from the sequencer's
 *     filter, so it may never be released.
 * @param callerPosition the application's own minimum position, or 0. A reader refuses it if a
 *     restore has omitted its commit.
 * @param passedMillis the {@link ReadTime#passedMillis} of an earlier read of the call, or 0 for
 *     the gateway's own. With a later time for each read, a call could meet new overdue records
 *     forever.
 * @param reservationId the reservation that the attempt holds, whose pin may cover records
 * @param changedSince 0, or an earlier snapshot. A read of keys then prefers the lowest snapshot at
 *     which one of them has been written since: from {@code position} on with {@link
 *     Mode#AT_LEAST}, and up to it with {@link Mode#EXACT}.
 * @param coversAllRecords whether no record of the snapshot may be overdue, also none that this
 *     read omits. A later call that knows only the snapshot cannot check that.
 */
public record SnapshotSelector(
    Mode mode,
    long position,
    long preferredPosition,
    long callerPosition,
    @Varint long passedMillis,
    @Varint long reservationId,
    @Since(value = 5, isIgnorable = true) @Varint long changedSince,
    @Since(value = 6, isIgnorable = true) boolean coversAllRecords) {
  public SnapshotSelector(
      Mode mode,
      long position,
      long preferredPosition,
      long callerPosition,
      long passedMillis,
      long reservationId) {
    this(mode, position, preferredPosition, callerPosition, passedMillis, reservationId, 0, false);
  }

  public SnapshotSelector(Mode mode, long position, long preferredPosition, long callerPosition) {
    this(mode, position, preferredPosition, callerPosition, 0, Contention.NO_RESERVATION);
  }

  public SnapshotSelector(Mode mode, long position, long preferredPosition) {
    this(mode, position, preferredPosition, 0);
  }

  /** How {@link #position} constrains the snapshot. */
  public enum Mode {
    /** The snapshot is {@code position}, which an earlier read returned. */
    EXACT,
    /** Any snapshot that includes {@code position}. */
    AT_LEAST,
    /** As {@link #AT_LEAST}, and it includes the watermark of a read barrier (rule 7). */
    FRESH
  }

  public static SnapshotSelector ofExact(long snapshot) {
    return new SnapshotSelector(Mode.EXACT, snapshot, 0);
  }

  /** Selects the first write after {@code snapshot}, but no snapshot below {@code position}. */
  public static SnapshotSelector ofFirstChange(
      long snapshot, long position, long preferredPosition) {
    return new SnapshotSelector(
        Mode.AT_LEAST,
        position,
        preferredPosition,
        0,
        0,
        Contention.NO_RESERVATION,
        snapshot,
        false);
  }

  public SnapshotSelector toExact(long snapshot) {
    return new SnapshotSelector(
        Mode.EXACT, snapshot, 0, callerPosition, passedMillis, reservationId);
  }

  public SnapshotSelector withAttempt(long newPassedMillis, long newReservationId) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        callerPosition,
        newPassedMillis,
        newReservationId,
        0,
        coversAllRecords);
  }

  public SnapshotSelector withCallerPosition(long newCallerPosition) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        newCallerPosition,
        passedMillis,
        reservationId,
        changedSince,
        coversAllRecords);
  }

  public SnapshotSelector withCoverage(boolean newCoversAllRecords) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        callerPosition,
        passedMillis,
        reservationId,
        changedSince,
        newCoversAllRecords);
  }

  /** Returns a selector that needs no barrier, and also includes {@code barrierSnapshot}. */
  public SnapshotSelector toAtLeast(long barrierSnapshot) {
    return new SnapshotSelector(
        Mode.AT_LEAST,
        Math.max(position, barrierSnapshot),
        preferredPosition,
        callerPosition,
        passedMillis,
        reservationId);
  }
}

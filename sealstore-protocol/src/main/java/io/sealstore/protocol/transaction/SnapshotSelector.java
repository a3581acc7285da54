package io.sealstore.protocol.transaction;

import io.sealstore.protocol.codec.Varint;

/**
 * Says at which snapshot a read runs.
 *
 * @param position a released position
 * @param preferredPosition a position worth a short wait, or 0. It comes from the sequencer's
 *     filter, so it may never be released.
 * @param callerPosition the application's own minimum position, or 0. A reader refuses it if a
 *     restore has omitted its commit.
 * @param callAgeMillis the age of a call that cannot commit, or 0. If deletes lag, its read may
 *     return the records that have become overdue since its start.
 * @param referenceAgeMillis how long before the sending of this request a record must have been
 *     overdue for the gateway to mark the reply
 * @param reservedSnapshotAgeMillis the age of the snapshot of an attempt with a reservation, or 0.
 *     Its read waits only for the records that were overdue then, because the deletes of the others
 *     can wait for that attempt.
 */
public record SnapshotSelector(
    Mode mode,
    long position,
    long preferredPosition,
    long callerPosition,
    @Varint long callAgeMillis,
    @Varint long referenceAgeMillis,
    @Varint long reservedSnapshotAgeMillis) {
  public SnapshotSelector(Mode mode, long position, long preferredPosition, long callerPosition) {
    this(mode, position, preferredPosition, callerPosition, 0, 0, 0);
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

  public SnapshotSelector toExact(long snapshot) {
    return new SnapshotSelector(
        Mode.EXACT,
        snapshot,
        0,
        callerPosition,
        callAgeMillis,
        referenceAgeMillis,
        reservedSnapshotAgeMillis);
  }

  public SnapshotSelector withCallAgeMillis(long ageMillis) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        callerPosition,
        ageMillis,
        referenceAgeMillis,
        reservedSnapshotAgeMillis);
  }

  public SnapshotSelector withReferenceAgeMillis(long ageMillis) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        callerPosition,
        callAgeMillis,
        ageMillis,
        reservedSnapshotAgeMillis);
  }

  public SnapshotSelector withReservedSnapshotAgeMillis(long ageMillis) {
    return new SnapshotSelector(
        mode,
        position,
        preferredPosition,
        callerPosition,
        callAgeMillis,
        referenceAgeMillis,
        ageMillis);
  }

  /** Returns a selector that needs no barrier, and also includes {@code barrierSnapshot}. */
  public SnapshotSelector toAtLeast(long barrierSnapshot) {
    return new SnapshotSelector(
        Mode.AT_LEAST,
        Math.max(position, barrierSnapshot),
        preferredPosition,
        callerPosition,
        callAgeMillis,
        referenceAgeMillis,
        reservedSnapshotAgeMillis);
  }
}

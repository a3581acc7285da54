package io.sealstore.protocol.transaction;

/**
 * Says at which snapshot a read runs.
 *
 * @param position a released position
 * @param preferredPosition a position worth a short wait, or 0. It comes from the sequencer's
 *     filter, so it may never be released.
 */
public record SnapshotSelector(Mode mode, long position, long preferredPosition) {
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
}

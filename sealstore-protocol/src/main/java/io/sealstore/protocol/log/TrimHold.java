package io.sealstore.protocol.log;

/**
 * What readers need to finish a restore, or to catch up.
 *
 * @param logOffset the first offset that has yet to be replayed, or 0 if the log is not needed
 * @param anchorOffset the anchor whose files are being loaded, or 0 if no file is needed
 */
public record TrimHold(long logOffset, long anchorOffset) {
  public static final TrimHold NONE = new TrimHold(0, 0);

  /** Returns the hold that keeps what this one and {@code other} keep. */
  public TrimHold mergeHold(TrimHold other) {
    return new TrimHold(
        other.logOffset == 0 ? logOffset : limitTrimOffset(other.logOffset),
        other.anchorOffset == 0 ? anchorOffset : limitDeletionOffset(other.anchorOffset));
  }

  public long limitTrimOffset(long trimOffset) {
    return logOffset == 0 ? trimOffset : Math.min(logOffset, trimOffset);
  }

  public long limitDeletionOffset(long deletionOffset) {
    return anchorOffset == 0 ? deletionOffset : Math.min(anchorOffset, deletionOffset);
  }
}

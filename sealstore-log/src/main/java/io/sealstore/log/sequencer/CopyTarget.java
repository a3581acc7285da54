package io.sealstore.log.sequencer;

/** The offsets of one epoch of a standby, which a copy of the primary's log fills in order. */
public interface CopyTarget {
  /** Returns the lowest offset that is not released. */
  long getWatermark();

  /** Returns the offset that {@link #tryAddOffset} adds next. */
  long getNextOffset();

  /**
   * Returns false if too many offsets are unreleased. Otherwise the caller sends the entry or the
   * marker to the offset's stripe until its release, because no hole is filled (rule 19).
   */
  boolean tryAddOffset(boolean isNoOp);
}

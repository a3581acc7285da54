package io.sealstore.protocol.transaction;

/** What replay decides about a transaction record (rules 8 and 9). */
public enum Verdict {
  /** The writes took effect. */
  COMMITTED,
  /** Something that the transaction read was written after its snapshot. */
  CONFLICT,
  /** The writes since the snapshot have been evicted, so a conflict cannot be excluded. */
  SNAPSHOT_TOO_OLD,
  /** A counter would have passed its bound. */
  OUT_OF_BOUNDS,
  /** The first copy of the record was a cancellation, or a condition did not hold. */
  CANCELLED,
  /** This copy had no effect, and replay no longer knows whether an earlier copy had. */
  UNKNOWN,
  /** The restore of a backup had begun and not finished (rule 12). */
  RESTORING,
  /** The record would have created a counter while a reader had no memory for one. */
  MEMORY_FULL
}

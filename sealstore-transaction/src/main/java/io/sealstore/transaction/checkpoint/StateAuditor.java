package io.sealstore.transaction.checkpoint;

/**
 * Keeps a damaged state out of a complete checkpoint, after which the trim would discard the log
 * that can repair it. Both methods may reload the reader before they return.
 */
public interface StateAuditor {
  /**
   * Compares the current state with other readers', and reloads it or calls {@code onConfirmed}.
   */
  void requestAudit(Runnable onConfirmed);

  /** Reloads the state, because its records do not have the digest of the writes. */
  void reportCorruptRecords();

  /** Returns whether a reader is known to be down, loading or far behind. Most are never asked. */
  boolean isSilent(String nodeId);
}

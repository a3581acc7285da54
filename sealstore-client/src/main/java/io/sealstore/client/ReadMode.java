package io.sealstore.client;

/**
 * How a transaction makes sure that its reads are current. In every mode, its reads use one
 * snapshot and return the client's own writes or newer values, and a commit is strictly
 * serializable.
 */
public enum ReadMode {
  /**
   * Strictly serializable, and the fastest mode for transactions that usually write. The first
   * attempt can run on a snapshot that lacks the latest commits. Its result or exception reaches
   * the caller only after its reads have been validated; otherwise the function runs again.
   */
  OPTIMISTIC,
  /**
   * Strictly serializable. The first read waits for a read barrier, so even the function never sees
   * a snapshot that lacks a commit acknowledged before the transaction began.
   */
  BARRIER,
  /**
   * A transaction that writes nothing can miss other clients' recent commits, except those up to
   * its {@linkplain TransactionOptions#withMinimumPosition minimum position}.
   */
  STALE
}

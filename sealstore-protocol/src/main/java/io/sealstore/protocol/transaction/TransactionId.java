package io.sealstore.protocol.transaction;

/**
 * Identifies one commit attempt. A client has at most one attempt in flight per {@code slot}, and
 * the sequences of a slot increase (rule 9).
 */
public record TransactionId(long clientId, int slot, long sequence) {
  /**
   * The slot of an id that a caller has fixed. Its first record decides it whatever the sequence,
   * which is the fingerprint of the request, or 0 in a lookup.
   */
  public static final int SINGLE_USE_SLOT = Integer.MAX_VALUE;

  public boolean isSingleUse() {
    return slot == SINGLE_USE_SLOT;
  }

  /** Returns the id that the caller knows. */
  public TransactionId withoutFingerprint() {
    return isSingleUse() ? new TransactionId(clientId, slot, 0) : this;
  }
}

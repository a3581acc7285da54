package io.sealstore.protocol.transaction;

/**
 * Identifies one commit attempt. A client has at most one attempt in flight per {@code slot}, and
 * the sequences of a slot increase (rule 9).
 */
public record TransactionId(long clientId, int slot, long sequence) {}

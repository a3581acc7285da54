package io.sealstore.transaction.store;

/** Receives the records of a {@link RecordCursor}. It must not write to the store. */
@FunctionalInterface
public interface RecordVisitor {
  /**
   * Consumes one record and returns whether to continue with the next.
   *
   * @param keyAndValue the encoded key followed by the value, valid during this call only
   * @param expiryMillis the expiry time, or 0
   */
  boolean visitRecord(
      int bucket, byte[] keyAndValue, int keySize, int valueSize, long version, long expiryMillis);
}

package io.sealstore.transaction.store;

/** A record in memory differs from what was written. Its store must be discarded. */
public final class CorruptRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptRecordException(String part, long version) {
    super("the " + part + " of a record with version=" + version + " fails its checksum");
  }
}

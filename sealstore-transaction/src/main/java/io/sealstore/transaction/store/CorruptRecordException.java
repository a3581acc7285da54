package io.sealstore.transaction.store;

/**
 * A record, or a part of an index or a replay table, has changed in memory. The state must be
 * discarded.
 */
public final class CorruptRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  CorruptRecordException(String part, long version) {
    this("the " + part + " of a record with version=" + version);
  }

  public CorruptRecordException(String subject) {
    super(subject + " fails its checksum");
  }
}

package io.sealstore.client;

import io.sealstore.Key;

/**
 * One write of a committed transaction.
 *
 * @param key the key of the record, or the name of the counter
 * @param value the new value for {@link Kind#PUT}, otherwise empty
 * @param counterValue the value after the transaction for {@link Kind#COUNTER}, otherwise 0
 */
@SuppressWarnings("ArrayRecordComponent")
public record Change(Kind kind, Key key, byte[] value, long counterValue) {
  /** What a change did. */
  public enum Kind {
    /** Wrote a record, whose version is the position of the transaction. */
    PUT,
    /** Deleted a record, which need not have existed. */
    DELETE,
    /** Added to a counter. */
    COUNTER
  }
}

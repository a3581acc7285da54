package io.sealstore.client;

import io.sealstore.Key;
import java.time.Instant;
import java.util.Optional;

/**
 * One write of a committed transaction.
 *
 * @param key the key of the record, or the name of the counter
 * @param value the new value for {@link Kind#PUT}, otherwise empty
 * @param counterValue the value after the transaction for {@link Kind#COUNTER}, otherwise 0
 * @param expiryTime present for a {@link Kind#PUT} of a record that expires
 * @param isExpired whether this is the {@link Kind#DELETE} of a record whose expiry time has passed
 */
@SuppressWarnings("ArrayRecordComponent")
public record Change(
    Kind kind,
    Key key,
    byte[] value,
    long counterValue,
    Optional<Instant> expiryTime,
    boolean isExpired) {
  /** Creates a change that has nothing to do with expiry. */
  public Change(Kind kind, Key key, byte[] value, long counterValue) {
    this(kind, key, value, counterValue, Optional.empty(), false);
  }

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

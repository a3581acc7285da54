package io.sealstore.client;

import io.sealstore.Key;
import java.time.Instant;
import java.util.Optional;

/**
 * A record as a transaction read it.
 *
 * @param key the record's key
 * @param value an array that belongs to the caller
 * @param version the {@linkplain io.sealstore.Position#value position} of the commit that wrote the
 *     value, or {@link #UNCOMMITTED_VERSION}
 * @param expiryTime absent if the record does not expire. For a time to live that is uncommitted it
 *     is an estimate, with which a put of the same attempt keeps that time to live.
 */
@SuppressWarnings("ArrayRecordComponent")
public record VersionedRecord(Key key, byte[] value, long version, Optional<Instant> expiryTime) {
  /** The version that a conditional transaction expects of a key that has no record. */
  public static final long ABSENT_VERSION = 0;

  /** The version of a value that the reading transaction wrote itself. */
  public static final long UNCOMMITTED_VERSION = -1;

  /** Creates a record that does not expire. */
  public VersionedRecord(Key key, byte[] value, long version) {
    this(key, value, version, Optional.empty());
  }
}

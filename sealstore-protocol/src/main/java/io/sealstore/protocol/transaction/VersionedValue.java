package io.sealstore.protocol.transaction;

import io.sealstore.protocol.codec.Varint;

/** A value, the position of the commit that wrote it, and its expiry time or 0. */
public record VersionedValue(long version, byte[] value, @Varint long expiryMillis) {
  /** The key has no record at the snapshot. */
  public static final VersionedValue ABSENT = new VersionedValue(0, new byte[0]);

  /** The reply had no room for this key, so the client asks again at the same snapshot. */
  public static final VersionedValue OMITTED = new VersionedValue(-1, new byte[0]);

  /** Creates a value that does not expire. */
  public VersionedValue(long version, byte[] value) {
    this(version, value, Mutation.NO_EXPIRY);
  }

  public boolean isPresent() {
    return version > 0;
  }

  public boolean isOmitted() {
    return version == OMITTED.version;
  }
}

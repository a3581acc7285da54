package io.sealstore.protocol.transaction;

/** A value and the position of the commit that wrote it. */
public record VersionedValue(long version, byte[] value) {
  /** The key has no record at the snapshot. */
  public static final VersionedValue ABSENT = new VersionedValue(0, new byte[0]);

  /** The reply had no room for this key, so the client asks again at the same snapshot. */
  public static final VersionedValue OMITTED = new VersionedValue(-1, new byte[0]);

  public boolean isPresent() {
    return version > 0;
  }

  public boolean isOmitted() {
    return version == OMITTED.version;
  }
}

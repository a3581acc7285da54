package io.sealstore.protocol.codec;

import java.lang.reflect.AnnotatedElement;

/** The versions of messages and formats that a program supports, both bounds included. */
public record VersionRange(int lowest, int highest) {
  /** The first version that negotiates. Everything without {@link Since} belongs to it. */
  public static final int FIRST_VERSION = 4;

  /** The versions of this build: its own, and each at which the previous release can run. */
  public static final VersionRange SUPPORTED = new VersionRange(4, 6);

  /** Returns the first version that has a message, component or enum constant. */
  public static int getFirstVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? FIRST_VERSION : since.value();
  }

  /**
   * Returns the highest version that the other end of a connection supports too.
   *
   * @throws UnsupportedVersionException if there is none
   */
  public int negotiateVersion(VersionRange remote) {
    int version = Math.min(highest, remote.highest);
    if (version < Math.max(lowest, remote.lowest)) {
      throw new UnsupportedVersionException(
          "the other end is too %s: it supports version=%s, and this end supports version=%s"
              .formatted(remote.highest < highest ? "old" : "new", remote, this));
    }
    return version;
  }

  @Override
  public String toString() {
    return lowest == highest ? Integer.toString(highest) : lowest + ".." + highest;
  }
}

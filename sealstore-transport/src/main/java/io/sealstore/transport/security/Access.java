package io.sealstore.transport.security;

import java.util.Arrays;
import java.util.Locale;

/** What an identity may do. Each level includes those before it. */
public enum Access {
  /** Reads metrics and status. */
  MONITOR,
  /** Also reads records. */
  READ_ONLY,
  /** Also commits and cancels transactions. */
  READ_WRITE,
  /** Also bootstraps, checkpoints and reconfigures the cluster. */
  ADMIN,
  /** Also takes part in the protocol, and answers requests. */
  NODE;

  /** Parses the format of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static Access parseAccess(String text) {
    for (Access access : values()) {
      if (access.toString().equals(text)) {
        return access;
      }
    }
    throw new IllegalArgumentException(
        "access=" + text + " is not one of " + Arrays.toString(values()));
  }

  public boolean includes(Access required) {
    return compareTo(required) >= 0;
  }

  /** Returns the spelling in certificates and commands, such as {@code read-only}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

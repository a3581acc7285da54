package io.sealstore.protocol.codec;

/** Two programs have no common version, or a value has no encoding in one. A retry cannot help. */
public final class UnsupportedVersionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnsupportedVersionException(String message) {
    super(message);
  }
}

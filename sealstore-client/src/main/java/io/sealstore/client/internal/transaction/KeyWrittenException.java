package io.sealstore.client.internal.transaction;

/**
 * The unused idempotency key of a call was written after the call's start, by a fence, by a commit
 * whose record has expired, or by a deletion. {@link KeyedCall#failCall} finds out which.
 */
final class KeyWrittenException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A snapshot through which the key is unwritten since the call's start. */
  final long startPosition;

  /** The position of the key's last write. */
  final long position;

  KeyWrittenException(long startPosition, long position) {
    super("the idempotency key was written at position=" + position);
    this.startPosition = startPosition;
    this.position = position;
  }
}

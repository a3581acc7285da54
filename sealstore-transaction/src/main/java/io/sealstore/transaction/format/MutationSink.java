package io.sealstore.transaction.format;

/** Receives committed mutations, in ascending order of position. */
@FunctionalInterface
public interface MutationSink {
  /** The {@code valueSize} of a delete. */
  int DELETE = -1;

  /** The encoded key and the value are parts of {@code bytes}, which must not be changed. */
  void applyMutation(
      long position, byte[] bytes, int keyOffset, int keySize, int valueOffset, int valueSize);
}

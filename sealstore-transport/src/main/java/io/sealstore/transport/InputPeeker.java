package io.sealstore.transport;

/** Calls {@code recv} with {@code MSG_PEEK}, which neither Netty nor Java 17 offers. */
@FunctionalInterface
public interface InputPeeker {
  /** Makes every socket consume its input at once. */
  InputPeeker NONE = (descriptor, address, maxSizeBytes) -> -1;

  /**
   * Copies input of the non-blocking socket {@code descriptor} to {@code address}, and leaves it in
   * the socket. Returns the size of the copy, or at most 0 if there is none.
   */
  int peekInput(int descriptor, long address, int maxSizeBytes);
}

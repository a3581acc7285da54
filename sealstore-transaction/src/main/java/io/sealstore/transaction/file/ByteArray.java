package io.sealstore.transaction.file;

import io.sealstore.protocol.Bytes;
import java.util.Arrays;

/** A growable array of bytes that is reused. */
final class ByteArray {
  byte[] bytes = {};
  int size;

  /** Returns the array, with room for {@code addedBytes} after the size. */
  byte[] reserveBytes(int addedBytes) {
    if (bytes.length - size < addedBytes) {
      bytes = Arrays.copyOf(bytes, Math.max(size + addedBytes, size + size / 2));
    }
    return bytes;
  }

  void addBytes(byte[] source, int offset, int sizeBytes) {
    System.arraycopy(source, offset, reserveBytes(sizeBytes), size, sizeBytes);
    size += sizeBytes;
  }

  void addLong(long value) {
    Bytes.putLong(reserveBytes(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  void addInt(int value) {
    Bytes.putInt(reserveBytes(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }
}

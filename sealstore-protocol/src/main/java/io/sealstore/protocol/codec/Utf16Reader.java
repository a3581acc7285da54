package io.sealstore.protocol.codec;

import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Passes the code units of JSON in UTF-16 on unchanged, so that an unpaired surrogate is refused
 * like its escape. Jackson's own decoder replaces it and the next character with U+FFFD.
 */
public final class Utf16Reader extends Reader {
  private static final int PREFIX_BYTES = 4;
  private static final char BYTE_ORDER_MARK = 0xFEFF;

  private final InputStream input;
  private final ByteOrder order;

  private Utf16Reader(InputStream input, ByteOrder order) {
    this.input = input;
    this.order = order;
  }

  /** Returns null and consumes nothing in any other encoding. {@code input} must support marks. */
  public static @Nullable Reader openIfUtf16(InputStream input) throws IOException {
    input.mark(PREFIX_BYTES);
    ByteBuffer prefix = ByteBuffer.wrap(input.readNBytes(PREFIX_BYTES));
    input.reset();
    if (prefix.limit() < PREFIX_BYTES) {
      return null;
    }
    for (ByteOrder order : new ByteOrder[] {ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN}) {
      char first = prefix.order(order).getChar(0);
      // JSON starts with ASCII. In UTF-32, one of the first two units is 0.
      if (first != 0 && prefix.getChar(2) != 0 && (first == BYTE_ORDER_MARK || first <= 0xFF)) {
        input.skipNBytes(first == BYTE_ORDER_MARK ? Character.BYTES : 0);
        return new Utf16Reader(input, order);
      }
    }
    return null;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    byte[] bytes = input.readNBytes(length * Character.BYTES);
    int count = bytes.length / Character.BYTES;
    ByteBuffer.wrap(bytes).order(order).asCharBuffer().get(buffer, offset, count);
    if (bytes.length % Character.BYTES != 0) {
      buffer[offset + count++] = 0; // The input ends within a unit, and JSON never ends with this.
    }
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}

package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads a {@link ByteBuf} through an array. Each access to a buffer is checked several times and is
 * a virtual call, so one copy of a message costs less than reading its fields from there.
 */
final class FieldInput {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] window;
  private int position;
  private int limit;
  private ByteBuf source = Unpooled.EMPTY_BUFFER;

  /** The bytes of {@link #source} that follow the window. */
  private int unbufferedBytes;

  private FieldInput(byte[] window, int limit) {
    this.window = window;
    this.limit = limit;
  }

  /** Returns an input that reads {@code bytes} in place. */
  static FieldInput wrapArray(byte[] bytes) {
    return new FieldInput(bytes, bytes.length);
  }

  /** Returns a reusable input for {@link #open}. */
  static FieldInput createBuffered(int windowBytes) {
    return new FieldInput(new byte[windowBytes], 0);
  }

  /** Discards what is left of the previous source. */
  void open(ByteBuf newSource) {
    source = newSource;
    unbufferedBytes = newSource.readableBytes();
    position = 0;
    limit = 0;
    fillWindow(0);
  }

  int getRemainingBytes() {
    return limit - position + unbufferedBytes;
  }

  byte readByte() {
    return window[advance(Byte.BYTES)];
  }

  int readInt() {
    return (int) INTS.get(window, advance(Integer.BYTES));
  }

  long readLong() {
    return (long) LONGS.get(window, advance(Long.BYTES));
  }

  /** {@code size} must not exceed {@link #getRemainingBytes}. */
  byte[] readBytes(int size) {
    if (size > limit - position) {
      return readPastWindow(size);
    }
    position += size;
    return Arrays.copyOfRange(window, position - size, position);
  }

  /** Returns the index of the next {@code size} bytes in the window. */
  private int advance(int size) {
    if (size > limit - position) {
      fillWindow(size);
    }
    position += size;
    return position - size;
  }

  private byte[] readPastWindow(int size) {
    int bufferedBytes = limit - position;
    byte[] bytes = new byte[size];
    System.arraycopy(window, position, bytes, 0, bufferedBytes);
    source.readBytes(bytes, bufferedBytes, size - bufferedBytes);
    unbufferedBytes -= size - bufferedBytes;
    position = limit;
    return bytes;
  }

  private void fillWindow(int requiredBytes) {
    if (requiredBytes > getRemainingBytes()) {
      throw new MalformedDataException(
          "fieldBytes=" + requiredBytes + " exceeds remainingBytes=" + getRemainingBytes());
    }
    int bufferedBytes = limit - position;
    if (bufferedBytes > 0) {
      System.arraycopy(window, position, window, 0, bufferedBytes);
    }
    int addedBytes = Math.min(window.length - bufferedBytes, unbufferedBytes);
    source.readBytes(window, bufferedBytes, addedBytes);
    unbufferedBytes -= addedBytes;
    position = 0;
    limit = bufferedBytes + addedBytes;
  }
}

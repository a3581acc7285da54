package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes a {@link ByteBuf} through an array, for the same reason as {@link FieldInput}. */
final class FieldOutput {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] window;
  private int position;
  private ByteBuf target = Unpooled.EMPTY_BUFFER;

  FieldOutput(int windowBytes) {
    this.window = new byte[windowBytes];
  }

  /** Discards what has not been flushed to the previous target. */
  void open(ByteBuf newTarget) {
    target = newTarget;
    position = 0;
  }

  void writeByte(int value) {
    window[advance(Byte.BYTES)] = (byte) value;
  }

  void writeInt(int value) {
    INTS.set(window, advance(Integer.BYTES), value);
  }

  void writeLong(long value) {
    LONGS.set(window, advance(Long.BYTES), value);
  }

  void writeBytes(byte[] bytes) {
    if (bytes.length > window.length - position) {
      flush();
      target.writeBytes(bytes);
    } else {
      System.arraycopy(bytes, 0, window, position, bytes.length);
      position += bytes.length;
    }
  }

  void flush() {
    target.writeBytes(window, 0, position);
    position = 0;
  }

  /** Returns the index of the next {@code size} bytes in the window. */
  private int advance(int size) {
    if (size > window.length - position) {
      flush();
    }
    position += size;
    return position - size;
  }
}

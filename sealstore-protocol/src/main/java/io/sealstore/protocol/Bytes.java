package io.sealstore.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Bounds-checked access to little-endian numbers in byte arrays. */
public final class Bytes {
  private static final VarHandle LONGS = createView(long[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle CHARS = createView(char[].class);

  private Bytes() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static int getUnsignedShort(byte[] bytes, int offset) {
    return (char) CHARS.get(bytes, offset);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  public static void putInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  public static void putUnsignedShort(byte[] bytes, int offset, char value) {
    CHARS.set(bytes, offset, value);
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.LITTLE_ENDIAN);
  }
}

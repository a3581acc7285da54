package io.sealstore.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads and writes the field types of {@link RecordCodec}. Numbers are little-endian and sizes are
 * unsigned LEB128. A size is checked against the remaining input before anything is allocated.
 */
final class FieldCodecs {
  /** Bounds the heap that a list of empty elements can claim. */
  private static final int MAX_LIST_SIZE = 1 << 18;

  private FieldCodecs() {}

  static boolean readBoolean(FieldInput input) {
    return input.readByte() != 0;
  }

  static void writeBoolean(FieldOutput output, boolean value) {
    output.writeByte(value ? 1 : 0);
  }

  static int readInt(FieldInput input) {
    return input.readInt();
  }

  static void writeInt(FieldOutput output, int value) {
    output.writeInt(value);
  }

  static long readLong(FieldInput input) {
    return input.readLong();
  }

  static void writeLong(FieldOutput output, long value) {
    output.writeLong(value);
  }

  static long readVarint(FieldInput input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte group = input.readByte();
      value |= (long) (group & 0x7F) << shift;
      if (group >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("a varint exceeds 64 bits");
  }

  static void writeVarint(FieldOutput output, long value) {
    long remainder = value;
    while (remainder >>> 7 != 0) {
      output.writeByte((int) remainder | 0x80);
      remainder >>>= 7;
    }
    output.writeByte((int) remainder);
  }

  static byte[] readBytes(FieldInput input) {
    return input.readBytes(readSize(input, Byte.BYTES));
  }

  static void writeBytes(FieldOutput output, byte[] bytes) {
    writeVarint(output, bytes.length);
    output.writeBytes(bytes);
  }

  static long[] readLongs(FieldInput input) {
    long[] values = new long[readSize(input, Long.BYTES)];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readLong();
    }
    return values;
  }

  static void writeLongs(FieldOutput output, long[] values) {
    writeVarint(output, values.length);
    for (long value : values) {
      output.writeLong(value);
    }
  }

  static String readString(FieldInput input) {
    return new String(readBytes(input), UTF_8);
  }

  static void writeString(FieldOutput output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  static Key readKey(FieldInput input) {
    return Key.wrapEncoded(readBytes(input));
  }

  static void writeKey(FieldOutput output, Key key) {
    writeBytes(output, key.getEncoded());
  }

  static Object readEnum(Object[] constants, FieldInput input) {
    return constants[input.readByte() & 0xFF];
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the wire format.
  static void writeEnum(FieldOutput output, Enum<?> constant) {
    output.writeByte(constant.ordinal());
  }

  static List<Object> readList(MethodHandle elementReader, FieldInput input) throws Throwable {
    int size = readSize(input, Byte.BYTES);
    if (size > MAX_LIST_SIZE) {
      throw new MalformedDataException("listSize=" + size + " exceeds " + MAX_LIST_SIZE);
    }
    if (size == 0) {
      return List.of();
    }
    List<Object> elements = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      elements.add((Object) elementReader.invokeExact(input));
    }
    return elements;
  }

  static void writeList(MethodHandle elementWriter, FieldOutput output, List<Object> elements)
      throws Throwable {
    int size = elements.size();
    writeVarint(output, size);
    // This method sees many list classes, so an iterator would be allocated for every list.
    for (int index = 0; index < size; index++) {
      elementWriter.invokeExact(output, elements.get(index));
    }
  }

  private static int readSize(FieldInput input, int minimumElementBytes) {
    long size = readVarint(input);
    if (size >>> Integer.SIZE != 0 || size * minimumElementBytes > input.getRemainingBytes()) {
      throw new MalformedDataException(
          "size=" + size + " exceeds remainingBytes=" + input.getRemainingBytes());
    }
    return (int) size;
  }
}

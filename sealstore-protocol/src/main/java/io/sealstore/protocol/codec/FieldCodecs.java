package io.sealstore.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.sealstore.Key;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Reads and writes the field types of {@link RecordCodec}. Numbers are little-endian and sizes are
 * unsigned LEB128. A size is checked against the remaining input before anything is allocated.
 */
final class FieldCodecs {
  /** Bounds the heap that a list of empty elements can claim. */
  private static final int MAX_LIST_SIZE = 1 << 18;

  private FieldCodecs() {}

  static boolean readBoolean(ByteBuf input) {
    return input.readBoolean();
  }

  static void writeBoolean(ByteBuf output, boolean value) {
    output.writeBoolean(value);
  }

  static int readInt(ByteBuf input) {
    return input.readIntLE();
  }

  static void writeInt(ByteBuf output, int value) {
    output.writeIntLE(value);
  }

  static long readLong(ByteBuf input) {
    return input.readLongLE();
  }

  static void writeLong(ByteBuf output, long value) {
    output.writeLongLE(value);
  }

  static long readVarint(ByteBuf input) {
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

  static void writeVarint(ByteBuf output, long value) {
    long remainder = value;
    while (remainder >>> 7 != 0) {
      output.writeByte((int) remainder | 0x80);
      remainder >>>= 7;
    }
    output.writeByte((int) remainder);
  }

  static byte[] readBytes(ByteBuf input) {
    byte[] bytes = new byte[readSize(input, Byte.BYTES)];
    input.readBytes(bytes);
    return bytes;
  }

  static void writeBytes(ByteBuf output, byte[] bytes) {
    writeVarint(output, bytes.length);
    output.writeBytes(bytes);
  }

  static long[] readLongs(ByteBuf input) {
    long[] values = new long[readSize(input, Long.BYTES)];
    for (int index = 0; index < values.length; index++) {
      values[index] = input.readLongLE();
    }
    return values;
  }

  static void writeLongs(ByteBuf output, long[] values) {
    writeVarint(output, values.length);
    for (long value : values) {
      output.writeLongLE(value);
    }
  }

  static String readString(ByteBuf input) {
    return new String(readBytes(input), UTF_8);
  }

  static void writeString(ByteBuf output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  static Key readKey(ByteBuf input) {
    return Key.wrapEncoded(readBytes(input));
  }

  static void writeKey(ByteBuf output, Key key) {
    writeBytes(output, key.getEncoded());
  }

  static TransactionRecord readTransaction(ByteBuf input) {
    return TransactionRecord.wrapEncoded(readBytes(input));
  }

  static void writeTransaction(ByteBuf output, TransactionRecord record) {
    writeBytes(output, record.getEncoded());
  }

  static Object readEnum(Object[] constants, ByteBuf input) {
    return constants[input.readUnsignedByte()];
  }

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the wire format.
  static void writeEnum(int constantCount, int version, ByteBuf output, Enum<?> constant) {
    if (constant.ordinal() >= constantCount) {
      throw new UnsupportedVersionException(
          "constant=" + constant + " is not in version=" + version);
    }
    output.writeByte(constant.ordinal());
  }

  /** Takes the place of the writer of a component that the version lacks. */
  static void checkDefault(Object defaultValue, String errorMessage, Object value) {
    // The equality of records compares their arrays by identity.
    if (!Objects.deepEquals(value, defaultValue)
        && !(value instanceof Record record && RecordCodec.hasDefaultValue(record))) {
      throw new UnsupportedVersionException(errorMessage);
    }
  }

  static int readListSize(ByteBuf input) {
    int size = readSize(input, Byte.BYTES);
    if (size > MAX_LIST_SIZE) {
      throw new MalformedDataException("listSize=" + size + " exceeds " + MAX_LIST_SIZE);
    }
    return size;
  }

  static List<Object> readList(MethodHandle elementReader, ByteBuf input) throws Throwable {
    int size = readListSize(input);
    return size == 0 ? List.of() : readElements(elementReader, input, size);
  }

  static List<Object> readElements(MethodHandle elementReader, ByteBuf input, int size)
      throws Throwable {
    List<Object> elements = new ArrayList<>(size);
    for (int index = 0; index < size; index++) {
      elements.add((Object) elementReader.invokeExact(input));
    }
    return elements;
  }

  static void writeList(MethodHandle elementWriter, ByteBuf output, List<Object> elements)
      throws Throwable {
    int size = elements.size();
    writeVarint(output, size);
    // This method sees many list classes, so an iterator would be allocated for every list.
    for (int index = 0; index < size; index++) {
      elementWriter.invokeExact(output, elements.get(index));
    }
  }

  private static int readSize(ByteBuf input, int minimumElementBytes) {
    long size = readVarint(input);
    if (size >>> Integer.SIZE != 0 || size * minimumElementBytes > input.readableBytes()) {
      throw new MalformedDataException(
          "size=" + size + " exceeds remainingBytes=" + input.readableBytes());
    }
    return (int) size;
  }
}

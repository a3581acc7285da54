package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Encodes a public record as its components in declaration order, so that the declaration is the
 * only description of a format. A component is a boolean, int, long, byte[], long[], String, Key,
 * enum, record, or a List of any of these but the primitives.
 */
public final class RecordCodec {
  private record CodecKey(Class<?> type, int version, boolean isLastHop) {}

  private static final Map<CodecKey, TypeCodec> CODECS = new ConcurrentHashMap<>();

  private RecordCodec() {}

  /** Encodes in the first version, so that a stored format changes only if its writer says so. */
  public static byte[] encode(Record value) {
    return encode(value, VersionRange.FIRST_VERSION);
  }

  /**
   * Encodes the components that {@code version} has.
   *
   * @throws UnsupportedVersionException if that would lose a value that is not ignorable
   */
  public static byte[] encode(Record value, int version) {
    ByteBuf output = Unpooled.buffer();
    write(getCodec(value.getClass(), version), output, value);
    return ByteBufUtil.getBytes(output);
  }

  /** Decodes the result of {@link #encode(Record)}. */
  public static <T extends Record> T decode(Class<T> type, byte[] bytes) {
    return decode(type, bytes, VersionRange.FIRST_VERSION);
  }

  /**
   * Decodes all of {@code bytes}.
   *
   * @throws MalformedDataException if they are not exactly one valid {@code type}
   */
  public static <T extends Record> T decode(Class<T> type, byte[] bytes, int version) {
    return read(getCodec(type, version), type, Unpooled.wrappedBuffer(bytes));
  }

  /**
   * Returns the constants of the enum {@code type} that precede its first one after {@code
   * version}.
   */
  public static List<Enum<?>> listConstants(Class<?> type, int version)
      throws NoSuchFieldException {
    List<Enum<?>> constants = new ArrayList<>();
    for (Object element : type.getEnumConstants()) {
      var constant = (Enum<?>) element;
      if (VersionRange.getFirstVersion(type.getField(constant.name())) > version) {
        break;
      }
      constants.add(constant);
    }
    return constants;
  }

  static boolean hasDefaultValue(Record value) {
    byte[] bytes = encode(value, Integer.MAX_VALUE);
    return Arrays.equals(bytes, new byte[bytes.length]);
  }

  static TypeCodec getCodec(Class<?> type, int version) {
    return getCodec(type, version, /* isLastHop= */ false);
  }

  /** See {@link TypeCodec#composeRecord}. */
  static TypeCodec getCodec(Class<?> type, int version, boolean isLastHop) {
    return CODECS.computeIfAbsent(
        new CodecKey(type, version, isLastHop), RecordCodec::composeCodec);
  }

  private static TypeCodec composeCodec(CodecKey key) {
    try {
      return TypeCodec.composeRecord(key.type(), key.version(), key.isLastHop())
          .castTo(Object.class);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("type=" + key.type() + " is not a public record", e);
    }
  }

  static void write(TypeCodec codec, ByteBuf output, Object value) {
    try {
      codec.writer().invokeExact(output, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a field writer threw a checked exception", e);
    }
  }

  static <T> T read(TypeCodec codec, Class<T> type, ByteBuf input) {
    T value = readValue(codec, type, input);
    checkEnd(type, input);
    return value;
  }

  static void checkEnd(Class<?> type, ByteBuf input) {
    if (input.isReadable()) {
      throw new MalformedDataException(
          type.getSimpleName() + " is followed by extraBytes=" + input.readableBytes());
    }
  }

  static <T> T readValue(TypeCodec codec, Class<T> type, ByteBuf input) {
    try {
      return type.cast((Object) codec.reader().invokeExact(input));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedDataException(
          "invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}

package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/**
 * Encodes a public record as its components in declaration order, so that the declaration is the
 * only description of a format. A component is a boolean, int, long, byte[], long[], String, Key,
 * enum, record, or a List of any of these but the primitives.
 */
public final class RecordCodec {
  private static final ClassValue<TypeCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          try {
            return TypeCodec.composeCodec(type).castTo(Object.class);
          } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("type=" + type + " is not a public record", e);
          }
        }
      };

  private RecordCodec() {}

  /** Builds the codec of {@code type} now, which otherwise delays its first use. */
  public static void prepareCodec(Class<?> type) {
    var unused = CODECS.get(type);
  }

  public static byte[] encode(Record value) {
    ByteBuf output = Unpooled.buffer();
    write(getCodec(value.getClass()), output, value);
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Decodes all of {@code bytes}.
   *
   * @throws MalformedDataException if they are not exactly one valid {@code type}
   */
  public static <T extends Record> T decode(Class<T> type, byte[] bytes) {
    return read(getCodec(type), type, Unpooled.wrappedBuffer(bytes));
  }

  static TypeCodec getCodec(Class<?> type) {
    return CODECS.get(type);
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
    Object value;
    try {
      value = (Object) codec.reader().invokeExact(input);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new MalformedDataException(
          "invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
    if (input.isReadable()) {
      throw new MalformedDataException(
          type.getSimpleName() + " is followed by extraBytes=" + input.readableBytes());
    }
    return type.cast(value);
  }
}

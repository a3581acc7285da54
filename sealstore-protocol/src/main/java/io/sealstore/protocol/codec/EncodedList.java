package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.invoke.MethodHandle;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list that holds the encoding of its records, so sending it is one copy. The first
 * access of an element decodes all of them, and can throw {@link MalformedDataException}.
 *
 * <pre>
 * list = varint elementCount, [i32 sizeBytes, element+]
 * </pre>
 */
final class EncodedList<T extends Record> extends AbstractList<T> implements RandomAccess {
  private static final ClassValue<TypeCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected TypeCodec computeValue(Class<?> type) {
          return RecordCodec.getCodec(type, VersionRange.FIRST_VERSION);
        }
      };

  private final Class<T> elementType;
  private final int elementCount;
  private final byte[] bytes;
  private final int offset;
  private final int sizeBytes;

  private volatile @Nullable List<T> elements;

  EncodedList(Class<T> elementType, int elementCount, byte[] bytes, int offset, int sizeBytes) {
    this.elementType = elementType;
    this.elementCount = elementCount;
    this.bytes = bytes;
    this.offset = offset;
    this.sizeBytes = sizeBytes;
  }

  static <T extends Record> List<T> readList(Class<T> elementType, ByteBuf input) {
    int elementCount = FieldCodecs.readListSize(input);
    if (elementCount == 0) {
      return List.of();
    }
    int sizeBytes = readSizeBytes(input, elementCount);
    byte[] bytes = new byte[sizeBytes];
    input.readBytes(bytes);
    return new EncodedList<>(elementType, elementCount, bytes, 0, sizeBytes);
  }

  /** As {@link #readList}, but decodes the elements in place, without a copy of their encoding. */
  static List<Object> decodeList(MethodHandle elementReader, ByteBuf input) throws Throwable {
    int elementCount = FieldCodecs.readListSize(input);
    if (elementCount == 0) {
      return List.of();
    }
    int sizeBytes = readSizeBytes(input, elementCount);
    int startIndex = input.readerIndex();
    List<Object> elements = FieldCodecs.readElements(elementReader, input, elementCount);
    if (input.readerIndex() - startIndex != sizeBytes) {
      throw new MalformedDataException("the elements of a list do not have sizeBytes=" + sizeBytes);
    }
    return elements;
  }

  private static int readSizeBytes(ByteBuf input, int elementCount) {
    int sizeBytes = input.readIntLE();
    if (sizeBytes < elementCount || sizeBytes > input.readableBytes()) {
      throw new MalformedDataException(
          "sizeBytes=%s is invalid for elementCount=%s and remainingBytes=%s"
              .formatted(sizeBytes, elementCount, input.readableBytes()));
    }
    return sizeBytes;
  }

  static <T extends Record> void writeList(Class<T> elementType, ByteBuf output, List<T> list) {
    FieldCodecs.writeVarint(output, list.size());
    if (list.isEmpty()) {
      return;
    }
    if (list instanceof EncodedList<T> encoded) {
      output
          .writeIntLE(encoded.sizeBytes)
          .writeBytes(encoded.bytes, encoded.offset, encoded.sizeBytes);
      return;
    }
    int startIndex = output.writeIntLE(0).writerIndex();
    TypeCodec codec = CODECS.get(elementType);
    for (int index = 0; index < list.size(); index++) {
      RecordCodec.write(codec, output, list.get(index));
    }
    output.setIntLE(startIndex - Integer.BYTES, output.writerIndex() - startIndex);
  }

  @Override
  public int size() {
    return elementCount;
  }

  @Override
  public T get(int index) {
    Objects.checkIndex(index, elementCount);
    List<T> decoded = elements;
    if (decoded == null) {
      decoded = decodeElements();
      elements = decoded;
    }
    return decoded.get(index);
  }

  private List<T> decodeElements() {
    TypeCodec codec = CODECS.get(elementType);
    ByteBuf input = Unpooled.wrappedBuffer(bytes).setIndex(offset, offset + sizeBytes);
    List<T> decoded = new ArrayList<>(elementCount);
    for (int index = 1; index < elementCount; index++) {
      decoded.add(RecordCodec.readValue(codec, elementType, input));
    }
    decoded.add(RecordCodec.read(codec, elementType, input));
    return decoded;
  }
}

package io.sealstore.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.sealstore.Key;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The method handles that read and write one type, composed from those of its fields. The JIT
 * compiler inlines a composed handle, so it runs like a hand-written codec.
 *
 * @param reader {@code (ByteBuf) -> T}
 * @param writer {@code (ByteBuf, T) -> void}
 */
record TypeCodec(MethodHandle reader, MethodHandle writer) {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final int MAX_DEFAULT_BYTES = 1024;

  /** The suffix of the methods in {@link FieldCodecs} for each type that has no fields. */
  private static final Map<Class<?>, String> LEAF_NAMES =
      Map.of(
          boolean.class,
          "Boolean",
          int.class,
          "Int",
          long.class,
          "Long",
          byte[].class,
          "Bytes",
          long[].class,
          "Longs",
          String.class,
          "String",
          Key.class,
          "Key",
          TransactionRecord.class,
          "Transaction");

  static TypeCodec composeCodec(Type type, int version) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return composeList(
          composeCodec(list.getActualTypeArguments()[0], version).castTo(Object.class));
    }
    if (type instanceof Class<?> rawType) {
      if (rawType.isRecord()) {
        return composeRecord(rawType, version, /* isLastHop= */ false);
      }
      if (rawType.isEnum()) {
        return composeEnum(rawType, version);
      }
      String name = LEAF_NAMES.get(rawType);
      if (name != null) {
        return findLeaf(name, rawType);
      }
    }
    throw new IllegalArgumentException("type=" + type + " has no encoding");
  }

  TypeCodec castTo(Class<?> type) {
    return new TypeCodec(
        reader.asType(methodType(type, ByteBuf.class)),
        writer.asType(methodType(void.class, ByteBuf.class, type)));
  }

  private static TypeCodec findLeaf(String name, Class<?> type)
      throws ReflectiveOperationException {
    return new TypeCodec(
        findMethod("read" + name, type, ByteBuf.class),
        findMethod("write" + name, void.class, ByteBuf.class, type));
  }

  private static TypeCodec composeList(TypeCodec element) throws ReflectiveOperationException {
    return new TypeCodec(
        findMethod("readList", List.class, MethodHandle.class, ByteBuf.class)
            .bindTo(element.reader),
        findMethod("writeList", void.class, MethodHandle.class, ByteBuf.class, List.class)
            .bindTo(element.writer));
  }

  private static TypeCodec composeForwarded(ParameterizedType list, boolean isLastHop)
      throws ReflectiveOperationException {
    Type elementType = list.getActualTypeArguments()[0];
    MethodHandle reader =
        isLastHop
            ? LOOKUP
                .findStatic(
                    EncodedList.class,
                    "decodeList",
                    methodType(List.class, MethodHandle.class, ByteBuf.class))
                .bindTo(
                    composeCodec(elementType, VersionRange.FIRST_VERSION)
                        .castTo(Object.class)
                        .reader)
            : LOOKUP
                .findStatic(
                    EncodedList.class,
                    "readList",
                    methodType(List.class, Class.class, ByteBuf.class))
                .bindTo(elementType);
    return new TypeCodec(
        reader,
        LOOKUP
            .findStatic(
                EncodedList.class,
                "writeList",
                methodType(void.class, Class.class, ByteBuf.class, List.class))
            .bindTo(elementType));
  }

  private static TypeCodec composeEnum(Class<?> type, int version)
      throws ReflectiveOperationException {
    List<Enum<?>> constants = RecordCodec.listConstants(type, version);
    return new TypeCodec(
            findMethod("readEnum", Object.class, Object[].class, ByteBuf.class)
                .bindTo(constants.toArray()),
            MethodHandles.insertArguments(
                findMethod(
                    "writeEnum", void.class, int.class, int.class, ByteBuf.class, Enum.class),
                0,
                constants.size(),
                version))
        .castTo(type);
  }

  /** If {@code isLastHop}, the reader decodes the record's {@link Forwarded} lists at once. */
  static TypeCodec composeRecord(Class<?> type, int version, boolean isLastHop)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle[] fieldReaders = new MethodHandle[components.length];
    MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteBuf.class, type));
    // foldArguments runs its second argument first, so the writer is built from the last field.
    for (int index = components.length - 1; index >= 0; index--) {
      TypeCodec field = composeComponent(components[index], version, isLastHop);
      MethodHandle accessor = LOOKUP.unreflect(components[index].getAccessor());
      fieldReaders[index] = field.reader;
      writer =
          MethodHandles.foldArguments(
              writer, MethodHandles.filterArguments(field.writer, 1, accessor));
    }
    Class<?>[] fieldTypes =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor = LOOKUP.findConstructor(type, methodType(void.class, fieldTypes));
    // filterArguments applies the readers from left to right, and all of them get the one buffer.
    MethodHandle reader =
        MethodHandles.permuteArguments(
            MethodHandles.filterArguments(constructor, 0, fieldReaders),
            methodType(type, ByteBuf.class),
            new int[components.length]);
    return new TypeCodec(reader, writer);
  }

  private static TypeCodec composeComponent(
      RecordComponent component, int version, boolean isLastHop)
      throws ReflectiveOperationException {
    int firstVersion = VersionRange.getFirstVersion(component);
    TypeCodec codec;
    if (component.isAnnotationPresent(Varint.class)) {
      codec = findLeaf("Varint", long.class);
    } else if (component.isAnnotationPresent(Forwarded.class)) {
      codec = composeForwarded((ParameterizedType) component.getGenericType(), isLastHop);
    } else {
      codec = composeCodec(component.getGenericType(), Math.max(version, firstVersion));
    }
    return firstVersion <= version ? codec : composeAbsent(component, codec, version);
  }

  /** The result takes no bytes. {@code present} is the codec of the versions that have them. */
  private static TypeCodec composeAbsent(RecordComponent component, TypeCodec present, int version)
      throws ReflectiveOperationException {
    Object defaultValue =
        RecordCodec.readValue(
            present.castTo(Object.class),
            Object.class,
            Unpooled.wrappedBuffer(new byte[MAX_DEFAULT_BYTES]));
    MethodHandle reader =
        MethodHandles.dropArguments(
            MethodHandles.constant(Object.class, defaultValue), 0, ByteBuf.class);
    MethodHandle writer =
        component.getAnnotation(Since.class).isIgnorable()
            ? MethodHandles.empty(methodType(void.class, Object.class))
            : MethodHandles.insertArguments(
                findMethod("checkDefault", void.class, Object.class, String.class, Object.class),
                0,
                defaultValue,
                "component=%s of %s needs version=%s, but version=%s is in use"
                    .formatted(
                        component.getName(),
                        component.getDeclaringRecord().getSimpleName(),
                        VersionRange.getFirstVersion(component),
                        version));
    return new TypeCodec(reader, MethodHandles.dropArguments(writer, 0, ByteBuf.class))
        .castTo(component.getType());
  }

  private static MethodHandle findMethod(String name, Class<?> returnType, Class<?>... parameters)
      throws ReflectiveOperationException {
    return LOOKUP.findStatic(FieldCodecs.class, name, methodType(returnType, parameters));
  }
}

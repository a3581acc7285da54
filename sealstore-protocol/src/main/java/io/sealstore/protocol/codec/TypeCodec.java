package io.sealstore.protocol.codec;

import static java.lang.invoke.MethodType.methodType;

import io.netty.buffer.ByteBuf;
import io.sealstore.Key;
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

  /** The suffix of the methods in {@link FieldCodecs} for each type that has no fields. */
  private static final Map<Class<?>, String> LEAF_NAMES =
      Map.of(
          boolean.class, "Boolean",
          int.class, "Int",
          long.class, "Long",
          byte[].class, "Bytes",
          long[].class, "Longs",
          String.class, "String",
          Key.class, "Key");

  static TypeCodec composeCodec(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return composeList(composeCodec(list.getActualTypeArguments()[0]).castTo(Object.class));
    }
    if (type instanceof Class<?> rawType) {
      if (rawType.isRecord()) {
        return composeRecord(rawType);
      }
      if (rawType.isEnum()) {
        return composeEnum(rawType);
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

  private static TypeCodec composeEnum(Class<?> type) throws ReflectiveOperationException {
    return new TypeCodec(
            findMethod("readEnum", Object.class, Object[].class, ByteBuf.class)
                .bindTo(type.getEnumConstants()),
            findMethod("writeEnum", void.class, ByteBuf.class, Enum.class))
        .castTo(type);
  }

  private static TypeCodec composeRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandle[] fieldReaders = new MethodHandle[components.length];
    MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteBuf.class, type));
    // foldArguments runs its second argument first, so the writer is built from the last field.
    for (int index = components.length - 1; index >= 0; index--) {
      TypeCodec field =
          components[index].isAnnotationPresent(Varint.class)
              ? findLeaf("Varint", long.class)
              : composeCodec(components[index].getGenericType());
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

  private static MethodHandle findMethod(String name, Class<?> returnType, Class<?>... parameters)
      throws ReflectiveOperationException {
    return LOOKUP.findStatic(FieldCodecs.class, name, methodType(returnType, parameters));
  }
}

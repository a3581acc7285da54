package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.WireId;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes a message as its {@link WireId} followed by its {@linkplain RecordCodec fields}. */
public final class MessageCodec {
  /** The version of the wire format, which the two ends of a connection compare first. */
  public static final int WIRE_VERSION = 4;

  private static final List<Class<?>> TYPES = findRecordTypes(Message.class).toList();
  private static final @Nullable Class<?>[] TYPES_BY_ID = new Class<?>[256];
  private static final IdentityHashMap<Class<?>, Integer> IDS_BY_TYPE = new IdentityHashMap<>();

  /** Filled on first use. Threads can race, because a codec is immutable. */
  private static final @Nullable TypeCodec[] CODECS_BY_ID = new TypeCodec[TYPES_BY_ID.length];

  static {
    for (Class<?> type : TYPES) {
      int id = Objects.requireNonNull(type.getAnnotation(WireId.class), type.getName()).value();
      if (TYPES_BY_ID[id] != null) {
        throw new IllegalStateException(type + " and " + TYPES_BY_ID[id] + " share wireId=" + id);
      }
      TYPES_BY_ID[id] = type;
      IDS_BY_TYPE.put(type, id);
    }
  }

  private MessageCodec() {}

  /** Returns every message type. */
  public static List<Class<?>> getMessageTypes() {
    return TYPES;
  }

  public static void writeMessage(ByteBuf output, Message message) {
    int id = Objects.requireNonNull(IDS_BY_TYPE.get(message.getClass()));
    RecordCodec.write(getCodec(id, message.getClass()), output.writeByte(id), message);
  }

  /**
   * Decodes all readable bytes of {@code input}. The result does not refer to the buffer.
   *
   * @throws MalformedDataException if they are not exactly one valid message
   */
  public static Message readMessage(ByteBuf input) {
    int id = input.isReadable() ? input.readUnsignedByte() : 0;
    Class<?> type = TYPES_BY_ID[id];
    if (type == null) {
      throw new MalformedDataException("wireId=" + id + " is not a message type");
    }
    return (Message) RecordCodec.read(getCodec(id, type), type, input);
  }

  private static TypeCodec getCodec(int id, Class<?> type) {
    TypeCodec codec = CODECS_BY_ID[id];
    if (codec == null) {
      codec = RecordCodec.getCodec(type);
      CODECS_BY_ID[id] = codec;
    }
    return codec;
  }

  private static Stream<Class<?>> findRecordTypes(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageCodec::findRecordTypes);
  }
}

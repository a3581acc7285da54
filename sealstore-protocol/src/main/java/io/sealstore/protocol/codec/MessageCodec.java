package io.sealstore.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.sealstore.protocol.message.ClientMessage;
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
  private static final List<Class<?>> TYPES = findRecordTypes(Message.class).toList();
  private static final @Nullable Class<?>[] TYPES_BY_ID = new Class<?>[256];
  private static final IdentityHashMap<Class<?>, Integer> IDS_BY_TYPE = new IdentityHashMap<>();

  /** Tests also use the version after this build's. */
  private static final int VERSION_COUNT = VersionRange.SUPPORTED.highest() + 2;

  /** By version and id, and filled on first use. Threads can race, because a codec is immutable. */
  private static final @Nullable TypeCodec[][] CODECS =
      new TypeCodec[VERSION_COUNT][TYPES_BY_ID.length];

  /** As {@link #CODECS}, for a recipient that forwards nothing. */
  private static final @Nullable TypeCodec[][] LAST_HOP_CODECS =
      new TypeCodec[VERSION_COUNT][TYPES_BY_ID.length];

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

  /** Builds the codecs of this build's versions now, which otherwise delays their first use. */
  public static void prepareCodecs() {
    VersionRange versions = VersionRange.SUPPORTED;
    for (int version = versions.lowest(); version <= versions.highest(); version++) {
      for (Class<?> type : TYPES) {
        var unused = RecordCodec.getCodec(type, version);
      }
    }
  }

  /**
   * Returns whether {@code message} is {@linkplain Since#isIgnorable omitted} in {@code version}.
   */
  public static boolean isOmitted(Message message, int version) {
    Since since =
        version >= VersionRange.SUPPORTED.highest()
            ? null
            : message.getClass().getAnnotation(Since.class);
    return since != null && since.isIgnorable() && since.value() > version;
  }

  /** Encodes in the version of this build. */
  public static void writeMessage(ByteBuf output, Message message) {
    writeMessage(output, message, VersionRange.SUPPORTED.highest());
  }

  /**
   * Encodes the components that {@code version} has.
   *
   * @throws UnsupportedVersionException after a partial write, if it cannot express {@code message}
   */
  public static void writeMessage(ByteBuf output, Message message, int version) {
    int id = Objects.requireNonNull(IDS_BY_TYPE.get(message.getClass()));
    RecordCodec.write(
        getCodec(id, message.getClass(), version, /* isLastHop= */ false),
        output.writeByte(id),
        message);
  }

  /** Decodes the result of {@link #writeMessage(ByteBuf, Message)}. */
  public static Message readMessage(ByteBuf input) {
    return readMessage(input, VersionRange.SUPPORTED.highest());
  }

  /**
   * Decodes all readable bytes of {@code input}. The result does not refer to the buffer.
   *
   * @throws MalformedDataException if they are not exactly one valid message
   */
  public static Message readMessage(ByteBuf input, int version) {
    Message message = readNextMessage(input, version, /* isLastHop= */ false);
    RecordCodec.checkEnd(message.getClass(), input);
    return message;
  }

  /**
   * As {@link #readMessage(ByteBuf, int)}, but further bytes may follow the message. If {@code
   * isLastHop}, its {@link Forwarded} lists are decoded at once, which saves a copy.
   */
  public static Message readNextMessage(ByteBuf input, int version, boolean isLastHop) {
    int id = input.isReadable() ? input.readUnsignedByte() : 0;
    Class<?> type = TYPES_BY_ID[id];
    if (type == null) {
      throw new MalformedDataException("wireId=" + id + " is not a message type");
    }
    int startIndex = input.readerIndex();
    try {
      return (Message) RecordCodec.readValue(getCodec(id, type, version, isLastHop), type, input);
    } catch (MalformedDataException e) {
      // The request id is the first component of every such message.
      throw ClientMessage.class.isAssignableFrom(type)
              && input.writerIndex() - startIndex >= Long.BYTES
          ? new MalformedRequestException(input.getLongLE(startIndex), e)
          : e;
    }
  }

  private static TypeCodec getCodec(int id, Class<?> type, int version, boolean isLastHop) {
    @Nullable TypeCodec[] codecs = (isLastHop ? LAST_HOP_CODECS : CODECS)[version];
    TypeCodec codec = codecs[id];
    if (codec == null) {
      if (VersionRange.getFirstVersion(type) > version) {
        throw new UnsupportedVersionException(
            "message=%s needs version=%s, but version=%s is in use"
                .formatted(type.getSimpleName(), VersionRange.getFirstVersion(type), version));
      }
      codec = RecordCodec.getCodec(type, version, isLastHop);
      codecs[id] = codec;
    }
    return codec;
  }

  private static Stream<Class<?>> findRecordTypes(Class<?> type) {
    return type.isRecord()
        ? Stream.of(type)
        : Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageCodec::findRecordTypes);
  }
}

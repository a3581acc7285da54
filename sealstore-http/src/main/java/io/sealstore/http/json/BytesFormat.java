package io.sealstore.http.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Represents bytes as a string if they are UTF-8 text, and as {@code {"base64": …}} otherwise. */
final class BytesFormat {
  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final SerializedString BASE64_NAME = new SerializedString("base64");

  private record Binary(@Required String base64) {}

  private BytesFormat() {}

  static void registerWith(SimpleModule module) {
    module.addSerializer(
        byte[].class,
        new ValueSerializer<>() {
          @Override
          public void serialize(byte[] bytes, JsonGenerator output, SerializationContext context) {
            writeBytes(bytes, output);
          }
        });
    module.addDeserializer(
        byte[].class,
        new ValueDeserializer<>() {
          @Override
          public byte[] deserialize(JsonParser input, DeserializationContext context) {
            return readBytes(input, context);
          }
        });
  }

  static void writeBytes(byte[] bytes, JsonGenerator output) {
    if (isPlainAscii(bytes)) {
      output.writeRawUTF8String(bytes, 0, bytes.length);
    } else if (isText(bytes)) {
      output.writeUTF8String(bytes, 0, bytes.length);
    } else {
      // The JDK's encoder is vectorized, and Jackson's is not.
      byte[] text = Base64.getEncoder().encode(bytes);
      output
          .writeStartObject()
          .writeName(BASE64_NAME)
          .writeRawUTF8String(text, 0, text.length)
          .writeEndObject();
    }
  }

  private static byte[] readBytes(JsonParser input, DeserializationContext context) {
    if (input.hasToken(JsonToken.START_OBJECT)) {
      return Base64.getDecoder().decode(context.readValue(input, Binary.class).base64());
    }
    if (!input.hasToken(JsonToken.VALUE_STRING)) {
      throw new IllegalArgumentException("expected a string or {\"base64\": string}");
    }
    try {
      // String.getBytes would store '?' for an unpaired surrogate.
      ByteBuffer bytes =
          UTF_8
              .newEncoder()
              .encode(
                  CharBuffer.wrap(
                      input.getStringCharacters(),
                      input.getStringOffset(),
                      input.getStringLength()));
      return Arrays.copyOf(bytes.array(), bytes.limit());
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException("the string has an unpaired surrogate", e);
    }
  }

  /**
   * Returns whether {@code bytes} is at least one word of ASCII that needs no escapes. In each
   * word, a subtraction sets a sign bit if a byte is below a space or was zeroed by the XOR.
   */
  private static boolean isPlainAscii(byte[] bytes) {
    if (bytes.length < Long.BYTES) {
      return false;
    }
    ByteBuffer words = ByteBuffer.wrap(bytes);
    long signBits = 0;
    for (int index = 0; index < bytes.length; index += Long.BYTES) {
      long word = words.getLong(Math.min(index, bytes.length - Long.BYTES));
      signBits |= word | (word - EACH_BYTE * ' ');
      signBits |=
          ((word ^ (EACH_BYTE * '"')) - EACH_BYTE) | ((word ^ (EACH_BYTE * '\\')) - EACH_BYTE);
    }
    return (signBits & (EACH_BYTE << 7)) == 0;
  }

  /** Control characters would take six bytes each in a string. */
  private static boolean isText(byte[] bytes) {
    boolean isAscii = true;
    for (byte value : bytes) {
      if (value < ' ') {
        if (value >= 0 && value != '\t' && value != '\n' && value != '\r') {
          return false;
        }
        isAscii &= value >= 0;
      }
    }
    return isAscii || Arrays.equals(new String(bytes, UTF_8).getBytes(UTF_8), bytes);
  }
}

package io.sealstore.http.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Base64;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Represents bytes as a string if they are UTF-8 text, and as {@code {"base64": …}} otherwise. */
final class BytesFormat {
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
    if (isText(bytes)) {
      output.writeUTF8String(bytes, 0, bytes.length);
    } else {
      output.writeStartObject().writeBinaryProperty("base64", bytes).writeEndObject();
    }
  }

  private static byte[] readBytes(JsonParser input, DeserializationContext context) {
    if (input.hasToken(JsonToken.START_OBJECT)) {
      return Base64.getDecoder().decode(context.readValue(input, Binary.class).base64());
    }
    if (!input.hasToken(JsonToken.VALUE_STRING)) {
      throw new IllegalArgumentException("expected a string or {\"base64\": string}");
    }
    String text = input.getString();
    byte[] bytes = text.getBytes(UTF_8);
    // String.getBytes replaces an unpaired surrogate by '?'.
    if (!new String(bytes, UTF_8).equals(text)) {
      throw new IllegalArgumentException("the string has an unpaired surrogate");
    }
    return bytes;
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

package io.sealstore.http.json;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Represents 64-bit integers as decimal strings, because JavaScript rounds large numbers. */
public final class Int64Format {
  private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  private Int64Format() {}

  /** Throws {@link IllegalArgumentException} with {@code name} if {@code text} is invalid. */
  public static long parseDecimal(String name, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(name + "=\"" + text + "\" is not a 64-bit integer", e);
    }
  }

  static void registerWith(SimpleModule module) {
    module.addSerializer(long.class, ToStringSerializer.instance);
    module.addSerializer(Long.class, ToStringSerializer.instance);
    module.addDeserializer(
        Long.class,
        new ValueDeserializer<>() {
          @Override
          public Long deserialize(JsonParser input, DeserializationContext context) {
            return readInteger(input);
          }
        });
  }

  private static long readInteger(JsonParser input) {
    long value = parseDecimal("value", input.getString());
    if (!input.hasToken(JsonToken.VALUE_STRING)
        && (value > MAX_SAFE_INTEGER || value < -MAX_SAFE_INTEGER)) {
      throw new IllegalArgumentException(
          "value=" + value + " may have been rounded; send it as a string");
    }
    return value;
  }
}

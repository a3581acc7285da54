package io.sealstore.cli;

import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * Writes an integer that JavaScript would round, such as a restored log's position, as a string.
 */
final class LongSerializer extends ValueSerializer<Long> {
  private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  static SimpleModule createModule() {
    var serializer = new LongSerializer();
    return new SimpleModule()
        .addSerializer(long.class, serializer)
        .addSerializer(Long.class, serializer);
  }

  @Override
  public void serialize(Long value, JsonGenerator output, SerializationContext context) {
    if (-MAX_SAFE_INTEGER <= value && value <= MAX_SAFE_INTEGER) {
      output.writeNumber(value.longValue());
    } else {
      output.writeString(value.toString());
    }
  }
}

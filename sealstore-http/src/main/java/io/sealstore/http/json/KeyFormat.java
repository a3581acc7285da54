package io.sealstore.http.json;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/** Represents a key as an object with a table, a partition key and, unless empty, a sort key. */
final class KeyFormat {
  private record Fields(
      @Required String table, @Required byte[] partitionKey, byte @Nullable [] sortKey) {}

  private KeyFormat() {}

  static void registerWith(SimpleModule module) {
    module.addSerializer(
        Key.class,
        new ValueSerializer<>() {
          @Override
          public void serialize(Key key, JsonGenerator output, SerializationContext context) {
            byte[] sortKey = key.getSortKeySize() == 0 ? null : key.getSortKeyBytes();
            context.writeValue(
                output, new Fields(key.getTable(), key.getPartitionKeyBytes(), sortKey));
          }
        });
    module.addDeserializer(
        Key.class,
        new ValueDeserializer<>() {
          @Override
          public Key deserialize(JsonParser input, DeserializationContext context) {
            Fields fields = context.readValue(input, Fields.class);
            byte[] sortKey = requireNonNullElse(fields.sortKey(), new byte[0]);
            return Key.of(fields.table(), fields.partitionKey(), sortKey);
          }
        });
  }
}

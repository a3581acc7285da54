package io.sealstore.http.json;

import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.util.StdConverter;

/** Represents a key as an object with a table, a partition key and, unless empty, a sort key. */
final class KeyFormat {
  private static final SerializedString TABLE_NAME = new SerializedString("table");
  private static final SerializedString PARTITION_KEY_NAME = new SerializedString("partitionKey");
  private static final SerializedString SORT_KEY_NAME = new SerializedString("sortKey");

  private record Fields(
      @Required String table, @Required byte[] partitionKey, byte @Nullable [] sortKey) {}

  private KeyFormat() {}

  static void registerWith(SimpleModule module) {
    module.addSerializer(
        Key.class,
        new ValueSerializer<>() {
          @Override
          public void serialize(Key key, JsonGenerator output, SerializationContext context) {
            writeKey(key, output);
          }
        });
    // Unlike DeserializationContext.readValue, this resolves the deserializer of Fields only once.
    module.addDeserializer(
        Key.class,
        new StdConvertingDeserializer<>(
            new StdConverter<Fields, Key>() {
              @Override
              public Key convert(Fields fields) {
                byte[] sortKey = requireNonNullElse(fields.sortKey(), new byte[0]);
                return Key.of(fields.table(), fields.partitionKey(), sortKey);
              }
            }));
  }

  private static void writeKey(Key key, JsonGenerator output) {
    output.writeStartObject().writeName(TABLE_NAME).writeString(key.getTable());
    BytesFormat.writeBytes(key.getPartitionKeyBytes(), output.writeName(PARTITION_KEY_NAME));
    if (key.getSortKeySize() > 0) {
      BytesFormat.writeBytes(key.getSortKeyBytes(), output.writeName(SORT_KEY_NAME));
    }
    output.writeEndObject();
  }
}

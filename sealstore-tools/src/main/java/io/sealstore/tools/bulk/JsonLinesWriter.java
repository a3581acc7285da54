package io.sealstore.tools.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.VersionedRecord;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes records as one JSON object per line. Bytes that are not UTF-8 are written as Base64, in a
 * field whose name says so. 64-bit integers are decimal strings, because JavaScript rounds large
 * numbers.
 */
final class JsonLinesWriter {
  private JsonLinesWriter() {}

  static byte[] encodeRecords(List<VersionedRecord> records) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json =
        JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(output)) {
      for (VersionedRecord record : records) {
        writeRecord(json, record);
        json.writeRaw('\n');
      }
    }
    return output.toByteArray();
  }

  private static void writeRecord(JsonGenerator json, VersionedRecord record) {
    boolean isCounter = record.key().isCounter();
    Key key = isCounter ? record.key().toCounterName() : record.key();
    json.writeStartObject().writeStringProperty("table", key.getTable());
    writeBytes(json, "partitionKey", key.getPartitionKeyBytes());
    if (key.getSortKeySize() > 0) {
      writeBytes(json, "sortKey", key.getSortKeyBytes());
    }
    if (isCounter) {
      json.writeStringProperty("counter", Long.toString(ByteBuffer.wrap(record.value()).getLong()));
    } else {
      writeBytes(json, "value", record.value());
    }
    record
        .expiryTime()
        .ifPresent(time ->
            json.writeStringProperty("expiryTimeMillis", Long.toString(time.toEpochMilli())));
    json.writeStringProperty("version", Long.toString(record.version())).writeEndObject();
  }

  private static void writeBytes(JsonGenerator json, String name, byte[] bytes) {
    if (Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8))) {
      json.writeName(name).writeUTF8String(bytes, 0, bytes.length);
    } else {
      json.writeBinaryProperty(name + "Base64", bytes);
    }
  }
}

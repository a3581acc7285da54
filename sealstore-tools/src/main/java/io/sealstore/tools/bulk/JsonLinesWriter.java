package io.sealstore.tools.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.Change;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.VersionedRecord;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.json.JsonMapper;

/**
 * Encodes records as one JSON object per line. Bytes that are not UTF-8 are written as Base64, in a
 * field whose name says so. 64-bit integers are decimal strings, because JavaScript rounds large
 * numbers.
 */
public final class JsonLinesWriter {
  private JsonLinesWriter() {}

  static byte[] encodeRecords(List<VersionedRecord> records) {
    return encodeLines(records, JsonLinesWriter::writeRecord);
  }

  /** Encodes each transaction as one line. */
  public static byte[] encodeTransactions(List<CommittedTransaction> transactions) {
    return encodeLines(transactions, JsonLinesWriter::writeTransaction);
  }

  private static <T> byte[] encodeLines(List<T> values, BiConsumer<JsonGenerator, T> writer) {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json =
        JsonMapper.shared().writer().withRootValueSeparator("").createGenerator(output)) {
      for (T value : values) {
        writer.accept(json, value);
        json.writeRaw('\n');
      }
    }
    return output.toByteArray();
  }

  private static void writeRecord(JsonGenerator json, VersionedRecord record) {
    boolean isCounter = record.key().isCounter();
    Key key = isCounter ? record.key().toCounterName() : record.key();
    writeKey(json.writeStartObject(), key);
    if (isCounter) {
      json.writeStringProperty("counter", Long.toString(ByteBuffer.wrap(record.value()).getLong()));
    } else {
      writeBytes(json, "value", record.value());
    }
    writeTime(json, "expiryTimeMillis", record.expiryTime());
    json.writeStringProperty("version", Long.toString(record.version())).writeEndObject();
  }

  private static void writeTransaction(JsonGenerator json, CommittedTransaction transaction) {
    json.writeStartObject()
        .writeStringProperty("position", Long.toString(transaction.position().value()));
    writeTime(json, "commitTimeMillis", transaction.commitTime());
    json.writeArrayPropertyStart("changes");
    for (Change change : transaction.changes()) {
      writeKey(json.writeStartObject(), change.key());
      switch (change.kind()) {
        case PUT -> writeBytes(json, "value", change.value());
        case COUNTER -> json.writeStringProperty("counter", Long.toString(change.counterValue()));
        case DELETE ->
            json.writeBooleanProperty("deleted", true)
                .writeBooleanProperty("expired", change.isExpired());
      }
      writeTime(json, "expiryTimeMillis", change.expiryTime());
      json.writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }

  private static void writeKey(JsonGenerator json, Key key) {
    json.writeStringProperty("table", key.getTable());
    writeBytes(json, "partitionKey", key.getPartitionKeyBytes());
    if (key.getSortKeySize() > 0) {
      writeBytes(json, "sortKey", key.getSortKeyBytes());
    }
  }

  private static void writeTime(JsonGenerator json, String name, Optional<Instant> time) {
    time.ifPresent(value -> json.writeStringProperty(name, Long.toString(value.toEpochMilli())));
  }

  private static void writeBytes(JsonGenerator json, String name, byte[] bytes) {
    if (Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8))) {
      json.writeName(name).writeUTF8String(bytes, 0, bytes.length);
    } else {
      json.writeBinaryProperty(name + "Base64", bytes);
    }
  }
}

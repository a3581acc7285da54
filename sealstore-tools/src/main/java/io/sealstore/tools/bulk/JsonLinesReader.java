package io.sealstore.tools.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Utf16Reader;
import io.sealstore.protocol.transaction.Mutation;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.Base64;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/**
 * Parses the format of {@link JsonLinesWriter}, and rejects anything that it would have to guess.
 */
final class JsonLinesReader implements AutoCloseable {
  /** Admits the Base64 form of the largest value. */
  private static final int MAX_STRING_LENGTH = 2 * Limits.MAX_VALUE_BYTES;

  private static final byte[] EMPTY = {};

  private final JsonParser parser;
  private int lineNumber;

  JsonLinesReader(InputStream input) {
    var constraints = StreamReadConstraints.builder().maxStringLength(MAX_STRING_LENGTH).build();
    var factory = JsonFactory.builder().streamReadConstraints(constraints).build();
    var mapper = new JsonMapper(factory);
    var bufferedInput = new BufferedInputStream(input);
    try {
      Reader reader = Utf16Reader.openIfUtf16(bufferedInput);
      this.parser =
          reader == null ? mapper.createParser(bufferedInput) : mapper.createParser(reader);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the next record, or null at the end.
   *
   * @throws IllegalArgumentException naming the line on which an invalid record starts
   */
  @Nullable BulkRecord readRecord() {
    lineNumber = 0;
    try {
      JsonToken token = parser.nextToken();
      lineNumber = parser.currentTokenLocation().getLineNr();
      if (token != null && token != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException(
            "expected one JSON object per line, but found " + parser.getString());
      }
      return token == null ? null : readFields();
    } catch (JacksonException | IllegalArgumentException e) {
      String detail =
          e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage();
      int line = lineNumber > 0 ? lineNumber : parser.currentLocation().getLineNr();
      throw new IllegalArgumentException("line=" + line + ": " + detail, e);
    }
  }

  @Override
  public void close() {
    parser.close();
  }

  private BulkRecord readFields() {
    String table = null;
    byte[] partitionKey = null;
    byte[] sortKey = null;
    byte[] value = null;
    Long counter = null;
    Long expiryMillis = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "table" -> table = checkFirst(name, table, readString(name));
        case "partitionKey", "partitionKeyBase64" ->
            partitionKey = checkFirst(name, partitionKey, readBytes(name));
        case "sortKey", "sortKeyBase64" -> sortKey = checkFirst(name, sortKey, readBytes(name));
        case "value", "valueBase64" -> value = checkFirst(name, value, readBytes(name));
        case "counter" -> counter = checkFirst(name, counter, readLong(name));
        case "expiryTimeMillis" -> expiryMillis = checkFirst(name, expiryMillis, readLong(name));
        case "version" -> parser.skipChildren();
        default -> throw new IllegalArgumentException("field=\"" + name + "\" is unknown");
      }
    }
    Key key =
        Key.of(
            checkPresent("table", table),
            checkPresent("partitionKey", partitionKey),
            sortKey == null ? EMPTY : sortKey);
    if (counter != null && value != null) {
      throw new IllegalArgumentException("field=counter and field=value exclude each other");
    }
    if (expiryMillis != null && (counter != null || expiryMillis <= 0)) {
      throw new IllegalArgumentException(
          "expiryTimeMillis=" + expiryMillis + " is not positive or belongs to a counter");
    }
    return counter != null
        ? BulkRecord.ofCounter(key, counter)
        : new BulkRecord(
            key,
            checkPresent("value", value),
            requireNonNullElse(expiryMillis, Mutation.NO_EXPIRY));
  }

  private byte[] readBytes(String name) {
    String text = readString(name);
    if (name.endsWith("Base64")) {
      try {
        return Base64.getDecoder().decode(text);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("field=" + name + ": " + e.getMessage(), e);
      }
    }
    byte[] bytes = text.getBytes(UTF_8);
    // The encoding replaces an unpaired surrogate by '?'.
    if (!text.equals(new String(bytes, UTF_8))) {
      throw new IllegalArgumentException("field=" + name + " has an unpaired surrogate");
    }
    return bytes;
  }

  private String readString(String name) {
    checkToken(name, JsonToken.VALUE_STRING, "a string");
    return parser.getString();
  }

  private long readLong(String name) {
    if (parser.hasToken(JsonToken.VALUE_STRING)) {
      try {
        return Long.parseLong(parser.getString());
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException(
            "field=%s must be a 64-bit integer, but found \"%s\""
                .formatted(name, parser.getString()),
            e);
      }
    }
    checkToken(name, JsonToken.VALUE_NUMBER_INT, "an integer");
    return parser.getLongValue();
  }

  private void checkToken(String name, JsonToken expected, String description) {
    if (parser.currentToken() != expected) {
      String format = parser.currentToken() == JsonToken.VALUE_STRING ? "\"%s\"" : "%s";
      throw new IllegalArgumentException(
          "field=%s must be %s, but found %s"
              .formatted(name, description, format.formatted(parser.getString())));
    }
  }

  private static <T> T checkFirst(String name, @Nullable T previous, T value) {
    if (previous != null) {
      throw new IllegalArgumentException("field=" + name + " repeats an earlier field");
    }
    return value;
  }

  private static <T> T checkPresent(String name, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("field=" + name + " is missing");
    }
    return value;
  }
}

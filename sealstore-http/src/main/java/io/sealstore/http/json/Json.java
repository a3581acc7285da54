package io.sealstore.http.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.Utf16Reader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.LogicalType;

/** Maps records to JSON and back, strictly: nothing in a request is ignored or coerced. */
public final class Json {
  private static final int MAX_NESTING_DEPTH = 8;

  /** Bounds the objects of one request. In Base64, a condition and a write have up to 48 tokens. */
  private static final long MAX_TOKEN_COUNT = 50L * Limits.MAX_TRANSACTION_KEYS;

  private static final int MAX_STRING_LENGTH = 2 * Limits.MAX_VALUE_BYTES;
  private static final int MAX_NAME_LENGTH = 100;
  private static final JsonMapper MAPPER = createMapper();

  private Json() {}

  /**
   * Throws {@link IllegalArgumentException}, with the path of the field, if the body is invalid.
   */
  public static <T> T parseBody(ByteBuffer body, Class<T> type) {
    T result;
    try {
      Reader reader =
          Utf16Reader.openIfUtf16(new ByteArrayInputStream(body.array(), 0, body.limit()));
      result =
          reader == null
              ? MAPPER.readValue(body.array(), 0, body.limit(), type)
              : MAPPER.readValue(reader, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(formatPath(e) + ": " + describeError(e), e);
    }
    if (result == null) {
      throw new IllegalArgumentException("body=null is not an object");
    }
    return result;
  }

  /** Returns one line of JSON. */
  public static byte[] encodeValue(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** Returns a generator that writes nothing between consecutive values. */
  public static JsonGenerator createGenerator(OutputStream output) {
    return MAPPER.writer().withRootValueSeparator("").createGenerator(output);
  }

  private static JsonMapper createMapper() {
    var constraints =
        StreamReadConstraints.builder()
            .maxNestingDepth(MAX_NESTING_DEPTH)
            .maxTokenCount(MAX_TOKEN_COUNT)
            .maxStringLength(MAX_STRING_LENGTH)
            .maxNameLength(MAX_NAME_LENGTH)
            .build();
    var module = new SimpleModule();
    BytesFormat.registerWith(module);
    Int64Format.registerWith(module);
    KeyFormat.registerWith(module);
    return JsonMapper.builder(JsonFactory.builder().streamReadConstraints(constraints).build())
        .addModule(module)
        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
        .withCoercionConfig(
            LogicalType.Textual,
            config ->
                config
                    .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                    .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
        .changeDefaultNullHandling(_ -> JsonSetter.Value.forContentNulls(Nulls.FAIL))
        .changeDefaultPropertyInclusion(
            inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
        .build();
  }

  private static String formatPath(JacksonException error) {
    var path = new StringBuilder("body");
    for (JacksonException.Reference step : error.getPath()) {
      path.append(
          step.getIndex() >= 0 ? "[" + step.getIndex() + "]" : "." + step.getPropertyName());
    }
    return path.toString();
  }

  private static String describeError(JacksonException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown field; expected one of "
          + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
    }
    if (error instanceof InvalidNullException) {
      return "null is not allowed";
    }
    if (error.getCause() instanceof IllegalArgumentException cause) {
      return String.valueOf(cause.getMessage());
    }
    // Jackson's messages for these cases name Java classes.
    String message = error.getOriginalMessage();
    if (message.startsWith("Missing required")) {
      return "the field is required";
    }
    if (message.startsWith("Cannot")
        && error instanceof MismatchedInputException mismatch
        && mismatch.getTargetType() != null) {
      return "expected " + describeType(mismatch.getTargetType());
    }
    return message;
  }

  private static String describeType(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "String" -> "a string";
      case "Integer" -> "an integer";
      case "Boolean" -> "true or false";
      default -> List.class.isAssignableFrom(type) ? "an array" : "an object";
    };
  }
}

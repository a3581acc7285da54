package io.sealstore.http.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.http.server.ErrorCode;
import io.sealstore.http.server.HttpFailure;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Compares {@code openapi.json} with the routes and records that implement it. */
class OpenApiTest {
  private static final JsonNode DOCUMENT =
      JsonMapper.shared().readTree(ApiRoutes.class.getResourceAsStream("openapi.json"));
  private static final JsonNode SCHEMAS = DOCUMENT.at("/components/schemas");

  @Test
  void describesExactlyTheRoutes() {
    List<String> documentedRoutes = new ArrayList<>();
    for (Map.Entry<String, JsonNode> path : DOCUMENT.get("paths").properties()) {
      for (String method : path.getValue().propertyNames()) {
        documentedRoutes.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey());
      }
    }

    assertThat(ApiRoutes.createRoutes(() -> null, Runnable::run, new DeletionBudget(0)))
        .map(route -> route.method() + " " + route.path())
        .containsExactlyInAnyOrderElementsOf(documentedRoutes);
  }

  static Stream<Class<?>> listBodyTypes() {
    return Stream.concat(
        Stream.of(Bodies.class.getDeclaredClasses()),
        Stream.of(HttpFailure.class.getDeclaredClasses()));
  }

  @ParameterizedTest
  @MethodSource("listBodyTypes")
  void describesFieldsOfRecord(Class<?> type) {
    JsonNode schema = SCHEMAS.get(type.getSimpleName());
    List<RecordComponent> components = List.of(type.getRecordComponents());

    assertThat(components)
        .map(RecordComponent::getName)
        .containsExactlyElementsOf(schema.get("properties").propertyNames());
    assertThat(components)
        .filteredOn(component -> !component.getAnnotatedType().isAnnotationPresent(Nullable.class))
        .map(RecordComponent::getName)
        .isEqualTo(readStrings(schema.path("required")));
    for (RecordComponent component : components) {
      assertThat(formatSchemaType(schema.get("properties").get(component.getName())))
          .as(component.getName())
          .isEqualTo(formatJavaType(component.getGenericType()));
    }
  }

  @Test
  void listsEveryErrorCode() {
    assertThat(readStrings(SCHEMAS.at("/ErrorBody/properties/error/enum")))
        .isEqualTo(Stream.of(ErrorCode.values()).map(ErrorCode::toString).toList());
  }

  /**
   * OpenAPI Generator wraps an optional property without a type in JsonNullable, which reads a
   * blank string as absent. It honors x-nullable only beside allOf.
   */
  @Test
  void declaresOptionalBytesNotNullable() {
    List<JsonNode> optionalProperties = new ArrayList<>();
    for (JsonNode schema : SCHEMAS) {
      for (Map.Entry<String, JsonNode> property : schema.path("properties").properties()) {
        if (formatSchemaType(property.getValue()).equals("Bytes")
            && !readStrings(schema.path("required")).contains(property.getKey())) {
          optionalProperties.add(property.getValue());
        }
      }
    }

    assertThat(optionalProperties)
        .contains(SCHEMAS.at("/StoredRecord/properties/value"))
        .allMatch(
            property -> property.has("allOf") && !property.path("x-nullable").asBoolean(true));
  }

  @Test
  void resolvesEveryReference() {
    assertThat(DOCUMENT.findValuesAsString("$ref"))
        .isNotEmpty()
        .allMatch(reference -> DOCUMENT.at(reference.substring(1)).isObject());
  }

  private static String formatSchemaType(JsonNode schema) {
    if (schema.has("$ref")) {
      return schema.get("$ref").asString().replaceFirst(".*/", "");
    }
    if (schema.has("allOf")) {
      return formatSchemaType(schema.at("/allOf/0"));
    }
    if (schema.has("items")) {
      return formatSchemaType(schema.get("items")) + "[]";
    }
    return schema.get("type").asString();
  }

  private static String formatJavaType(Type type) {
    if (type instanceof ParameterizedType list) {
      return formatJavaType(list.getActualTypeArguments()[0]) + "[]";
    }
    String name = ((Class<?>) type).getSimpleName();
    return switch (name) {
      case "byte[]" -> "Bytes";
      case "long", "Long" -> "Int64";
      case "int" -> "integer";
      case "Integer", "Boolean", "String" -> name.toLowerCase(Locale.ROOT);
      case "ErrorCode" -> "string";
      default -> name;
    };
  }

  private static List<String> readStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asString).toList();
  }
}

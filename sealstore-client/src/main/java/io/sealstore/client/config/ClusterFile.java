package io.sealstore.client.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.LogicalType;
import tools.jackson.dataformat.toml.TomlMapper;

/** Converts between a {@link ClusterConfig} and its TOML file. */
final class ClusterFile {
  private ClusterFile() {}

  static ClusterConfig readConfig(Path file) {
    try {
      TomlMapper mapper = createMapper();
      JsonNode tree = mapper.readTree(Files.readString(file));
      checkKeys("", tree, ClusterConfig.class);
      for (int index = 0; index < tree.path("nodes").size(); index++) {
        checkKeys("nodes[" + index + "].", tree.path("nodes").path(index), NodeConfig.class);
      }
      return mapper.treeToValue(tree, ClusterConfig.class);
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          "invalid cluster file="
              + file
              + ": TOML must be UTF-8, but this file has another encoding, such as UTF-16; save it as UTF-8",
          e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read cluster file=" + file + ": " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("invalid cluster file=" + file + ": " + e.getMessage(), e);
    } catch (JacksonException e) {
      throw new IllegalArgumentException(
          "invalid cluster file=" + file + ": " + describeError(e), e);
    }
  }

  static String formatConfig(ClusterConfig config) {
    // The library writes an array of tables on a single line, which an operator cannot edit.
    TomlMapper mapper = createMapper();
    var text =
        new StringBuilder(
            mapper.writeValueAsString(mapper.<ObjectNode>valueToTree(config).without("nodes")));
    for (NodeConfig node : config.nodes()) {
      text.append("\n[[nodes]]\n").append(mapper.writeValueAsString(node));
    }
    return text.toString();
  }

  static void writeConfig(Path file, ClusterConfig config) {
    try {
      Files.writeString(file, formatConfig(config));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write cluster file=" + file + ": " + e, e);
    }
  }

  /** The library would report a misspelled key only as the absence of the correct one. */
  private static void checkKeys(String prefix, JsonNode table, Class<? extends Record> type) {
    List<String> knownKeys =
        Stream.of(type.getRecordComponents())
            .map(component ->
                component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT))
            .toList();
    for (String key : table.propertyNames()) {
      if (!knownKeys.contains(key)) {
        throw new IllegalArgumentException(
            "unknown key=" + prefix + key + "; the known keys are " + knownKeys);
      }
    }
  }

  private static String describeError(JacksonException error) {
    if (error instanceof StreamReadException && error.getLocation() != null) {
      return "TOML syntax error at line=%s, column=%s: %s"
          .formatted(
              error.getLocation().getLineNr(),
              error.getLocation().getColumnNr(),
              error.getOriginalMessage());
    }
    var path = new StringBuilder();
    for (JacksonException.Reference reference : error.getPath()) {
      String name = reference.getPropertyName();
      path.append(
          name == null ? "[" + reference.getIndex() + "]" : (path.isEmpty() ? "" : ".") + name);
    }
    String message =
        error.getCause() instanceof IllegalArgumentException cause
            ? cause.getMessage()
            : error
                .getOriginalMessage()
                .replaceFirst("Missing required creator property.*", "the key is missing");
    return (path.isEmpty() ? "" : path + ": ") + message;
  }

  private static TomlMapper createMapper() {
    return TomlMapper.builder()
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .withCoercionConfig(
            LogicalType.Textual,
            coercion -> coercion.setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .changeDefaultPropertyInclusion(
            inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
        .build();
  }
}

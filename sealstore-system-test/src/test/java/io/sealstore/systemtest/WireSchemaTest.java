package io.sealstore.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.Varint;
import io.sealstore.protocol.message.WireId;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The message records are the wire schema, so this compares them with the released ones. */
class WireSchemaTest {
  private static final String FILE_NAME = "wire-version-" + MessageCodec.WIRE_VERSION + ".txt";

  private final SortedSet<String> declarations = new TreeSet<>();

  @Test
  void equalsReleasedSchema() throws IOException {
    MessageCodec.getMessageTypes().forEach(this::declareType);
    Path actualFile = Files.write(Path.of("target", FILE_NAME), declarations);

    assertThat(actualFile)
        .as(
            "only a change of names keeps wireVersion=%d; see docs/formats.md",
            MessageCodec.WIRE_VERSION)
        .hasSameTextualContentAs(Path.of("src/test/resources/formats", FILE_NAME));
  }

  /** Adds the records and enums that {@code type} consists of, and returns its name. */
  private String declareType(Type type) {
    if (type instanceof ParameterizedType list) {
      return "List<" + declareType(list.getActualTypeArguments()[0]) + ">";
    }
    Class<?> declared = (Class<?>) type;
    String name = declared.getSimpleName();
    if (declared.isEnum()) {
      declarations.add("enum " + name + Arrays.toString(declared.getEnumConstants()));
    } else if (declared.isRecord()) {
      WireId wireId = declared.getAnnotation(WireId.class);
      String prefix = wireId == null ? "record " : "message %03d ".formatted(wireId.value());
      declarations.add(
          Stream.of(declared.getRecordComponents())
              .map(component ->
                  (component.isAnnotationPresent(Varint.class) ? "varint " : "")
                      + declareType(component.getGenericType())
                      + " "
                      + component.getName())
              .collect(joining(", ", prefix + name + "(", ")")));
    }
    return name;
  }
}

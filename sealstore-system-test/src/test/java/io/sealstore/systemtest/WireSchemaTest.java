package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.codec.Forwarded;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.codec.Varint;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.WireId;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The records are the schema of messages and files, so this compares what each supported version
 * sees of them with its stored schema. A change without {@code @Since} alters an earlier version.
 */
class WireSchemaTest {
  /** The records that are stored in files or in the log. Most are in inaccessible classes. */
  private static final List<String> STORED_TYPE_NAMES =
      List.of(
          "log.disk.Envelope$Body",
          "log.layout.paxos.AcceptorState",
          "log.storage.file.FileIndex$Stored",
          "log.storage.file.LogFile$Header",
          "log.storage.file.ProgressFile$Progress",
          "log.storage.file.StoredState",
          "server.identity.OwnerFile$Contents",
          "tools.backup.BackupManifest",
          "transaction.checkpoint.ArchiveEntries$ArchiveHeader",
          "transaction.checkpoint.CheckpointCatalog$AnchorContents",
          "transaction.file.BlockIndex",
          "transaction.file.VerdictPage");

  private final SortedSet<String> declarations = new TreeSet<>();

  static IntStream listVersions() {
    return IntStream.rangeClosed(VersionRange.SUPPORTED.lowest(), VersionRange.SUPPORTED.highest());
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void equalsReleasedSchema(int version) throws Exception {
    List<Class<?>> types = new ArrayList<>(MessageCodec.getMessageTypes());
    for (String name : STORED_TYPE_NAMES) {
      types.add(Class.forName("io.sealstore." + name));
    }
    for (Class<?> type : types) {
      if (VersionRange.getFirstVersion(type) <= version) {
        declareType(type, version);
      }
    }
    String fileName = "wire-version-" + version + ".txt";
    Path actualFile = Files.write(Path.of("target", fileName), declarations);

    assertThat(actualFile)
        .as("only a change of names keeps version=%d; see docs/formats.md", version)
        .hasSameTextualContentAs(Path.of("src/test/resources/formats", fileName));
  }

  /** Adds the records and enums that {@code type} consists of, and returns its name. */
  private String declareType(Type type, int version) throws NoSuchFieldException {
    if (type instanceof ParameterizedType list) {
      return "List<" + declareType(list.getActualTypeArguments()[0], version) + ">";
    }
    Class<?> declared = (Class<?>) type;
    String name = declared.getSimpleName();
    if (declared.isEnum()) {
      declarations.add("enum " + name + RecordCodec.listConstants(declared, version));
    } else if (declared.isRecord()) {
      WireId wireId = declared.getAnnotation(WireId.class);
      String prefix = wireId == null ? "record " : "message %03d ".formatted(wireId.value());
      var declaration = new StringJoiner(", ", prefix + name + "(", ")");
      for (RecordComponent component : declared.getRecordComponents()) {
        if (VersionRange.getFirstVersion(component) <= version) {
          declaration.add(
              (component.isAnnotationPresent(Varint.class) ? "varint " : "")
                  + (component.isAnnotationPresent(Forwarded.class) ? "forwarded " : "")
                  + declareType(component.getGenericType(), version)
                  + " "
                  + component.getName());
        }
      }
      declarations.add(declaration.toString());
    }
    return name;
  }
}

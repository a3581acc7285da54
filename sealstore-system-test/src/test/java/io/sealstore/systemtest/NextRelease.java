package io.sealstore.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.LayoutMessage;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/**
 * An installation of the version after this build's. It replaces three classes, so that its
 * heartbeats and pings have one more component, and shares all other jars.
 */
final class NextRelease {
  static final int VERSION = VersionRange.SUPPORTED.highest() + 1;

  private final Path rootDirectory = Path.of("..").toAbsolutePath();
  private final Path directory;

  NextRelease(Path directory) throws IOException {
    this.directory = directory;
    Files.createDirectories(directory.resolve("bin"));
    for (Path file : listFiles(rootDirectory.resolve("bin"))) {
      Files.copy(file, directory.resolve("bin").resolve(file.getFileName()));
    }
    Path libraryDirectory = Files.createDirectories(directory.resolve("lib"));
    List<String> jarNames = new ArrayList<>(List.of("next.jar"));
    for (Path file : listFiles(rootDirectory.resolve("sealstore-cli/target/lib"))) {
      String name = file.getFileName().toString();
      if (name.endsWith(".jar")) {
        jarNames.add(name);
      }
      if (name.endsWith(".jar") || name.equals("native")) {
        Files.createSymbolicLink(libraryDirectory.resolve(name), file);
      }
    }
    Files.writeString(libraryDirectory.resolve("jars.txt"), String.join(" ", jarNames) + "\n");
    buildJar(libraryDirectory.resolve("next.jar"));
  }

  CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    ProcessBuilder builder = CommandResult.createCommand(arguments);
    builder.command().set(0, directory.resolve("bin/sealstore").toString());
    return CommandResult.runProcess(builder);
  }

  private void buildJar(Path jarFile) throws IOException {
    Path classDirectory = directory.resolve("classes");
    runTool(
        "javac",
        "-proc:none",
        "--class-path=" + System.getProperty("java.class.path"),
        "-d",
        classDirectory,
        copySource(
            VersionRange.class,
            "new VersionRange\\(\\d+, \\d+\\)",
            "new VersionRange(%d, %d)".formatted(VERSION - 1, VERSION)),
        addComponent(LayoutMessage.Heartbeat.class),
        addComponent(ClientMessage.Ping.class));
    runTool("jar", "--create", "--file=" + jarFile, "-C", classDirectory, ".");
  }

  /** The former constructor remains for the unchanged classes, and sets the new component. */
  private Path addComponent(Class<?> type) throws IOException {
    String name = type.getSimpleName();
    return copySource(
        type.getEnclosingClass(),
        "record " + name + "\\(([^)]*)\\)(\\s+implements \\w+ \\{)",
        "record %s($1, @io.sealstore.protocol.codec.Since(value = %d, isIgnorable = true) String extension)$2 public %s($1) { this(%s, \"next\"); }"
            .formatted(
                name,
                VERSION,
                name,
                Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getName)
                    .collect(joining(", "))));
  }

  private Path copySource(Class<?> type, String regex, String replacement) throws IOException {
    String source =
        Files.readString(
            rootDirectory.resolve(
                "sealstore-protocol/src/main/java/" + type.getName().replace('.', '/') + ".java"));
    assertThat(source).containsPattern(regex);
    return Files.writeString(
        directory.resolve(type.getSimpleName() + ".java"), source.replaceFirst(regex, replacement));
  }

  private static void runTool(String name, Object... arguments) {
    String[] texts = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, texts))
        .as("exit code of %s", name)
        .isZero();
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.sorted().toList();
    }
  }
}

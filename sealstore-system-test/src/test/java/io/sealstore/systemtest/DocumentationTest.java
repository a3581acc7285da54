package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalTopology;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Executes the examples in the manual. */
@ExtendWith(SharedCluster.class)
class DocumentationTest {
  static final Path ROOT_DIRECTORY =
      Path.of(System.getProperty("sealstore.launcher")).getParent().getParent();

  /** A fragment can use these names. Those that it declares itself hide them. */
  private static final String JAVA_TEMPLATE =
      """
      import io.sealstore.*;
      import io.sealstore.client.*;
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;

      class Examples {
        static final byte[] FREE = {0}, HELD = {1}, SOLD = {2}, hold = {3};
        static final String holdId = "hold-1";
        static final Key seat = Key.of("seat", "event-42/section-A", "row-01/seat-17");
        static final Key stock = Key.of("stock", "event-42");
        static final Path configFile = Path.of("cluster.toml");
        static final ClientConfig config = ClientConfig.load(configFile);
        static final SealstoreClient client = SealstoreClient.connect(config);
        static Transaction tx;
        static VersionedRecord record;

        static void runExample(Runnable example) {
          client.runTransaction(setup -> {
            setup.put(seat, FREE);
            setup.addToCounter(stock, 100, 0);
            return true;
          });
          record = client.runReadOnly(setup -> setup.getRecord(seat)).value().orElseThrow();
          tx = client.beginTransaction();
          example.run();
          tx.commit();
          System.out.println("seat=" + client.runReadOnly(check -> check.get(seat)).value().orElseThrow()[0]);
        }

        public static void main(String[] arguments) {
          CALLS
        }
      }
      """;

  private final ProcessCluster cluster;

  DocumentationTest(ProcessCluster cluster) {
    this.cluster = cluster;
  }

  /** A comment line is expected output, in which "…" is any text and positions can differ. */
  @ParameterizedTest
  @ValueSource(strings = {"docs/http-api.md", "docs/monitoring.md"})
  void runsShellExamples(String page) throws Exception {
    var script = new StringBuilder("set -eu\n");
    List<String> expectedPatterns = new ArrayList<>();
    for (String line : String.join("", readCodeBlocks(page, "sh")).lines().toList()) {
      if (line.startsWith("# ")) {
        expectedPatterns.add(
            Pattern.quote(line.substring(2))
                .replace("…", "\\E.*\\Q")
                .replaceAll("\"\\d{4,}\"", Matcher.quoteReplacement("\\E\"[1-9]\\d*\"\\Q")));
      }
      script.append(line.startsWith("# ") ? "echo" : line).append('\n');
    }
    var command = new ProcessBuilder("bash", "-c", script.toString());
    command.environment().put("URL", HttpEndpoint.ofNode(cluster, "gateway-1").url());

    String output = CommandResult.runProcess(command).assertSuccess();

    assertThat(output.lines().filter(line -> !line.isEmpty()).toList())
        .isNotEmpty()
        .zipSatisfy(expectedPatterns, (line, pattern) -> assertThat(line).matches(pattern));
  }

  /** Runs the commands that keep a cluster, on free ports. */
  @Test
  void runsReadmeCommands(@TempDir Path directory) throws Exception {
    String script =
        readCodeBlocks("README.md", "sh").stream()
            .filter(block -> block.contains("local start"))
            .collect(Collectors.joining());
    assertThat(runClusterScript(script, directory))
        .containsSubsequence("Committed at", "\nfree\n", "Available:         yes", "Stopped 11");
  }

  @Test
  void runsTutorial(@TempDir Path directory) throws Exception {
    String page = "docs/tutorial.md";
    Files.createSymbolicLink(directory.resolve("python"), ROOT_DIRECTORY.resolve("python"));
    Files.writeString(directory.resolve("booking.py"), readCodeBlocks(page, "python").getFirst());
    assertThat(runClusterScript(String.join("", readCodeBlocks(page, "sh")), directory))
        .containsSubsequence(readCodeBlocks(page, "text").getFirst(), "Stopped 11");
  }

  private static String runClusterScript(String script, Path directory) throws Exception {
    Files.createSymbolicLink(directory.resolve("bin"), ROOT_DIRECTORY.resolve("bin"));
    try (var scriptCluster =
        new ProcessCluster(directory.resolve("my-cluster"), LocalTopology.createDefault(1))) {
      String start = "local start --base-port " + scriptCluster.getBasePort();
      var command = new ProcessBuilder("bash", "-ec", script.replace("local start", start));
      return CommandResult.runProcess(command.directory(directory.toFile())).assertSuccess();
    }
  }

  @ParameterizedTest
  @CsvSource({"README.md, seat=1", "docs/client.md, seat=2"})
  void runsJavaExamples(String page, String expectedOutput, @TempDir Path directory)
      throws Exception {
    String calls =
        readCodeBlocks(page, "java").stream()
            .map(block -> "runExample(() -> {\n" + block + "});\n")
            .collect(Collectors.joining());
    Files.writeString(directory.resolve("Examples.java"), JAVA_TEMPLATE.replace("CALLS", calls));
    Files.copy(cluster.getClusterFile(), directory.resolve("cluster.toml"));

    String output = runJava(directory, "--source", "17", "Examples.java");

    assertThat(output).startsWith("true at ").contains("seat=1", expectedOutput);
  }

  /** Runs a JVM with the libraries of the launcher, and returns its output. */
  static String runJava(Path directory, String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(arguments));
    var builder = new ProcessBuilder(command).directory(directory.toFile());
    builder
        .environment()
        .put(
            "CLASSPATH",
            ROOT_DIRECTORY.resolve("examples/booking-service/target/classes")
                + File.pathSeparator
                + ROOT_DIRECTORY.resolve("sealstore-cli/target/lib/*"));
    return CommandResult.runProcess(builder).assertSuccess();
  }

  static List<String> readCodeBlocks(String page, String language) throws IOException {
    return findMatches(page, "(?s)```" + language + "\n(.*?)```");
  }

  private static List<String> findMatches(String page, String regex) throws IOException {
    String text = Files.readString(ROOT_DIRECTORY.resolve(page));
    List<String> matches =
        Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
    assertThat(matches).as("matches of regex=%s in page=%s", regex, page).isNotEmpty();
    return matches;
  }
}

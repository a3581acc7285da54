package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Lints and packs the TypeScript client, and runs its tests on the installed archive. */
@ExtendWith(SharedCluster.class)
class TypeScriptClientTest {
  private static final String INSTALL_SCRIPT =
      """
      cp -R "$SOURCE" source
      (cd source && npm ci --no-audit && npm run lint && npm pack --pack-destination ..)
      echo '{}' >package.json
      npm install --offline --no-audit ./*.tgz
      cp -R source/test test
      """;

  @TempDir private static Path projectDirectory;

  @BeforeAll
  static void installPackage() throws Exception {
    runScript(
        INSTALL_SCRIPT,
        Map.of("SOURCE", DocumentationTest.ROOT_DIRECTORY.resolve("typescript").toString()));
  }

  @Test
  void passesItsTests(ProcessCluster cluster) throws Exception {
    String url = HttpEndpoint.ofNode(cluster, "gateway-1").url();
    PythonClientTest.createFeed(cluster, "typescript-feed");

    assertThat(runScript("node --test test/*.test.mjs", Map.of("SEALSTORE_URL", url)))
        .containsPattern("pass [1-9]\\d*");
  }

  @Test
  void passesConformanceCases(ProcessCluster cluster) throws Exception {
    Files.copy(
        ClientConformance.DIRECTORY.resolve("driver.mjs"), projectDirectory.resolve("driver.mjs"));
    var builder = new ProcessBuilder("node", "driver.mjs").directory(projectDirectory.toFile());
    builder.environment().put("SEALSTORE_URL", HttpEndpoint.ofNode(cluster, "gateway-1").url());

    ClientConformance.checkProcess(builder);
  }

  @Test
  void runsExampleWithTls(@TempDir Path directory) throws Exception {
    Files.writeString(
        projectDirectory.resolve("example.mjs"),
        DocumentationTest.readCodeBlocks("docs/typescript.md", "js").getFirst());
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0))) {
      CommandResult.runCommand(
              Stream.concat(Stream.of(cluster.getStartArguments()), Stream.of("--tls")).toArray())
          .assertSuccess();
      Map<String, String> environment =
          Map.of(
              "SEALSTORE_URL",
              "https://" + cluster.getNode("gateway-1").httpAddress(),
              "SEALSTORE_CREDENTIALS",
              directory.resolve("credentials").toString());

      assertThat(runScript("node example.mjs", environment)).isEqualTo("true\nhold 8231\n");
    }
  }

  private static String runScript(String script, Map<String, String> environment) throws Exception {
    var builder = new ProcessBuilder("bash", "-ec", script).directory(projectDirectory.toFile());
    builder.environment().putAll(environment);
    return CommandResult.runProcess(builder).assertSuccess();
  }
}

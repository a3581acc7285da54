package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Runs the tests and examples of the Python client against a cluster of processes. */
@ExtendWith(SharedCluster.class)
class PythonClientTest {
  private final String url;

  PythonClientTest(ProcessCluster cluster) {
    url = HttpEndpoint.ofNode(cluster, "gateway-1").url();
  }

  @Test
  void passesItsTests(ProcessCluster cluster) throws Exception {
    createFeed(cluster, "python-feed");
    CommandResult result = runPython(url, "-m", "unittest", "discover", "python/tests");

    result.assertSuccess();
    assertThat(result.errorOutput()).containsPattern("Ran [1-9]\\d* tests");
  }

  @Test
  void passesConformanceCases() throws Exception {
    ClientConformance.checkProcess(
        createPython(url, ClientConformance.DIRECTORY.resolve("driver.py").toString()));
  }

  @Test
  void runsExamples() throws Exception {
    String program = DocumentationTest.readCodeBlocks("docs/python.md", "python").getFirst();

    assertThat(runPython(url, "-c", program).assertSuccess()).isEqualTo("True\nb'hold 8231'\n");
    assertThat(runPython(url, "examples/python/transfer.py", url).assertSuccess())
        .isEqualTo("Balances: 80 120\n");
  }

  /** Creates the feed {@code name}, of the table {@code name}. */
  static void createFeed(ProcessCluster cluster, String name) throws Exception {
    CommandResult.runCommand(
            "feed", "create", name, "--table", name, "--config", cluster.getClusterFile())
        .assertSuccess();
  }

  static CommandResult runPython(String url, String... arguments) throws Exception {
    return CommandResult.runProcess(createPython(url, arguments));
  }

  private static ProcessBuilder createPython(String url, String... arguments) {
    var builder = new ProcessBuilder("python3", "-B");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("PYTHONPATH", "python");
    builder.environment().put("SEALSTORE_URL", url);
    return builder.directory(DocumentationTest.ROOT_DIRECTORY.toFile());
  }
}

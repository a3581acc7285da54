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
  void passesItsTests() throws Exception {
    CommandResult result = runPython(url, "-m", "unittest", "discover", "python/tests");

    result.assertSuccess();
    assertThat(result.errorOutput()).containsPattern("Ran [1-9]\\d* tests");
  }

  @Test
  void runsExamples() throws Exception {
    String program = DocumentationTest.readCodeBlocks("docs/python.md", "python").getFirst();

    assertThat(runPython(url, "-c", program).assertSuccess()).isEqualTo("True\nb'hold 8231'\n");
    assertThat(runPython(url, "examples/python/transfer.py", url).assertSuccess())
        .isEqualTo("Balances: 80 120\n");
  }

  static CommandResult runPython(String url, String... arguments) throws Exception {
    var builder = new ProcessBuilder("python3", "-B");
    builder.command().addAll(List.of(arguments));
    builder.environment().put("PYTHONPATH", "python");
    builder.environment().put("SEALSTORE_URL", url);
    return CommandResult.runProcess(builder.directory(DocumentationTest.ROOT_DIRECTORY.toFile()));
  }
}

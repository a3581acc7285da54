package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("The demo selects free ports, which PortRanges may have reserved for another test.")
class DemoTest {
  /** The demo sizes itself by the processor count, so the option keeps it small. */
  @Test
  void runsDemoAndDeletesItsCluster() throws Exception {
    ProcessBuilder command = CommandResult.createCommand("demo");
    command.environment().put("SEALSTORE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=2");

    CommandResult result = CommandResult.runProcess(command);

    assertThat(result.assertSuccess()).containsPattern("audit +passed");
    Matcher directory = Pattern.compile("Starting 11 nodes in (.+)").matcher(result.errorOutput());
    assertThat(directory.find()).isTrue();
    assertThat(Path.of(directory.group(1))).doesNotExist();
  }
}

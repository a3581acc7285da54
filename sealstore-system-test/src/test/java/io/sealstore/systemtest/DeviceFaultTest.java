package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runProcess;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the checks that put a cluster on ext4 on a loop device (docs/fault-testing.md). */
@Execution(ExecutionMode.CONCURRENT)
class DeviceFaultTest {
  @ParameterizedTest
  @CsvSource({
    "write-error-check, data=ordered",
    "write-error-check, data=journal",
    "device-damage-check, data=ordered",
    "device-damage-check, data=journal",
    "power-loss-check, data=ordered",
    "power-loss-check, data=journal"
  })
  void keepsCommits(String scriptName, String mountOptions) throws Exception {
    assumeTrue(Files.isWritable(Path.of("/dev/loop-control")), "a loop device needs root");
    Path launcher = Path.of(System.getProperty("sealstore.launcher"));
    var check =
        new ProcessBuilder(
            launcher.resolveSibling("../scripts/" + scriptName).toString(),
            String.valueOf(PortRanges.reserveRange()),
            launcher.toString(),
            mountOptions);

    assertThat(runProcess(check).assertSuccess())
        .contains("Passed with mount_options=" + mountOptions);
  }
}

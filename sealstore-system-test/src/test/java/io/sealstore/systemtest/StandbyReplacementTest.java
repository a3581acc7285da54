package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A primary with two standbys, one after the other. */
@Timeout(600)
class StandbyReplacementTest {
  @TempDir Path directory;

  @Test
  void releasesPreviousStandbyBeforePrimaryDropsIt() throws Exception {
    try (var east = createCluster("east");
        var west = createCluster("west");
        var north = createCluster("north")) {
      east.startNodes();
      launchStandby(west);
      launchStandby(north);
      runStandby(west, "start", "--primary=" + east.getClusterFile()).assertSuccess();

      // West answers, but cannot store a layout.
      west.killNode("storage-1");
      CommandResult start = runStandby(north, "start", "--primary=" + east.getClusterFile());
      assertThat(start.exitCode()).as(start.errorOutput()).isEqualTo(3);
      runStandby(north, "promote").assertFailure("still has its previous standby");
      assertThat(
              runCommand("table", "quota", "seat", "--bytes=1", "--config=" + east.getClusterFile())
                  .assertUnconfirmed())
          .contains("previous-standby/*");
      west.startNodes();
      runStandby(north, "start", "--primary=" + east.getClusterFile()).assertSuccess();
      north.killNode("storage-1");
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThat(runStandby(east, "stop").exitCode()).isEqualTo(3);
      }
      north.startNodes();
      runStandby(east, "stop").assertSuccess();
      east.killNodes();

      for (ProcessCluster standby : new ProcessCluster[] {west, north}) {
        runStandby(standby, "promote", "--force", "--confirm-primary-stopped")
            .assertFailure("has given up this standby");
      }
    }
  }

  private ProcessCluster createCluster(String name) throws Exception {
    return new ProcessCluster(directory.resolve(name), LocalTopology.createDefault(0));
  }

  private static void launchStandby(ProcessCluster cluster) throws Exception {
    runCommand(
            Stream.concat(Stream.of(cluster.getStartArguments()), Stream.of("--for-standby"))
                .toArray())
        .assertSuccess();
  }

  private static CommandResult runStandby(ProcessCluster cluster, String command, String... options)
      throws Exception {
    Stream<String> prefix = Stream.of("standby", command, "--config=" + cluster.getClusterFile());
    return runCommand(Stream.concat(prefix, Stream.of(options)).toArray());
  }
}

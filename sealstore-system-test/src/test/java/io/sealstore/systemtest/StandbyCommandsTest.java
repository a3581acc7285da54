package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.client.ClientConfig;
import io.sealstore.tools.backup.BackupSeries;
import io.sealstore.tools.backup.ContinuousBackup;
import io.sealstore.tools.bulk.Progress;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands at a standby, which waiting would not help. */
@Timeout(300)
class StandbyCommandsTest {
  @TempDir static Path directory;
  private static ProcessCluster standby;

  @BeforeAll
  static void startStandby() throws Exception {
    standby = new ProcessCluster(directory.resolve("standby"), LocalTopology.createDefault(0));
    runCommand(
            Stream.concat(Stream.of(standby.getStartArguments()), Stream.of("--for-standby"))
                .toArray())
        .assertSuccess();
  }

  @AfterAll
  static void stopStandby() throws Exception {
    standby.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"access", "table"})
  void refusesListsWithoutWaitingForTimeout(String command) throws Exception {
    CommandResult result = runCommand(command, "list", "--config", standby.getClusterFile());

    result.assertFailure("run this command on the primary");
    assertThat(result.errorOutput()).doesNotContain("TIMEOUT");
  }

  @Test
  void continuousBackupExitsAtStandbyOfOtherLog() throws Exception {
    Path series = Files.createDirectory(directory.resolve("series"));
    Files.createFile(series.resolve("continuous.lock"));
    try (var former = ProcessCluster.startCluster(directory.resolve("former"), 0)) {
      former
          .runSubcommand("backup", "--no-verify", "--to", series.resolve("generation-000000001"))
          .assertSuccess();
    }
    var progress =
        new Progress() {
          @Override
          public void printLine(String text) {
            assertThat(text).doesNotContain("Waiting until the cluster is the primary");
          }
        };
    var backup =
        new ContinuousBackup(
            () -> ClientConfig.load(standby.getClusterFile()),
            new BackupSeries(series),
            ContinuousBackup.Settings.ofRetention(Duration.ofHours(1)),
            progress);

    assertThatThrownBy(backup::runBackup).hasMessageContaining("use a new directory");
  }
}

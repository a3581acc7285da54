package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.ClientConfig;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.RestoreAdmin;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The continuous backup of an adopted log. The backups of version 0.2.0 name no log. */
class LegacySeriesTest {
  /** A restore starts its log here in July 2026. */
  private static final long RESTORED_OFFSET = 1L << 41;

  @TempDir Path directory;
  @TempDir Path series;
  private ProcessCluster cluster;

  @BeforeEach
  void startLegacyCluster() throws Exception {
    cluster = FormatSample.extractArchive("2", directory).createCluster(directory);
    cluster.startNodes();
    Files.createFile(series.resolve("continuous.lock"));
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.close();
  }

  /** Offsets cannot tell the source of a backup from a cluster that was restored from it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesSeriesFromBeforeAdoption(boolean hasRestoredOffsets) throws Exception {
    Files.move(directory.resolve("backup"), series.resolve("generation-000000001"));
    if (hasRestoredOffsets) {
      try (var admin = new ClusterAdmin(ClientConfig.load(cluster.getClusterFile()))) {
        new RestoreAdmin(admin, ProcessCluster.TIMEOUT).advanceOffsets(RESTORED_OFFSET, () -> {});
      }
    }
    trimLog();

    assertThat(readBackupOutcome()).contains("holds a backup of another log");
    assertThat(series.resolve("generation-000000001")).exists();
  }

  @Test
  void startsGenerationAfterTrimOfSameLog() throws Exception {
    cluster.runSubcommand("backup", "--to", series.resolve("generation-000000001")).assertSuccess();
    trimLog();

    assertThat(readBackupOutcome()).contains("generation-000000002 has");
  }

  private void trimLog() throws Exception {
    cluster.runSubcommand("put", "seat", "a", "--value", "sold").assertSuccess();
    cluster.runSubcommand("checkpoint").assertSuccess();
  }

  private String readBackupOutcome() throws Exception {
    Path clusterFile = cluster.getClusterFile();
    Process backup =
        CommandResult.createCommand(
                "backup", "--config", clusterFile, "--to", series, "--continuous", "--retention", 0)
            .start();
    try {
      return backup
          .errorReader()
          .lines()
          .filter(line -> line.contains("another log") || line.contains("lastPosition="))
          .findFirst()
          .orElseThrow();
    } finally {
      backup.destroyForcibly().waitFor();
    }
  }
}

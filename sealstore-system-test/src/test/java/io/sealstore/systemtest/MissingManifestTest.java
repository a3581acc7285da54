package io.sealstore.systemtest;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The newest generation of a backup has lost its manifest, and no marker shows that it had one. */
class MissingManifestTest {
  @TempDir Path directory;
  private Path series;
  @AutoClose private ProcessCluster target;

  @BeforeEach
  void createSeriesAndTarget() throws Exception {
    series = directory.resolve("series");
    try (var source = ProcessCluster.startCluster(directory.resolve("source"), 0)) {
      for (int number = 1; number <= 2; number++) {
        source.runSubcommand("put", "seat", number, "--value=sold").assertSuccess();
        Path generation = series.resolve("generation-00000000" + number);
        source.runSubcommand("backup", "--to", generation).assertSuccess();
      }
    }
    Files.createFile(series.resolve("continuous.lock"));
    Files.createFile(series.resolve("retention.lock"));
    target = ProcessCluster.startCluster(directory.resolve("target"), 0);
  }

  @Test
  void restoresNoOlderGenerationWithoutCompletionMarker() throws Exception {
    Files.delete(series.resolve("generation-000000002/manifest"));

    target.runSubcommand("restore", "--from", series).assertFailure("manifest is missing");
  }

  /** Version 0.3.0 marked the finished generations instead of the unfinished one. */
  @Test
  void skipsOnlyUnfinishedGenerationOfVersion3() throws Exception {
    Files.createFile(series.resolve("generation-000000001/completed"));
    Path marker = Files.createFile(series.resolve("generation-000000002/completed"));
    Files.delete(series.resolve("generation-000000002/manifest"));
    target.runSubcommand("restore", "--from", series).assertFailure("manifest is missing");

    Files.delete(marker);

    CommandResult.runCommand("verify-backup", "--from", series).assertSuccess();
    target.runSubcommand("restore", "--from", series).assertSuccess();
    target.runSubcommand("get", "seat", 1).assertSuccess();
  }
}

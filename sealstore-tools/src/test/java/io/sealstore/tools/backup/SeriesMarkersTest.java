package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeriesMarkersTest {
  @TempDir Path directory;

  @Test
  void deletesUnfinishedGenerationOfVersion3ButNoneThatLostItsManifest() throws IOException {
    Path intact = createGeneration(1, "checkpoint", "manifest", "completed");
    Path damaged = createGeneration(2, "checkpoint", "completed");
    Path unfinished = createGeneration(3, "checkpoint");

    new BackupSeries(directory).deleteIncompleteGenerations();
    Path damagedAfterUpgrade = createGeneration(4, "checkpoint");
    new BackupSeries(directory).deleteIncompleteGenerations();

    assertThat(unfinished).doesNotExist();
    assertThat(intact).exists();
    assertThat(damaged).exists();
    assertThat(damagedAfterUpgrade).exists();
  }

  @Test
  void locksCopyOfGenerationsOnlyIfOneHasManifest() throws IOException {
    var series = new BackupSeries(directory);
    createGeneration(1, "checkpoint");
    assertThatThrownBy(series::lockDirectory).hasMessageContaining("neither empty nor");
    createGeneration(2, "checkpoint", "manifest");

    series.lockDirectory().close();

    assertThat(directory.resolve("continuous.lock")).exists();
  }

  private Path createGeneration(int number, String... fileNames) throws IOException {
    Path generation = Files.createDirectory(directory.resolve("generation-00000000" + number));
    for (String fileName : fileNames) {
      Files.createFile(generation.resolve(fileName));
    }
    return generation;
  }
}

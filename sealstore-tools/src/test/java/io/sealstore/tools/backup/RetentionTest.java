package io.sealstore.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionTest {
  /** Version 1, without a checkpoint. */
  private static final byte[] EMPTY_ANCHOR = {1, 0, 0, 0, 0};

  private static final Duration RETENTION = Duration.ofDays(7);

  @TempDir Path directory;
  private final Instant now = Instant.now();
  private final List<BackupDirectory> generations = new ArrayList<>();

  @Test
  void keepsRetentionAfterClusterClocksJumpAhead() throws IOException {
    addGeneration(/* firstDay= */ -12, /* lastWriteDay= */ -8);
    addGeneration(/* firstDay= */ -8, /* lastWriteDay= */ -4);
    addGeneration(/* firstDay= */ -4, /* lastWriteDay= */ 0);

    assertThat(countObsoleteGenerations(/* clusterDay= */ 365)).isOne();
  }

  @Test
  void keepsPredecessorOfGenerationThatBeganWhileClocksWereBehind() throws IOException {
    addGeneration(/* firstDay= */ -8, /* lastWriteDay= */ -1);
    addGeneration(/* firstDay= */ -365, /* lastWriteDay= */ 0);

    assertThat(countObsoleteGenerations(/* clusterDay= */ 0)).isZero();
  }

  @Test
  void deletesGenerationWhoseTimesAreAhead() throws IOException {
    addGeneration(/* firstDay= */ -20, /* lastWriteDay= */ 365);
    addGeneration(/* firstDay= */ 365, /* lastWriteDay= */ -8);
    addGeneration(/* firstDay= */ -8, /* lastWriteDay= */ 0);

    assertThat(countObsoleteGenerations(/* clusterDay= */ 0)).isEqualTo(2);
  }

  @Test
  void keepsRetentionBeforeLastCommit() throws IOException {
    addGeneration(/* firstDay= */ -20, /* lastWriteDay= */ -15);
    addGeneration(/* firstDay= */ -15, /* lastWriteDay= */ 0);

    assertThat(countObsoleteGenerations(/* clusterDay= */ -10)).isZero();
  }

  private int countObsoleteGenerations(int clusterDay) throws IOException {
    return new Retention.HostClock()
        .createRetention(toMillis(clusterDay), RETENTION)
        .countObsoleteGenerations(generations);
  }

  private void addGeneration(int firstDay, int lastWriteDay) throws IOException {
    var generation =
        new BackupDirectory(Files.createDirectory(directory.resolve("g" + generations.size())));
    Files.createFile(generation.getCheckpointFile());
    generation.writeManifest(
        new BackupManifest(
            1,
            "cluster",
            1,
            1,
            EMPTY_ANCHOR,
            0,
            List.of(),
            LogSummary.createForTimes(1, toMillis(firstDay), toMillis(firstDay)),
            toMillis(firstDay),
            0,
            Witness.NONE,
            /* endsInRestore= */ false,
            List.of()));
    Files.setLastModifiedTime(
        generation.path().resolve("manifest"), FileTime.fromMillis(toMillis(lastWriteDay)));
    generations.add(generation);
  }

  private long toMillis(int day) {
    return now.plus(Duration.ofDays(day)).toEpochMilli();
  }
}

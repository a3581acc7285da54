package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Position;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The second restore of a backup runs on clocks that read a time before the first. */
class RestoreWithSlowClockTest {
  @TempDir Path directory;

  @Test
  void refusesPositionsWithLogIdOfEarlierRestore() throws Exception {
    Path backup = directory.resolve("backup");
    try (var source = ProcessCluster.startCluster(directory.resolve("source"), 0)) {
      source.runSubcommand("put", "seat", "1", "--value=sold").assertSuccess();
      source.runSubcommand("backup", "--to", backup).assertSuccess();
    }
    Position storedPosition;
    long storedLogId;
    try (var first = ProcessCluster.startCluster(directory.resolve("first"), 0);
        var client = first.connectClient()) {
      first.runSubcommand("restore", "--from", backup).assertSuccess();
      storedPosition = client.fetchLatestPosition();
      storedLogId = client.getAsyncClient().getLogId();
    }
    var clock = new ShiftedClock(directory.resolve("clock"));
    clock.setOffset(Duration.ofHours(-1));

    try (var second =
        new ProcessCluster(directory.resolve("second"), LocalTopology.createDefault(0))) {
      clock.runCommand(second.getStartArguments()).assertSuccess();
      second.runSubcommand("restore", "--from", backup).assertSuccess();

      try (var client = second.connectClient()) {
        Position position = client.fetchLatestPosition();
        assertThat(position.value()).isLessThan(storedPosition.value());
        var feed =
            client.openChangeFeed(TransactionOptions.DEFAULT, position, storedLogId, Set.of());
        assertThatThrownBy(feed::readPage).hasMessageContaining("logId=" + storedLogId);
      }
    }
  }
}

package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore that does not hold the cluster's fence changes nothing. */
class RestoreFenceTest {
  @TempDir Path directory;

  @Test
  void refusesRecordsOfFormerRestore() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      cluster.runSubcommand("put", "seat", "a", "--value", "sold").assertSuccess();

      try (var writer = new BulkWriter(ClientConfig.load(cluster.getClusterFile()), (_, _) -> {})) {
        writer.requireFence(-100);
        writer.addRecord(
            new BulkRecord(Key.of("seat", "a"), "free".getBytes(UTF_8), Mutation.NO_EXPIRY));
        assertThatThrownBy(writer::finishWrites).hasRootCauseInstanceOf(NotAppliedException.class);
      }

      assertThat(cluster.runSubcommand("get", "seat", "a").output()).contains("sold");
    }
  }

  /** Two empty files of the backup become FIFOs, at which the restore's first pass waits. */
  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesNoGapIfClientCommitsFirst() throws Exception {
    Path backup = directory.resolve("backup");
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0);
        var executor = Executors.newSingleThreadExecutor()) {
      cluster.runSubcommand("backup", "--to", backup).assertSuccess();
      cluster.runSubcommand("backup", "--to", backup).assertSuccess();
      List<Path> files = List.of(backup.resolve("checkpoint"), backup.resolve("log-000001"));
      for (Path file : files) {
        assertThat(file).isEmptyFile();
        Files.delete(file);
        CommandResult.runProcess(new ProcessBuilder("mkfifo", file.toString())).assertSuccess();
      }

      Future<CommandResult> restore =
          executor.submit(() -> cluster.runSubcommand("restore", "--from", backup));
      Files.newOutputStream(files.getFirst()).close();
      cluster.runSubcommand("put", "seat", "a", "--value", "sold").assertSuccess();
      Files.newOutputStream(files.getLast()).close();

      restore.get().assertFailure("nothing was restored");
      try (var client = cluster.connectClient()) {
        assertThat(client.fetchLatestPosition().getOffset()).isLessThan(1000);
      }
    }
  }
}

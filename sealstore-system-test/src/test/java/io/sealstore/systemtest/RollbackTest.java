package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The data directories of a stopped cluster are replaced by copies from before a sale (rule 16).
 */
class RollbackTest {
  private static final Key SEAT = Key.of("seat", "17");
  private static final TransactionOptions SHORT_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(3));

  @TempDir Path directory;
  @AutoClose private ProcessCluster cluster;

  @BeforeEach
  void copyDisksAndStartCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0);
    cluster.killNodes();
    CommandResult.runProcess(
            new ProcessBuilder("cp", "-a", "cluster/data", "copy").directory(directory.toFile()))
        .assertSuccess();
    cluster.startNodes();
  }

  @Test
  void stopsForWitnessOfClientUntilOriginalDisksReturn() throws Exception {
    try (var client = cluster.connectClient()) {
      sellSeat(client, TransactionOptions.DEFAULT);
      // The client renews its witness 0.5 s after a reply.
      Thread.sleep(Duration.ofSeconds(3));
      replaceDisks("copy", "original");

      assertThatThrownBy(() -> sellSeat(client, SHORT_OPTIONS))
          .isInstanceOf(SealstoreException.class);
      waitUntilLossIsReported();

      replaceDisks("original", "copy");
      assertThat(client.runReadOnly(transaction -> transaction.get(SEAT)).value()).isPresent();
      sellSeat(client, TransactionOptions.DEFAULT);
    }
  }

  @Test
  void stopsForWitnessOfBackupUntilLossIsAccepted() throws Exception {
    Path series = directory.resolve("series");
    cluster.runSubcommand("put", "seat", "17", "--value=sold").assertSuccess();
    cluster.runSubcommand("backup", "--to", series.resolve("generation-000000001")).assertSuccess();
    Files.createFile(series.resolve("continuous.lock"));
    replaceDisks("copy", "original");

    cluster
        .runSubcommand("backup", "--continuous", "--to", series)
        .assertFailure("has lost commits");

    waitUntilLossIsReported();
    cluster.killNodes();
    runCommand(cluster.getStartArguments()).assertFailure("accept-loss");
    assertThat(cluster.runSubcommand("put", "seat", "17", "--value=again").exitCode()).isNotZero();
    cluster.runSubcommand("backup", "--to", directory.resolve("remainder")).assertSuccess();
    assertThat(cluster.runSubcommand("accept-loss").assertSuccess()).contains("Accepted");
    cluster
        .runSubcommand("backup", "--continuous", "--to", series)
        .assertFailure("has lost commits");
    cluster.runSubcommand("put", "seat", "17", "--value=again").assertSuccess();
    assertThat(cluster.runSubcommand("accept-loss").assertSuccess()).contains("no loss");
    runCommand("verify-backup", "--from", series).assertSuccess();
  }

  private void replaceDisks(String replacementName, String removedName) throws Exception {
    cluster.killNodes();
    Files.move(directory.resolve("cluster/data"), directory.resolve(removedName));
    Files.move(directory.resolve(replacementName), directory.resolve("cluster/data"));
    cluster.startNodes();
  }

  private void waitUntilLossIsReported() throws Exception {
    cluster.waitUntilStatus(
        status -> status.get("problems").toString().contains("Acknowledged commits are lost"));
  }

  private static void sellSeat(SealstoreClient client, TransactionOptions options) {
    client.runTransaction(
        options,
        transaction -> {
          transaction.put(SEAT, new byte[1]);
          return true;
        });
  }
}

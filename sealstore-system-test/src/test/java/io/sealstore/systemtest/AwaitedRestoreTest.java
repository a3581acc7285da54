package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documented procedure: a cluster that is created with {@code --for-restore} (rule 12). */
class AwaitedRestoreTest {
  private static final TransactionOptions PAYMENT_OPTIONS =
      TransactionOptions.DEFAULT.withIdempotencyKey("payment");

  @TempDir Path directory;
  @AutoClose private ProcessCluster source;
  @AutoClose private ProcessCluster target;

  @BeforeEach
  void startClusters() throws Exception {
    source = ProcessCluster.startCluster(directory.resolve("source"), 0);
    target = new ProcessCluster(directory.resolve("target"), LocalTopology.createDefault(0));
    assertThat(startForRestore(target).assertSuccess()).contains("awaits a restore");
  }

  @Test
  void answersNoRepeatBeforeRestore() throws Exception {
    try (var client = source.connectClient()) {
      var _ = payOrder(client, PAYMENT_OPTIONS);
    }
    source.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();
    source.runSubcommand("bootstrap", "--for-restore").assertFailure("awaits no restore");
    startForRestore(source).assertFailure("awaits no restore");
    target.killNodes();
    target.startNodes();
    target.runSubcommand("bootstrap", "--for-restore").assertSuccess();

    try (var client = target.connectClient()) {
      assertThatThrownBy(() -> payOrder(client, PAYMENT_OPTIONS.withTimeout(Duration.ofSeconds(2))))
          .isInstanceOf(SealstoreException.class);
    }
    target.runSubcommand("get", "order", "1").assertFailure("incomplete restore");
    target.runSubcommand("put", "order", "1", "--value=paid").assertFailure("incomplete restore");
    assertThat(target.fetchStatus().get("problems").toString()).contains("for a restore");

    target.runSubcommand("restore", "--from", directory.resolve("backup")).assertSuccess();
    try (var client = target.connectClient()) {
      assertThat(payOrder(client, PAYMENT_OPTIONS).isDuplicate()).isTrue();
    }
    target.waitUntilStatus(status -> status.get("available").asBoolean());
  }

  private static CommandResult startForRestore(ProcessCluster cluster) throws Exception {
    return runCommand(
        Stream.concat(Stream.of(cluster.getStartArguments()), Stream.of("--for-restore"))
            .toArray());
  }

  private static TransactionResult<Boolean> payOrder(
      SealstoreClient client, TransactionOptions options) {
    return client.runTransaction(
        options,
        transaction -> {
          transaction.put(Key.of("order", "1"), new byte[1]);
          return true;
        });
  }
}

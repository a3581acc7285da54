package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs {@code log}, {@code outcome}, {@code hot-keys} and {@code check} on real processes. */
class LogInspectionTest {
  private static final Key SEAT = Key.of("seat", "event-42", "seat-17");

  @Test
  void inspectsRunningCluster(@TempDir Path directory) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 1);
        SealstoreClient client = cluster.connectClient()) {
      long position = writeSeat(client);
      checkEntry(cluster, position);
      checkHotKey(cluster, client);

      JsonNode check =
          cluster.runSubcommand("check", "--duration=2", "--rate=300", "--json").parseJson();
      assertThat(check.get("valid").asBoolean()).isTrue();
      assertThat(check.at("/operationCounts/COMMITTED").asInt()).isPositive();

      JsonNode verification = runLogCommand(cluster, "verify").parseJson();
      assertThat(verification.get("complete").asBoolean()).isTrue();
      assertThat(verification.get("nodes").valueStream().map(node -> node.get("id").asString()))
          .containsExactly("reader-1", "reader-2", "storage-1", "storage-2", "storage-3");

      cluster.runSubcommand("checkpoint").assertSuccess();
      assertThat(runLogCommand(cluster, "verify").parseJson().get("complete").asBoolean()).isTrue();
      // The reader learns of the trim shortly after the storage nodes.
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () -> {
            CommandResult read = runLogCommand(cluster, "read", "--from=" + position);
            return Optional.of(read.toString()).filter(text -> !text.contains("below trimOffset="));
          });

      cluster.killNode("storage-3");
      CommandResult incomplete = runLogCommand(cluster, "verify");
      assertThat(incomplete.exitCode()).isEqualTo(3);
      verification = JsonMapper.shared().readTree(incomplete.output());
      assertThat(verification.get("consistent").asBoolean()).isTrue();
      assertThat(verification.get("complete").asBoolean()).isFalse();
      runLogCommand(cluster, "read", "--node=gateway-1")
          .assertFailure("neither READER nor STORAGE");
    }
  }

  private static void checkEntry(ProcessCluster cluster, long position) throws Exception {
    JsonNode entry =
        runLogCommand(cluster, "read", "--from=" + position, "--count=1")
            .parseJson()
            .at("/entries/0");
    assertThat(entry.get("kind").asString()).isEqualTo("BATCH");
    assertThat(entry.get("entryDigest").asString()).hasSize(64);
    assertThat(entry.get("recordDigest").asString()).hasSize(16);
    assertThat(entry.at("/records/0/position").asLong()).isEqualTo(position);
    assertThat(entry.at("/records/0/verdict").asString()).isEqualTo("COMMITTED");

    String transactionId = entry.at("/records/0/transactionId").asString();
    JsonNode outcome = cluster.runSubcommand("outcome", transactionId, "--json").parseJson();
    assertThat(outcome.get("position").asLong()).isEqualTo(position);
    cluster.runSubcommand("outcome", "0" + transactionId).assertFailure("wrong syntax");
  }

  /** Counts are halved periodically, so a single conflict could be gone before it is listed. */
  private static void checkHotKey(ProcessCluster cluster, SealstoreClient client) throws Exception {
    for (int conflictCount = 0; conflictCount < 64; conflictCount++) {
      Transaction transaction = client.beginTransaction();
      transaction.put(SEAT, transaction.get(SEAT).orElseThrow());
      writeSeat(client);
      assertThatThrownBy(transaction::commit).isInstanceOf(NotAppliedException.class);
    }
    JsonNode hotKeys = cluster.runSubcommand("hot-keys", "--json").parseJson();
    assertThat(hotKeys.at("/keys/0/key").asString()).isEqualTo(SEAT.toString());
  }

  private static long writeSeat(SealstoreClient client) {
    return client
        .runTransaction(transaction -> {
          transaction.put(SEAT, new byte[] {1});
          return true;
        })
        .position()
        .value();
  }

  private static CommandResult runLogCommand(
      ProcessCluster cluster, String subcommand, Object... arguments)
      throws IOException, InterruptedException {
    Stream<Object> prefix =
        Stream.of("log", subcommand, "--json", "--config", cluster.getClusterFile());
    return runCommand(Stream.concat(prefix, Stream.of(arguments)).toArray());
  }
}

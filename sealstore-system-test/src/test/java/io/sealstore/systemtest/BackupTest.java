package io.sealstore.systemtest;

import static io.sealstore.systemtest.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** One backup, taken and extended under load on two shards, and restores of it into one shard. */
class BackupTest {
  @TempDir static Path directory;
  private static Path backup;
  private static ProcessCluster source;
  private static RecordedWorkload workload;
  private static JsonNode baseReport;
  private static JsonNode extendedReport;

  @BeforeAll
  static void createBackup() throws Exception {
    backup = directory.resolve("backup");
    source = ProcessCluster.startShardedCluster(directory.resolve("source"));
    try (var client = source.connectClient();
        var running = new RecordedWorkload(client)) {
      workload = running;
      workload.waitForCommits(200);
      source.runSubcommand("checkpoint").assertSuccess();
      baseReport = source.runSubcommand("backup", "--to", backup, "--json").parseJson();
      workload.waitForCommits(200);
      extendedReport = source.runSubcommand("backup", "--to", backup, "--json").parseJson();
    }
  }

  @AfterAll
  static void stopSource() throws Exception {
    source.close();
  }

  @Test
  void restoresAPositionWithinAnEntryOfTheExtension() throws Exception {
    List<CommittedTransaction> transactions = workload.listTransactions();
    var baseEnd = new Position(baseReport.get("lastPosition").asLong());
    int excludedIndex = workload.findSecondRecordOfEntry(baseEnd);
    Position position = transactions.get(excludedIndex - 1).position();
    assertThat(extendedReport.get("firstPosition")).isEqualTo(baseReport.get("firstPosition"));

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      long belowRange = baseReport.get("firstPosition").asLong() - 1;
      target
          .runSubcommand("restore", "--from", backup, "--position", belowRange)
          .assertFailure("position=" + belowRange, "firstPosition=");
      target
          .runSubcommand("restore", "--from", backup, "--position", position, "--passes=3")
          .assertSuccess();

      assertThat(readState(client)).isEqualTo(applyChanges(transactions.subList(0, excludedIndex)));
      assertThat(isDuplicate(client, position)).isTrue();
      assertThat(isDuplicate(client, transactions.get(excludedIndex).position())).isFalse();
      target.runSubcommand("restore", "--from", backup).assertFailure("is not empty");
      target.runSubcommand("backup", "--to", backup).assertFailure("another log");
    }
  }

  @Test
  void hidesAnInterruptedRestore() throws Exception {
    try (var target = ProcessCluster.startCluster(directory.resolve("interrupted"), 0);
        var client = target.connectClient()) {
      Object[] arguments = {
        "restore", "--config", target.getClusterFile(), "--from", backup, "--passes=4096"
      };
      Process restore = CommandResult.createCommand(arguments).start();
      try {
        Polling.waitUntil(
            ProcessCluster.TIMEOUT,
            () -> isFenced(client) ? Optional.empty() : Optional.of("reads succeed"));
      } finally {
        restore.destroyForcibly().waitFor();
      }

      target.runSubcommand("get", "seat", "section-1").assertFailure("incomplete restore");
      target.waitUntilStatus(status ->
          !status.get("available").asBoolean()
              && status.get("problems").toString().contains("incomplete restore"));
      target.runSubcommand("restore", "--from", backup).assertSuccess();
    }
  }

  @Test
  void detectsDamagedAndInterruptedBackups(@TempDir Path copy) throws Exception {
    List<String> checkpointNames;
    try (Stream<Path> files = Files.list(backup)) {
      checkpointNames =
          files.filter(BackupTest::isCheckpointFile).map(file -> "" + file.getFileName()).toList();
    }
    List<String> names = new ArrayList<>(List.of("log-000000", "log-000001", "manifest"));
    Files.copy(backup.resolve("checkpoint"), copy.resolve("checkpoint"));
    for (String name : Stream.concat(checkpointNames.stream(), names.stream()).toList()) {
      Files.copy(backup.resolve(name), copy.resolve(name));
    }
    names.addAll(List.of(checkpointNames.getFirst(), checkpointNames.getLast()));
    runCommand("verify-backup", "--from", copy).assertSuccess();

    for (String name : names) {
      byte[] contents = Files.readAllBytes(copy.resolve(name));
      contents[contents.length - 1] ^= 1;
      Files.write(copy.resolve(name), contents);
      runCommand("verify-backup", "--from", copy).assertFailure("file=" + copy.resolve(name));
      contents[contents.length - 1] ^= 1;
      Files.write(copy.resolve(name), contents);
    }
    Files.write(copy.resolve("log-000001"), new byte[0]);
    runCommand("verify-backup", "--from", copy).assertFailure("sizeBytes=0");
    Files.delete(copy.resolve("manifest"));
    runCommand("verify-backup", "--from", copy).assertFailure("interrupted");
  }

  @Test
  void refusesAnExtensionAcrossATrimAndAForeignDirectory() throws Exception {
    byte[] manifest = Files.readAllBytes(backup.resolve("manifest"));
    source.runSubcommand("checkpoint").assertSuccess();

    source.runSubcommand("backup", "--to", backup).assertFailure("trimmed", "new directory");
    source.runSubcommand("backup", "--to", directory).assertFailure("neither empty nor a backup");
    assertThat(backup.resolve("manifest")).hasBinaryContent(manifest);
  }

  static boolean isCheckpointFile(Path file) {
    return file.getFileName().toString().startsWith("checkpoint-");
  }

  private static boolean isFenced(SealstoreClient client) {
    try {
      client.runReadOnly(transaction -> transaction.get(Key.of("seat", "section-1")));
      return false;
    } catch (NotAppliedException e) {
      return e.getReason() == NotAppliedException.Reason.INVALID_REQUEST;
    }
  }

  private static boolean isDuplicate(SealstoreClient client, Position position) {
    var options =
        TransactionOptions.DEFAULT.withIdempotencyKey(workload.getIdempotencyKey(position));
    return client.runTransaction(options, _ -> true).isDuplicate();
  }

  private static Map<Key, String> readState(SealstoreClient client) {
    Map<Key, String> state = new HashMap<>();
    for (String table : List.of("seat", "hold")) {
      client.scanTable(
          table, page -> page.forEach(row -> state.put(row.key(), new String(row.value(), UTF_8))));
    }
    for (int index = 0; index < RecordedWorkload.COUNTER_COUNT; index++) {
      Key key = RecordedWorkload.getCounterKey(index);
      state.put(key, client.runReadOnly(tx -> tx.getCounter(key)).value().toString());
    }
    return state;
  }

  private static Map<Key, String> applyChanges(List<CommittedTransaction> transactions) {
    Map<Key, String> state = new HashMap<>();
    for (CommittedTransaction transaction : transactions) {
      for (Change change : transaction.changes()) {
        switch (change.kind()) {
          case PUT -> state.put(change.key(), new String(change.value(), UTF_8));
          case DELETE -> state.remove(change.key());
          case COUNTER -> state.put(change.key(), Long.toString(change.counterValue()));
        }
      }
    }
    return state;
  }
}

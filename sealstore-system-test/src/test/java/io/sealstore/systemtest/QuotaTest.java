package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.BucketRange;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.security.ClusterSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Table administration and quotas on a cluster of processes. */
class QuotaTest {
  private static final TransactionOptions DEFAULT = TransactionOptions.DEFAULT;
  private static final byte[] VALUE = new byte[100];

  @TempDir static Path directory;
  private static SecureCluster secure;

  @BeforeAll
  static void startCluster() throws Exception {
    secure = SecureCluster.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    secure.close();
  }

  @Test
  void listsAndDropsTableWithItsCounters() throws Exception {
    long sizeBytes;
    try (SealstoreClient client = secure.connectClient("read-write")) {
      sizeBytes = putRecords(client, "old", 5000);
      putRecords(client, "older", 1);
      client.commitConditionally(
          Map.of(),
          writes -> {
            writes.addToCounter(Key.of("old", "a"), 7, 0);
            writes.addToCounter(Key.of("old", "b"), Long.MIN_VALUE, Long.MIN_VALUE);
          });
    }
    JsonNode table = findTable("old").orElseThrow();
    assertThat(table.get("recordCount").asLong()).isEqualTo(5002);
    assertThat(table.get("sizeBytes").asLong()).isBetween(sizeBytes, sizeBytes + 100);
    assertThat(table.get("quotaBytes").isNull()).isTrue();
    assertThat(secure.getPath("read-only", "reader-1", "/metrics"))
        .contains("sealstore_table_size_bytes{shard=\"0\",table=\"old\"}");
    assertThat(secure.getPath("read-only", "layout-1", "/tables.json")).contains("5002");

    secure.runCommand("table drop old --identity=read-write").assertFailure("access=admin");
    secure.runCommand("table drop old").assertSuccess();

    assertThat(findTable("old")).isEmpty();
    assertThat(findTable("older")).isPresent();
    assertThat(secure.readLogs()).containsPattern("identity=admin .*added=.dropping old");
    secure.runCommand("table drop old").assertFailure("table=old has no records");
    secure.runCommand("put old a --value=b").assertSuccess();
  }

  @Test
  void resumedDropKeepsPutsThatFollowItsRepeat() throws Exception {
    try (SealstoreClient client = secure.connectClient("read-write")) {
      IntStream.range(0, 20).forEach(index -> growPartition(client, "seat", index));
      Process firstDrop =
          CommandResult.createCommand(
                  "table", "drop", "seat", "--config=" + secure.cluster().getClusterFile())
              .start();
      try (var admin = new SettingsAdmin(ClientConfig.load(secure.cluster().getClusterFile()))) {
        // The first batch deletes this key, and the next ones have been planned by then.
        Key firstKey = Key.of("seat", "p", "0-0");
        while (client.runReadOnly(tx -> tx.get(firstKey)).value().isPresent()) {
          assertThat(firstDrop.isAlive()).isTrue();
        }
        CommandResult.sendSignal(firstDrop, "STOP");
        // This fails if the first has cleared the flag before the signal.
        var _ = secure.runCommand("table drop seat");
        assertThat(admin.fetchSettings().droppedTables()).isEmpty();
        IntStream.range(0, 20).forEach(index -> growPartition(client, "seat", index));

        CommandResult.sendSignal(firstDrop, "CONT");

        assertThat(firstDrop.waitFor(ProcessCluster.TIMEOUT)).isTrue();
      } finally {
        firstDrop.destroyForcibly();
      }
      List<VersionedRecord> records = new ArrayList<>();
      client.scanTable("seat", records::addAll);
      assertThat(records.size()).isEqualTo(100_000);
    }
  }

  @Test
  void refusesOnlyPutsIntoFullTables() throws Exception {
    secure.runCommand("table quota click-* --bytes=50000").assertSuccess();
    try (SealstoreClient client = secure.connectClient("read-write")) {
      Key key = Key.of("click-b", "p");
      TransactionOptions keyed = DEFAULT.withIdempotencyKey("click-1");
      client.commitConditionally(keyed, Map.of(), writes -> writes.put(key, VALUE));
      putRecords(client, "click-a", 1000);

      for (String nodeId : List.of("gateway-1", "gateway-2")) {
        waitUntilResponse(nodeId, "quota_exceeded");
      }

      assertThatThrownBy(() -> putRecords(client, "click-c", 1))
          .hasMessageContainingAll("QUOTA_EXCEEDED", "table=click-*", "quotaBytes=50000");
      assertThatThrownBy(
              () -> client.commitConditionally(Map.of(), writes -> writes.addToCounter(key, 1, 0)))
          .hasMessageContaining("QUOTA_EXCEEDED");
      assertThat(
              client
                  .commitConditionally(keyed, Map.of(), writes -> writes.put(key, VALUE))
                  .isDuplicate())
          .isTrue();
      putRecords(client, "booking", 1);
      client.commitConditionally(Map.of(), writes -> writes.delete(key));
    }
    assertResubmissionIsRefused(Key.of("click-c", "p"));
    assertThat(findTable("click-a").orElseThrow().get("quotaBytes").asLong()).isEqualTo(50_000);
    assertThat(runPython("read-write", "click-a")).contains("quota_exceeded");
    secure.runCommand("table drop click-a").assertSuccess();
    waitUntilResponse("gateway-1", "position");
    secure.runCommand("table quota click-* --remove").assertSuccess();
    secure
        .runCommand("table quota click-* --remove")
        .assertFailure("not one of those with a quota");
    secure.runCommand("table quota click-a --bytes=-1").assertFailure("negative");
  }

  /** The paused gateway leaves the first copy unanswered, and refuses it when it resumes. */
  private static void assertResubmissionIsRefused(Key key) throws Exception {
    ClientConfig config =
        ClientConfig.load(secure.cluster().getClusterFile()).withPreferredGateway("gateway-1");
    try (SealstoreClient client = SealstoreClient.connect(config)) {
      AsyncTransaction transaction =
          client.getAsyncClient().beginTransaction(DEFAULT.withTimeout(ProcessCluster.TIMEOUT));
      transaction.get(key).join();
      transaction.put(key, VALUE);
      secure.cluster().getNodeProcess("gateway-1").sendSignal("STOP");
      try {
        assertThatThrownBy(() -> transaction.commit().join())
            .hasMessageContaining("QUOTA_EXCEEDED");
      } finally {
        secure.cluster().getNodeProcess("gateway-1").sendSignal("CONT");
      }
    }
  }

  @Test
  void limitsRequestRateOfOneIdentity() throws Exception {
    secure.issueIdentity("batch", "read-write");
    secure.runCommand("access quota batch --rate=0").assertFailure("not positive");
    secure.runCommand("access quota batch --rate=1").assertSuccess();
    try (SealstoreClient limited = secure.connectClient("batch");
        SealstoreClient other = secure.connectClient("read-write")) {
      assertThatThrownBy(() -> IntStream.range(0, 1000).forEach(_ -> putRecords(limited, "job", 1)))
          .hasMessageContainingAll("QUOTA_EXCEEDED", "identity=batch", "requestsPerSecond=1");
      IntStream.range(0, 50).forEach(_ -> putRecords(other, "job", 1));
      assertThat(runPython("batch", "job")).contains("quota_exceeded", "identity=batch");
      secure.runCommand("access quota batch --remove").assertSuccess();
      IntStream.range(0, 50).forEach(_ -> putRecords(limited, "job", 1));
    }
  }

  @Test
  void importsAndExportsAtRateQuota(@TempDir Path fileDirectory) throws Exception {
    secure.issueIdentity("loader", "read-write");
    secure.runCommand("access quota loader --rate=4").assertSuccess();
    Path firstFile = fileDirectory.resolve("first.jsonl");
    Path secondFile = fileDirectory.resolve("second.jsonl");
    try (SealstoreClient client = secure.connectClient("read-write")) {
      for (int index = 0; index < 40; index++) {
        Key key = Key.of("map", "p" + index);
        client.commitConditionally(Map.of(), writes -> writes.put(key, new byte[700_000]));
      }
    }

    secure.runCommand("export map --identity=loader --to=" + firstFile).assertSuccess();
    secure.runCommand("table drop map").assertSuccess();
    secure.runCommand("import --identity=loader --from=" + firstFile).assertSuccess();

    secure.runCommand("export map --to=" + secondFile).assertSuccess();
    assertThat(Files.readAllLines(secondFile).size()).isEqualTo(40);
  }

  @Test
  void repeatsResponseOfBoundedDeletionBeyondRate() throws Exception {
    secure.issueIdentity("cleaner", "read-write");
    String request;
    try (SealstoreClient client = secure.connectClient("cleaner")) {
      client.commitConditionally(Map.of(), writes -> writes.put(Key.of("hold", "h"), VALUE));
      request =
          "{'table':'hold','partitionKey':'h','idempotencyKey':'release','throughPosition':%s}"
              .formatted(client.getAsyncClient().fetchLatestPosition(DEFAULT).join().value());
    }
    String firstResponse = secure.postJson("cleaner", "/v1/delete-range", request);
    assertThat(firstResponse).contains("\"deletedCount\":1");
    secure.runCommand("access quota cleaner --rate=1").assertSuccess();

    for (int index = 0; index < 20; index++) {
      assertThat(secure.postJson("cleaner", "/v1/delete-range", request)).isEqualTo(firstResponse);
    }
  }

  @Test
  void limitsAndDropsTableThatHasFilledReadersWithoutTls(@TempDir Path fullDirectory)
      throws Exception {
    try (var cluster = new ProcessCluster(fullDirectory, LocalTopology.createDefault(0))) {
      ProcessBuilder start = CommandResult.createCommand(cluster.getStartArguments());
      start.environment().put("SEALSTORE_JAVA_OPTIONS", "-Dsealstore.readerMemoryLimitMiB=16");
      CommandResult.runProcess(start).assertSuccess();
      try (SealstoreClient client = cluster.connectClient()) {
        putRecords(client, "click1", 5000);
        assertThatThrownBy(() ->
                IntStream.range(0, 1000).forEach(index -> growPartition(client, "click0", index)))
            .hasMessageContaining("MEMORY_FULL");
      }
      String config = "--config=" + cluster.getClusterFile();

      CommandResult.runCommand("table", "quota", "click*", "--bytes=1000", config).assertSuccess();
      CommandResult.runCommand("table", "drop", "click0", config).assertSuccess();

      cluster.runSubcommand("put", "click0", "a", "--value=b").assertFailure("QUOTA_EXCEEDED");
    }
  }

  @Test
  void keepsQuotaAcrossRestartOfGatewayDuringOutageWithoutTls(@TempDir Path plainDirectory)
      throws Exception {
    try (var cluster = new ProcessCluster(plainDirectory, new LocalTopology(1, 0, 1, 0, 2, 1, 1))) {
      CommandResult.runCommand(cluster.getStartArguments()).assertSuccess();
      String config = "--config=" + cluster.getClusterFile();
      CommandResult.runCommand("table", "quota", "click", "--bytes=1", config).assertSuccess();
      Path storedFile =
          plainDirectory.resolve(cluster.getNode("gateway-1").dataDirectory()).resolve("access");
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () -> Optional.of("file=" + storedFile).filter(_ -> !Files.exists(storedFile)));
      int settingsShard = getShard(ClusterSettings.KEY);
      cluster.killNode("reader-" + (settingsShard + 1));
      cluster.killNode("gateway-1");
      new LocalCluster(plainDirectory).launchNode("gateway-1");

      try (SealstoreClient client = cluster.connectClient()) {
        Key freeKey = findKeyOutsideShard("booking", settingsShard);
        client.commitConditionally(
            DEFAULT.withTimeout(ProcessCluster.TIMEOUT),
            Map.of(),
            writes -> writes.put(freeKey, VALUE));

        Key limitedKey = findKeyOutsideShard("click", settingsShard);
        assertThatThrownBy(
                () -> client.commitConditionally(Map.of(), writes -> writes.put(limitedKey, VALUE)))
            .isInstanceOf(SealstoreException.class);
        assertThat(
                client
                    .runReadOnly(
                        DEFAULT.withTimeout(ProcessCluster.TIMEOUT), tx -> tx.get(limitedKey))
                    .value())
            .isEmpty();
      }
    }
  }

  private static Key findKeyOutsideShard(String table, int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Key.of(table, "p" + index))
        .filter(key -> getShard(key) != shard)
        .findFirst()
        .orElseThrow();
  }

  private static int getShard(Key key) {
    return BucketRange.ofShard(0, 2).contains(BucketRange.getBucket(key.getPartitionHash()))
        ? 0
        : 1;
  }

  private static void waitUntilResponse(String nodeId, String expectedText) throws Exception {
    String body = "{'puts':[{'key':{'table':'click-b','partitionKey':'p'},'value':'v'}]}";
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          try {
            return Optional.of(secure.postJsonTo(nodeId, "read-write", "/v1/commit", body))
                .filter(response -> !response.contains(expectedText));
          } catch (Exception e) {
            throw new IOException(e);
          }
        });
  }

  /** Puts records with the Python client until it fails, and returns the error. */
  private static String runPython(String name, String table) throws Exception {
    String program =
        """
        import sys
        from sealstore import Client, Key, NotAppliedError
        client = Client([sys.argv[1]], credentials_directory=sys.argv[2], identity=sys.argv[3])
        try:
            for _ in range(1000):
                client.run_transaction(lambda tx: tx.put(Key(sys.argv[4], "p"), b"v"))
        except NotAppliedError as error:
            print(error.reason, error)
        """;
    String url = secure.getUrl("gateway-1");
    String credentials = directory.resolve("credentials").toString();
    return PythonClientTest.runPython(url, "-c", program, url, credentials, name, table)
        .assertSuccess();
  }

  private static Optional<JsonNode> findTable(String name) throws Exception {
    return secure
        .runCommand("table list --json")
        .parseJson()
        .get("tables")
        .valueStream()
        .filter(table -> table.get("name").asString().equals(name))
        .findFirst();
  }

  /** The partition becomes too large to be evicted. */
  private static void growPartition(SealstoreClient client, String table, int batchIndex) {
    client.commitConditionally(
        Map.of(),
        writes ->
            IntStream.range(0, 5000)
                .forEach(index -> writes.put(Key.of(table, "p", batchIndex + "-" + index), VALUE)));
  }

  /** Returns the size of the keys and values. */
  private static long putRecords(SealstoreClient client, String table, int count) {
    List<Key> keys =
        IntStream.range(0, count).mapToObj(index -> Key.of(table, "p" + index)).toList();
    client.commitConditionally(Map.of(), writes -> keys.forEach(key -> writes.put(key, VALUE)));
    return keys.stream().mapToLong(key -> (long) key.getEncoded().length + VALUE.length).sum();
  }
}

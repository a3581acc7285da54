package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.inspect.LogEntry;
import io.sealstore.client.inspect.LogEntry.LogRecord;
import io.sealstore.systemtest.FormatSample.StoredValue;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.chaos.HoleInjector;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes a {@link FormatSample} for scripts/generate-format-sample. The build does not run it. */
class FormatSampleGenerator {
  /** Gateways 1 and 3 stage their batches on the same stripe. */
  private static final int GATEWAY_COUNT = 4;

  private static final int MAX_MERGE_ATTEMPTS = 100;
  private static final int HOLE_COUNT = 200;
  private static final String COUNTER_NAME = "stock";
  private static final String FEED_NAME = "sample-feed";
  private static final long QUOTA_BYTES = 987_654_321;
  private static final long COUNTER_MAXIMUM = 2000;
  private static final Instant EXPIRY_TIME = Instant.parse("2120-01-01T00:00:00Z");

  private final Map<String, StoredValue> records = new ConcurrentSkipListMap<>();
  private final Map<String, Long> positionsByTransactionId = new TreeMap<>();
  private final List<String> idempotencyKeys = new ArrayList<>();
  private long counterValue;
  private ProcessCluster cluster;
  @TempDir Path directory;

  @Test
  void writeSample() throws Exception {
    cluster = new ProcessCluster(directory, FormatSample.createTopology(GATEWAY_COUNT));
    FormatSample sample;
    try (var running = cluster) {
      running.startNodes();
      sample = writeHistory();
    }
    sample.writeArchive(directory, Path.of(System.getProperty("sample.archive")));
  }

  private FormatSample writeHistory() throws Exception {
    writeRound(/* round= */ 0);
    writeRound(/* round= */ 1);
    runNestedCommand("feed", "create", FEED_NAME, "--table=" + FormatSample.TABLE);
    cluster.runSubcommand("checkpoint").assertSuccess();
    FormatSample.acknowledgeFeed(cluster, FEED_NAME);
    writeRound(/* round= */ 2);
    runNestedCommand("table", "quota", FormatSample.TABLE, "--bytes=" + QUOTA_BYTES);
    String abortedId = writeAbortedRecord();
    sealEpochWithHoles();
    cluster.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();
    restartWithStaging();
    try (var client = cluster.connectClient()) {
      writeMergedEntry();
      long lastOffset = writeRound(/* round= */ 3).getOffset();
      assertThat(FormatSample.readRecords(client)).isEqualTo(records);
      cluster.runSubcommand("backup", "--to", directory.resolve("backup")).assertSuccess();
      cluster.runSubcommand("status", "--wait").assertSuccess();
      long firstOffset = Position.getOffset(cluster.fetchStatus().get("trimPosition").asLong());
      assertThat(firstOffset).isGreaterThan(1);
      return new FormatSample(
          ClusterConfig.load(cluster.getClusterFile()).clusterId(),
          records,
          Map.of(COUNTER_NAME, counterValue),
          positionsByTransactionId,
          idempotencyKeys,
          Map.of("table", Long.toString(QUOTA_BYTES), "feed", FEED_NAME),
          abortedId,
          firstOffset,
          lastOffset,
          FormatSample.formatEntries(FormatSample.readLog(cluster, firstOffset, lastOffset)));
    }
  }

  private void runNestedCommand(String... arguments) throws Exception {
    var builder = CommandResult.createCommand((Object[]) arguments);
    builder.command().add("--config=" + cluster.getClusterFile());
    CommandResult.runProcess(builder).assertSuccess();
  }

  /** Each round has its own client, whose next transaction would replace the stored outcome. */
  private Position writeRound(int round) throws Exception {
    try (var client = cluster.connectClient()) {
      writeExpiringRecords(client, round);
      commitWithFixedId(client, round);
      deleteIdempotencyKey(client);
      Position position = commitRound(client, round);
      positionsByTransactionId.put(readRecord(position).transactionId(), position.value());
      return position;
    }
  }

  /** Leaves the fence of an unused idempotency key, and an id that is bound to its request. */
  private void commitWithFixedId(SealstoreClient client, int round) {
    var _ = client.runTransaction(FormatSample.createIdempotentOptions("unused"), _ -> false);
    Key key = Key.of(FormatSample.TABLE, "fixed-id-" + round);
    byte[] value = key.getPartitionKeyBytes();
    var asyncClient = client.getAsyncClient();
    String id = asyncClient.createTransactionId(TransactionOptions.DEFAULT).join();
    Position position =
        asyncClient
            .commitConditionally(
                TransactionOptions.DEFAULT, id, List.of(), writes -> writes.put(key, value))
            .join()
            .position();
    recordPut(key, value, position);
    positionsByTransactionId.put(id, position.value());
  }

  /** Leaves the marker of a deleted idempotency key. */
  private static void deleteIdempotencyKey(SealstoreClient client) {
    var _ =
        client.commitConditionally(
            FormatSample.createIdempotentOptions("deleted"),
            Map.of(),
            writes -> writes.delete(Key.of("filler", "")));
    assertThat(client.deleteIdempotencyKey(TransactionOptions.DEFAULT, "deleted")).isTrue();
  }

  /** Leaves a record and an idempotency key that outlive the sample, and an expiry in the log. */
  private void writeExpiringRecords(SealstoreClient client, int round) throws Exception {
    String idempotencyKey = "request-" + round;
    byte[] value = idempotencyKey.getBytes(UTF_8);
    Key expiring = Key.of(FormatSample.TABLE, "expiring-" + round);
    Key expired = Key.of(FormatSample.TABLE, "expired-" + round);
    Position position =
        client
            .commitConditionally(
                FormatSample.createIdempotentOptions(idempotencyKey),
                Map.of(),
                writes -> {
                  writes.put(expiring, value, EXPIRY_TIME);
                  writes.put(expired, value, Duration.ofMillis(1));
                  writes.setStoredResult(value);
                })
            .position();

    idempotencyKeys.add(idempotencyKey);
    records.put(
        FormatSample.formatKey(expiring), StoredValue.of(value, position.value(), EXPIRY_TIME));
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            client
                .runReadOnly(view -> view.get(expired))
                .value()
                .map(_ -> "key=" + expired + " has not expired"));
  }

  /** Inserts, overwrites, deletes, reads a range and updates the counter in one transaction. */
  private Position commitRound(SealstoreClient client, int round) {
    Map<Key, byte[]> puts = new TreeMap<>();
    for (int index = 0; index < 24; index++) {
      String sortKey = index % 4 == 0 ? "" : "round-" + round + "/" + index;
      puts.put(
          Key.of(FormatSample.TABLE, "partition-" + index % 8, sortKey), createValue(round, index));
    }
    puts.put(
        Key.of(FormatSample.TABLE, new byte[] {0, -1}, new byte[] {(byte) round}), new byte[300]);
    if (round == 2) {
      // Makes this a split commit.
      puts.put(Key.of(FormatSample.TABLE, "large"), new byte[600 << 10]);
    }
    puts.put(Key.of(FormatSample.TABLE, "empty-" + round), new byte[0]);
    Key deleted = Key.of(FormatSample.TABLE, "partition-1", "round-" + (round - 1) + "/9");
    long delta = round % 2 == 0 ? 1000 : -7;

    Transaction transaction = client.beginTransaction();
    var _ = transaction.scan(ScanQuery.ofPartition(FormatSample.TABLE, "partition-2"));
    var _ = transaction.get(deleted);
    puts.forEach(transaction::put);
    transaction.delete(deleted);
    transaction.addToCounter(
        Key.of(FormatSample.TABLE, COUNTER_NAME), delta, /* minimum= */ 0, COUNTER_MAXIMUM);
    Position position = transaction.commit();

    puts.forEach((key, value) -> recordPut(key, value, position));
    records.remove(FormatSample.formatKey(deleted));
    counterValue += delta;
    return position;
  }

  /** Returns the id of a record that exceeds the maximum. A conflict would not reach the log. */
  private String writeAbortedRecord() throws IOException {
    try (var client = cluster.connectClient()) {
      Transaction transaction = client.beginTransaction();
      transaction.put(Key.of(FormatSample.TABLE, "aborted"), new byte[1]);
      transaction.addToCounter(
          Key.of(FormatSample.TABLE, COUNTER_NAME),
          COUNTER_MAXIMUM + 1 - counterValue,
          /* minimum= */ 0,
          COUNTER_MAXIMUM);
      long offset = client.fetchLatestPosition().getOffset();
      assertThatThrownBy(transaction::commit).isInstanceOf(NotAppliedException.class);
      return FormatSample.readLog(cluster, offset + 1, client.fetchLatestPosition().getOffset())
          .stream()
          .flatMap(entry -> entry.records().stream())
          .findFirst()
          .orElseThrow()
          .transactionId();
    }
  }

  /** Leaves no-ops of both kinds: markers, and holes that the sealed segment lists. */
  private void sealEpochWithHoles() throws Exception {
    Process injector =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--class-path=" + System.getProperty("java.class.path"),
                HoleInjector.class.getName(),
                directory.toString(),
                Integer.toString(HOLE_COUNT))
            .redirectError(Redirect.INHERIT)
            .start();
    try {
      assertThat(injector.inputReader(UTF_8).lines().anyMatch("ready"::equals)).isTrue();
      try (var client = cluster.connectClient()) {
        Key key = Key.of("filler", "");
        var _ = client.fetchLatestPosition();
        injector.outputWriter(UTF_8).append('\n').close();
        // A segment ends at its last entry, so the writer must not wait for the first hole.
        List<CompletableFuture<?>> commits = new ArrayList<>();
        while (!injector.waitFor(2, MILLISECONDS)) {
          commits.add(
              client
                  .getAsyncClient()
                  .commitConditionally(
                      TransactionOptions.DEFAULT, Map.of(), writes -> writes.delete(key)));
        }
        commits.forEach(CompletableFuture::join);
        assertThat(injector.exitValue()).isZero();
      }
    } finally {
      injector.destroyForcibly();
    }
  }

  /** The restart also gives the log files so far their index files. */
  private void restartWithStaging() throws Exception {
    cluster.stopNodes().assertSuccess();
    Path file = cluster.getClusterFile();
    Files.writeString(file, "bind_interval_micros = 20000\n" + Files.readString(file));
    cluster.startNodes();
  }

  private void writeMergedEntry() {
    ClientConfig config = ClientConfig.load(cluster.getClusterFile());
    try (var first = SealstoreClient.connect(config.withPreferredGateway("gateway-1"));
        var second = SealstoreClient.connect(config.withPreferredGateway("gateway-3"))) {
      for (int attempt = 0; attempt < MAX_MERGE_ATTEMPTS; attempt++) {
        var firstPosition =
            CompletableFuture.supplyAsync(
                () -> putValue(first, Key.of(FormatSample.TABLE, "merged-1")),
                Thread::startVirtualThread);
        Position secondPosition = putValue(second, Key.of(FormatSample.TABLE, "merged-2"));
        if (firstPosition.join().getOffset() == secondPosition.getOffset()) {
          return;
        }
      }
    }
    throw new AssertionError("no entry was merged in attemptCount=" + MAX_MERGE_ATTEMPTS);
  }

  private Position putValue(SealstoreClient client, Key key) {
    byte[] value = key.getPartitionKeyBytes();
    Position position =
        client.commitConditionally(Map.of(), writes -> writes.put(key, value)).position();
    recordPut(key, value, position);
    return position;
  }

  private void recordPut(Key key, byte[] value, Position position) {
    records.put(
        FormatSample.formatKey(key),
        StoredValue.of(value, position.value(), /* expiryTime= */ null));
  }

  private LogRecord readRecord(Position position) throws IOException {
    List<LogEntry> entries =
        FormatSample.readLog(cluster, position.getOffset(), position.getOffset());
    return entries.getFirst().records().stream()
        .filter(record -> record.position() == position.value())
        .findFirst()
        .orElseThrow();
  }

  private static byte[] createValue(int round, int index) {
    return ("value " + index + " of round " + round).getBytes(UTF_8);
  }
}

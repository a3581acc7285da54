package io.sealstore.systemtest;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.Change;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.CounterPage;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.RangeDeletion;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Expiry, idempotency keys, counters and range deletes, through Java and HTTP. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
@Execution(ExecutionMode.CONCURRENT)
class DataLifecycleTest {
  private static final byte[] VALUE = {1};

  private final ProcessCluster cluster;
  private final SealstoreClient client;
  private final HttpEndpoint gateway;
  private final String table = "lifecycle-" + UUID.randomUUID();

  DataLifecycleTest(ProcessCluster cluster) throws Exception {
    this.cluster = cluster;
    this.client = cluster.connectClient();
    this.gateway = HttpEndpoint.ofNode(cluster, "gateway-1");
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void expiresRecordAndReportsItInFeed() {
    ChangeFeed feed = client.openChangeFeed(client.fetchLatestPosition(), Set.of(table));
    Instant earliest = Instant.now().plusMillis(300);
    commitWrites(
        DEFAULT,
        writes -> {
          writes.put(createKey("brief"), VALUE, Duration.ofMillis(300));
          writes.put(createKey("lasting"), VALUE, Instant.parse("2200-01-01T00:00:00Z"));
        });
    List<Change> changes = new ArrayList<>();
    while (changes.size() < 3) {
      feed.readPage().transactions().forEach(transaction -> changes.addAll(transaction.changes()));
    }

    assertThat(changes.get(0).expiryTime().orElseThrow()).isBetween(earliest, Instant.now());
    assertThat(changes.get(1).expiryTime()).contains(Instant.parse("2200-01-01T00:00:00Z"));
    assertThat(changes.get(2))
        .extracting(Change::kind, Change::key, Change::isExpired)
        .containsExactly(Change.Kind.DELETE, createKey("brief"), true);
    assertThat(listSortKeys()).containsExactly("lasting");
  }

  @Test
  void expiresRecordOverHttp() throws Exception {
    try (Stream<String> lines = gateway.streamLines("/v1/changes?table=" + table, Map.of())) {
      postJson(
          "commit",
          Map.of(
              "puts",
              List.of(
                  Map.of("key", createJsonKey("hold"), "value", "x", "timeToLiveMillis", 100))));
      List<JsonNode> events =
          lines
              .filter(line -> line.startsWith("data: "))
              .limit(2)
              .map(line -> JsonMapper.shared().readTree(line.substring(6)))
              .toList();

      assertThat(events.get(0).at("/puts/0/expiryTimeMillis").asString()).matches("[0-9]{13}");
      assertThat(events.get(1).at("/expired/0/sortKey").asString()).isEqualTo("hold");
      assertThat(events.get(1).get("deletes")).isEqualTo(events.get(1).get("expired"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"--records", "--from-log"})
  void keepsExpiryTimeInReadsAndThroughExportAndImport(String option, @TempDir Path directory)
      throws Exception {
    Instant expiryTime = Instant.parse("2200-01-01T00:00:00Z");
    commitWrites(DEFAULT, writes -> writes.put(createKey("a"), VALUE, expiryTime));
    Path file = directory.resolve("export.jsonl");
    cluster.runSubcommand("export", table, "--to", file, option).assertSuccess();
    commitWrites(DEFAULT, writes -> writes.put(createKey("a"), VALUE));
    cluster.runSubcommand("import", "--from", file).assertSuccess();

    assertThat(
            client
                .runReadOnly(tx -> tx.getRecord(createKey("a")))
                .value()
                .orElseThrow()
                .expiryTime())
        .contains(expiryTime);
    assertThat(
            postJson("scan", Map.of("table", table, "partitionKey", "p"))
                .at("/records/0/expiryTimeMillis")
                .asLong())
        .isEqualTo(expiryTime.toEpochMilli());
  }

  @Test
  void refusesIdempotencyKeyForDifferentWritesOverHttp() throws Exception {
    postJson("commit", createPayment("10", Map.of()));

    gateway
        .postJson("/v1/commit", createPayment("99", Map.of()))
        .assertError(422, "idempotency_key_reused", "not_applied");
    assertThat(postJson("commit", createPayment("10", Map.of())).get("duplicate").asBoolean())
        .isTrue();
  }

  @Test
  void returnsStoredResultForSameFingerprintUntilKeyIsDeletedOverHttp() throws Exception {
    postJson(
        "commit",
        createPayment("10", Map.of("idempotencyFingerprint", "cart", "storedResult", "first")));
    Map<String, Object> repeat =
        createPayment("99", Map.of("idempotencyFingerprint", "cart", "storedResult", "second"));

    assertThat(postJson("commit", repeat).get("storedResult").asString()).isEqualTo("first");
    assertThat(
            postJson("delete-idempotency-keys", Map.of("prefix", table))
                .get("deletedCount")
                .asString())
        .isEqualTo("1");
    assertThat(postJson("commit", repeat).get("storedResult").asString()).isEqualTo("second");
  }

  @Test
  void comparesWritesOfConditionalCommitsInAnyOrder() {
    TransactionOptions options = DEFAULT.withIdempotencyKey(table);
    commitWrites(
        options, writes -> List.of("a", "b").forEach(name -> writes.put(createKey(name), VALUE)));

    assertThat(
            commitWrites(
                    options,
                    writes -> List.of("b", "a").forEach(name -> writes.put(createKey(name), VALUE)))
                .isDuplicate())
        .isTrue();
    assertThatThrownBy(() -> commitWrites(options, writes -> writes.put(createKey("c"), VALUE)))
        .hasMessageContaining("reason=IDEMPOTENCY_KEY_REUSED");
    assertThat(listSortKeys()).containsExactly("a", "b");
  }

  @Test
  void comparesFingerprintsOfFunctionsAndForgetsKeyAfterItsLifetime() {
    IdempotencyKey key = IdempotencyKey.of(table).withFingerprint("two seats");
    runOrder(key, 1);

    assertThat(runOrder(key, 2).storedResult()).contains(new byte[] {1});
    assertThatThrownBy(() -> runOrder(key.withFingerprint("one seat"), 3))
        .hasMessageContaining("reason=IDEMPOTENCY_KEY_REUSED");

    IdempotencyKey briefKey =
        IdempotencyKey.of(table + "-brief").withLifetime(Duration.ofMillis(300));
    Instant earliest = Instant.now().plus(briefKey.lifetime());
    runOrder(briefKey, 4);
    while (runOrder(briefKey, 5).isDuplicate()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(10));
    }
    assertThat(Instant.now()).isAfter(earliest);
  }

  @Test
  void holdsMoreCountersThanFormatVersionOneAllowed() {
    int counterCount = 270_000;
    for (int delta : new int[] {1, -1}) {
      for (int start = 0; start < counterCount; start += 10_000) {
        IntStream indexes = IntStream.range(start, start + 10_000);
        commitWrites(
            DEFAULT,
            writes ->
                indexes.forEach(
                    index -> writes.addToCounter(Key.of(table, "customer-" + index), delta, 0)));
      }
      var sum = new AtomicLong();
      client.scanCounterTable(
          DEFAULT, table, page -> page.forEach(counter -> sum.addAndGet(counter.value())));
      assertThat(sum).hasValue(delta > 0 ? counterCount : 0);
    }
  }

  @Test
  void boundsAndListsCountersOverHttp() throws Exception {
    for (String name : List.of("a", "b", "b")) {
      postJson("commit", createAddition(name));
    }
    gateway
        .postJson("/v1/commit", createAddition("b"))
        .assertError(409, "out_of_bounds", "not_applied");

    JsonNode first =
        postJson("scan-counters", Map.of("table", table, "partitionKey", "p", "limit", 1));
    assertThat(first.get("counters").findValuesAsString("value")).containsExactly("1");
    assertThat(
            postJson("scan-counters", first.get("next"))
                .get("counters")
                .findValuesAsString("value"))
        .containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsCountersWithOwnAdditionsInPages(boolean isReverse) {
    commitWrites(
        DEFAULT,
        writes ->
            List.of("b", "d", "f").forEach(name -> writes.addToCounter(createKey(name), 1, 0)));
    Transaction transaction = client.beginTransaction();
    Map.of("", 5, "a", 2, "d", -1, "f", 2, "g", 4)
        .forEach((name, delta) -> transaction.addToCounter(createKey(name), delta, 0));
    ScanQuery query = ScanQuery.ofPartition(table, "p").withLimit(2);
    List<String> counters = new ArrayList<>();
    for (var next = Optional.of(isReverse ? query.withReverseOrder() : query); next.isPresent(); ) {
      CounterPage page = transaction.scanCounters(next.get());
      assertThat(page.counters()).hasSizeLessThanOrEqualTo(2);
      page.counters()
          .forEach(counter -> counters.add(counter.key().getSortKey() + counter.value()));
      next = page.nextQuery();
    }

    assertThat(isReverse ? counters.reversed() : counters)
        .containsExactly("5", "a2", "b1", "f3", "g4");
  }

  @Test
  void appliesMaximumAfterEachAdditionOfTransaction() {
    assertThatThrownBy(() ->
            commitWrites(
                DEFAULT,
                writes -> {
                  writes.addToCounter(createKey("a"), 5, 0, 4);
                  writes.addToCounter(createKey("a"), -3, 0, 4);
                }))
        .hasMessageContaining("reason=OUT_OF_BOUNDS");
  }

  @Test
  void deletesRangeAtomicallyAndConflictsWithInsertion() {
    commitWrites(
        DEFAULT,
        writes ->
            List.of("a", "b1", "b2", "c").forEach(name -> writes.put(createKey(name), VALUE)));
    ScanQuery query = ScanQuery.ofPartition(table, "p").withPrefix("b");
    Transaction overtaken = client.beginTransaction();
    overtaken.deleteRange(query);
    commitWrites(DEFAULT, writes -> writes.put(createKey("b3"), VALUE));

    assertThatThrownBy(overtaken::commit).hasMessageContaining("reason=CONFLICT");
    assertThat(client.runTransaction(tx -> tx.deleteRange(query)).value())
        .isEqualTo(new RangeDeletion(3, Optional.empty()));
    assertThat(listSortKeys()).containsExactly("a", "c");
  }

  @Test
  void deletesRangeThatExceedsOneTransaction() throws Exception {
    for (String prefix : List.of("a", "b")) {
      commitWrites(
          DEFAULT,
          writes ->
              IntStream.range(0, 15_000)
                  .forEach(index -> writes.put(createKey(prefix + index), new byte[100])));
    }
    ScanQuery query = ScanQuery.ofPartition(table, "p");
    Transaction transaction = client.beginTransaction();
    assertThatThrownBy(() -> transaction.deleteRange(query))
        .hasMessageContaining("writeCount=20001");
    transaction.commit();

    JsonNode page =
        postJson(
            "delete-range",
            Map.of(
                "table",
                table,
                "partitionKey",
                "p",
                "prefix",
                "b",
                "limit",
                14_000,
                "idempotencyKey",
                table));
    assertThat(page.get("deletedCount").asInt()).isEqualTo(14_000);
    var next = ((ObjectNode) page.get("next")).put("idempotencyKey", table + "-next");
    assertThat(postJson("delete-range", next).get("deletedCount").asInt()).isEqualTo(1000);
    assertThat(client.deleteRange(DEFAULT, query.withLimit(3000))).isEqualTo(3000);
    assertThat(client.deleteRange(DEFAULT, query)).isEqualTo(12_000);
    assertThat(listSortKeys()).isEmpty();
  }

  private TransactionResult<Boolean> runOrder(IdempotencyKey key, int result) {
    return client.runTransaction(
        DEFAULT.withIdempotencyKey(key),
        tx -> {
          tx.put(createKey("order"), VALUE);
          tx.setStoredResult(new byte[] {(byte) result});
          return true;
        });
  }

  private Map<String, Object> createPayment(String amount, Map<String, Object> fields) {
    Map<String, Object> body = new HashMap<>(fields);
    body.put("puts", List.of(Map.of("key", createJsonKey("payment"), "value", amount)));
    body.put("idempotencyKey", table);
    return body;
  }

  private Object createAddition(String name) {
    return Map.of(
        "additions", List.of(Map.of("key", createJsonKey(name), "delta", 1, "maximum", 2)));
  }

  private TransactionResult<Void> commitWrites(
      TransactionOptions options, Consumer<WriteOperations> writer) {
    return client.commitConditionally(options, Map.of(), writer);
  }

  private List<String> listSortKeys() {
    return client
        .runReadOnly(tx -> tx.scan(ScanQuery.ofPartition(table, "p")))
        .value()
        .records()
        .stream()
        .map(record -> record.key().getSortKey())
        .toList();
  }

  private JsonNode postJson(String operation, Object body) throws Exception {
    return gateway.postJson("/v1/" + operation, body).parseJson(200);
  }

  private Key createKey(String sortKey) {
    return Key.of(table, "p", sortKey);
  }

  private Map<String, Object> createJsonKey(String sortKey) {
    return Map.of("table", table, "partitionKey", "p", "sortKey", sortKey);
  }
}

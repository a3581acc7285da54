package io.sealstore.systemtest;

import static io.sealstore.client.TransactionOptions.DEFAULT;
import static io.sealstore.client.VersionedRecord.ABSENT_VERSION;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.ClientConnection;
import io.sealstore.client.ClientPool;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import io.sealstore.client.WriteOperations;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.local.LocalTopology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every call of the Java client against a cluster of processes with two shards and gateways. */
class ClientApiTest {
  private static final TransactionOptions LONG_TIMEOUT = DEFAULT.withTimeout(Duration.ofMinutes(2));

  private static LocalCluster cluster;
  private static ClientConfig config;
  private static SealstoreClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory);
    cluster.startNodes(new LocalTopology(PortRanges.reserveRange(), 0, 1, 0, 2, 1, 2), line -> {});
    config = ClientConfig.load(cluster.getClusterFile());
    client = SealstoreClient.connect(config);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.stopNodes();
    client.close();
  }

  @Test
  void readsCommitsInEveryModeFromAnotherClient() {
    Key key = Key.of("modes", "a");
    Position position = putValue(key, "1");
    try (var other = SealstoreClient.connect(config)) {
      var stale = DEFAULT.withReadMode(ReadMode.STALE).withMinimumPosition(position);
      assertThat(other.runReadOnly(stale, tx -> tx.getRecord(key)).value().orElseThrow().version())
          .isEqualTo(position.value());
      putValue(key, "2");
      assertThat(other.runTransaction(tx -> tx.get(key)).value()).contains(encodeText("2"));
      client.runTransaction(tx -> {
        tx.delete(key);
        return true;
      });
      assertThat(other.runReadOnly(tx -> tx.get(key)).value()).isEmpty();
    }
  }

  @Test
  void rethrowsExceptionOfFunctionAndDiscardsItsWrites() {
    Key key = Key.of("exception", "a");
    var exception = new ArithmeticException("declined");
    assertThatThrownBy(() ->
            client.runTransaction(tx -> {
              tx.put(key, tx.get(key).orElse(encodeText("1")));
              throw exception;
            }))
        .isSameAs(exception);
    assertThat(client.runReadOnly(tx -> tx.get(key)).value()).isEmpty();
  }

  @Test
  void conflictsOnTrackedReadsOnly() {
    Key key = Key.of("conflict", "a");
    Transaction tracked = beginWriting();
    Transaction untracked = beginWriting();
    assertThat(tracked.get(key)).isEmpty();
    assertThat(untracked.getSnapshotView().get(key)).isEmpty();
    Position position = putValue(key, "1");

    assertThat(tracked.get(key)).isEmpty();
    assertNotApplied(tracked::commit, Reason.CONFLICT, key);
    assertThat(untracked.commit()).isGreaterThan(position);
  }

  @Test
  void scansInPagesAndConflictsOnlyInObservedRange() {
    List.of("b", "d", "f", "h").forEach(sortKey -> putValue(Key.of("scan", "p", sortKey), sortKey));
    ScanQuery query = ScanQuery.ofPartition("scan", "p").withLimit(2);
    Transaction forward = beginWriting();
    Transaction reverse = beginWriting();
    forward.delete(Key.of("scan", "p", "b"));
    forward.put(Key.of("scan", "p", "a"), encodeText("a"));
    ScanPage page = forward.scan(query);
    assertThat(getSortKeys(page)).containsExactly("a", "d");
    assertThat(getSortKeys(forward.getSnapshotView().scan(page.nextQuery().orElseThrow())))
        .containsExactly("f", "h");
    assertThat(getSortKeys(reverse.scan(query.withReverseOrder()))).containsExactly("h", "f");
    putValue(Key.of("scan", "p", "g"), "phantom");

    assertNotApplied(reverse::commit, Reason.CONFLICT, Key.of("scan", "p"));
    forward.commit();
  }

  @Test
  void readsValuesThatExceedOneReply() {
    List<Key> keys =
        IntStream.range(0, 12)
            .mapToObj(index -> Key.of("large", "p" + index % 3, "k" + index))
            .toList();
    keys.forEach(key -> putValue(key, key.toString().repeat(Limits.MAX_VALUE_BYTES / 16)));

    List<Optional<byte[]>> values = client.runReadOnly(tx -> tx.getAll(keys)).value();
    for (int index = 0; index < keys.size(); index++) {
      byte[] expected = encodeText(keys.get(index).toString().repeat(Limits.MAX_VALUE_BYTES / 16));
      assertThat(Arrays.mismatch(values.get(index).orElseThrow(), expected)).isEqualTo(-1);
    }
    assertThat(
            getSortKeys(
                client.runReadOnly(tx -> tx.scan(ScanQuery.ofPartition("large", "p0"))).value()))
        .containsExactly("k0", "k3", "k6", "k9");
  }

  @Test
  void commitsAtAllLimitsWithIdempotencyKey() {
    List<Key> keys =
        IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj(index -> Key.of("limits", Integer.toString(100_000 + index)))
            .toList();
    byte[] value =
        new byte[Limits.MAX_TRANSACTION_BYTES / keys.size() - keys.getFirst().getEncoded().length];
    Consumer<WriteOperations> writer =
        writes -> {
          keys.forEach(key -> writes.put(key, value));
          writes.setStoredResult(new byte[Limits.MAX_STORED_RESULT_BYTES]);
        };

    client.commitConditionally(
        LONG_TIMEOUT.withIdempotencyKey("limits-1"),
        keys.stream().map(Precondition::ofAbsence).toList(),
        writer);
    var result =
        client.runTransaction(
            LONG_TIMEOUT.withIdempotencyKey("limits-2"),
            tx -> {
              assertThat(tx.getAll(keys)).allMatch(Optional::isPresent);
              writer.accept(tx);
              return true;
            });

    assertThat(result.kind()).isEqualTo(TransactionResult.Kind.COMMITTED);
  }

  @Test
  void exportsTableOfLargestTransactionAtOneSnapshot() {
    List<Key> keys =
        IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj(index -> Key.of("export", "p" + index))
            .toList();
    Position position =
        client
            .runTransaction(
                LONG_TIMEOUT,
                tx -> {
                  assertThat(tx.getAll(keys)).allMatch(Optional::isEmpty);
                  keys.forEach(key -> tx.put(key, new byte[300]));
                  return true;
                })
            .position();

    List<VersionedRecord> records = new ArrayList<>();
    Position snapshot =
        client.scanTable(
            "export",
            page -> {
              records.addAll(page);
              IntStream.range(0, 5)
                  .forEach(index ->
                      putValue(keys.get((records.size() + index) % keys.size()), "changed"));
            });
    assertThat(snapshot).isGreaterThan(position);
    assertThat(records.stream().map(VersionedRecord::key).sorted().toList())
        .isEqualTo(keys.stream().sorted().toList());
    assertThat(records).allMatch(record -> record.version() == position.value());
  }

  @Test
  void commitsOnlyAtExpectedVersion() {
    Key key = Key.of("conditional", "a");
    Position created =
        client
            .commitConditionally(
                Map.of(key, ABSENT_VERSION), writes -> writes.put(key, encodeText("1")))
            .position();
    assertNotApplied(
        () -> client.commitConditionally(Map.of(key, ABSENT_VERSION), writes -> writes.delete(key)),
        Reason.CONDITION_FAILED,
        key);
    client.commitConditionally(
        Map.of(key, created.value()), writes -> writes.put(key, encodeText("2")));

    assertThat(client.runReadOnly(tx -> tx.get(key)).value()).contains(encodeText("2"));
  }

  @Test
  void sellsExactlyTheStockOfCounter() {
    Key stock = Key.of("stock", "a");
    addToCounter(DEFAULT, stock, 3);
    IntStream.range(0, 3).forEach(index -> addToCounter(DEFAULT, stock, -1));

    assertNotApplied(() -> addToCounter(DEFAULT, stock, -1), Reason.OUT_OF_BOUNDS, stock);
    assertThat(client.runReadOnly(tx -> tx.getCounter(stock)).value()).isZero();
  }

  @Test
  void appliesIdempotencyKeyOnceUntilItIsDeleted() throws Exception {
    Key counter = Key.of("idempotent", "a");
    var options = DEFAULT.withIdempotencyKey("order-1");
    List<TransactionResult<Boolean>> results = new ArrayList<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var futures =
          IntStream.range(0, 20)
              .mapToObj(index -> threads.submit(() -> addToCounter(options, counter, 1)))
              .toList();
      for (Future<TransactionResult<Boolean>> future : futures) {
        results.add(future.get());
      }
    }
    assertThat(results).filteredOn(result -> !result.isDuplicate()).hasSize(1);
    assertThat(results)
        .map(TransactionResult::position)
        .containsOnly(results.getFirst().position());

    assertThat(client.deleteIdempotencyKey(DEFAULT, "order-")).isFalse();
    assertThat(client.deleteIdempotencyKey(DEFAULT, "order-1")).isTrue();
    assertThat(addToCounter(options, counter, 1).isDuplicate()).isFalse();
    assertThat(client.runReadOnly(tx -> tx.getCounter(counter)).value()).isEqualTo(2);
  }

  @Test
  void losesNoIncrementWhileEitherGatewayIsPaused() throws Exception {
    Key key = Key.of("increment", "a");
    try (var pool = ClientPool.open(config, 2)) {
      List<ClientConnection> connections =
          IntStream.range(0, 4).mapToObj(index -> pool.createConnection()).toList();
      for (String gatewayId : List.of("gateway-1", "gateway-2")) {
        var increments =
            IntStream.range(0, 40)
                .mapToObj(index ->
                    connections
                        .get(index % 4)
                        .createClient()
                        .runTransaction(
                            LONG_TIMEOUT,
                            tx ->
                                tx.get(key)
                                    .thenApply(value -> {
                                      tx.put(
                                          key,
                                          new byte[] {(byte) (value.orElse(new byte[1])[0] + 1)});
                                      return true;
                                    })))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.anyOf(increments).join();
        cluster.getNodeProcess(gatewayId).sendSignal("STOP");
        try {
          CompletableFuture.allOf(increments).join();
        } finally {
          cluster.getNodeProcess(gatewayId).sendSignal("CONT");
        }
      }
    }
    assertThat(client.runReadOnly(tx -> tx.get(key)).value()).contains(new byte[] {80});
  }

  @Test
  void resolvesUnknownOutcomeFromAnotherClient() throws Exception {
    Key key = Key.of("unknown", "a");
    Transaction tx = client.beginTransaction(DEFAULT.withTimeout(Duration.ofSeconds(3)));
    tx.put(key, tx.get(key).orElse(encodeText("1")));
    cluster.getNodeProcess("gateway-1").sendSignal("STOP");
    cluster.getNodeProcess("gateway-2").sendSignal("STOP");
    String transactionId;
    try {
      transactionId =
          assertThatExceptionOfType(OutcomeUnknownException.class)
              .isThrownBy(tx::commit)
              .actual()
              .getTransactionId();
    } finally {
      cluster.getNodeProcess("gateway-1").sendSignal("CONT");
      cluster.getNodeProcess("gateway-2").sendSignal("CONT");
    }
    try (var other = SealstoreClient.connect(config)) {
      Optional<Position> position = other.resolveOutcome(transactionId);
      assertThat(
              other
                  .runReadOnly(read -> read.getRecord(key))
                  .value()
                  .map(record -> new Position(record.version())))
          .isEqualTo(position);
      assertThat(client.resolveOutcome(transactionId)).isEqualTo(position);
    }
  }

  @Test
  void explainsMisuse() {
    Key key = Key.of("misuse", "a");
    ClusterConfig actual = config.cluster();
    var wrongCluster =
        new ClusterConfig(
            "another", actual.tolerance(), actual.stripes(), actual.shards(), null, actual.nodes());
    SealstoreClient other =
        SealstoreClient.connect(
            new ClientConfig(
                wrongCluster, config.clusterFile(), config.identityName(), false, null));
    assertThatThrownBy(
            () -> other.runReadOnly(DEFAULT.withTimeout(Duration.ofSeconds(2)), tx -> tx.get(key)))
        .hasMessageContaining("clusterId");
    other.close();
    assertThatThrownBy(() -> other.runReadOnly(tx -> tx.get(key)))
        .hasMessageContaining("reason=CLOSED");
    var blockingInFunction =
        client
            .getAsyncClient()
            .runReadOnly(tx -> CompletableFuture.completedFuture(putValue(key, "1")));
    assertThatThrownBy(blockingInFunction::join)
        .hasMessageContaining("blocking call on event loop");
  }

  private static Transaction beginWriting() {
    Transaction tx = client.beginTransaction();
    tx.delete(Key.of("unread", "a"));
    return tx;
  }

  private static Position putValue(Key key, String value) {
    Transaction tx = client.beginTransaction();
    tx.put(key, encodeText(value));
    return tx.commit();
  }

  private static TransactionResult<Boolean> addToCounter(
      TransactionOptions options, Key key, long delta) {
    return client.runTransaction(
        options,
        tx -> {
          tx.addToCounter(key, delta, 0);
          return true;
        });
  }

  private static void assertNotApplied(
      ThrowingCallable call, Reason expectedReason, Key expectedKey) {
    var failure = assertThatExceptionOfType(NotAppliedException.class).isThrownBy(call).actual();
    assertThat(failure.getReason()).isEqualTo(expectedReason);
    assertThat(failure.getKey()).contains(expectedKey);
  }

  private static List<String> getSortKeys(ScanPage page) {
    return page.records().stream().map(record -> record.key().getSortKey()).toList();
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(UTF_8);
  }
}

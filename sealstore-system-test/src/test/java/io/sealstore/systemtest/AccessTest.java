package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.channel.EventLoopGroup;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transaction.replay.OmittedPositions;
import io.sealstore.transaction.replay.RestoreFence;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Grants and revocation on a cluster of processes. */
class AccessTest {
  private static final Key PAYMENT = Key.of("payment", "p1");
  private static final Key CLICK = Key.of("mkt-click", "c1");
  private static final Key EVENT = Key.of("event", "e1");
  private static final byte[] VALUE = "secret".getBytes(UTF_8);
  private static final TransactionOptions DEFAULT = TransactionOptions.DEFAULT;
  private static final String PAYMENT_JSON = "{'table':'payment','partitionKey':'p1'}";
  private static final String CLICK_JSON = "{'table':'mkt-click','partitionKey':'c1'}";

  @TempDir static Path directory;
  private static SecureCluster secure;

  @BeforeAll
  static void startCluster() throws Exception {
    secure = SecureCluster.startCluster(directory);
    secure.issueIdentity("marketing", "read-write");
    secure.runCommand("access grant marketing --table=mkt-* --access=read-write").assertSuccess();
    secure.runCommand("access grant marketing --table=event --access=read-only").assertSuccess();
    try (SealstoreClient client = secure.connectClient("read-write")) {
      client.runTransaction(
          DEFAULT.withIdempotencyKey("payment/1"),
          tx -> {
            tx.put(PAYMENT, VALUE);
            tx.put(EVENT, new byte[1]);
            tx.setStoredResult(VALUE);
            return true;
          });
    }
  }

  @AfterAll
  static void stopCluster() throws Exception {
    secure.close();
  }

  @Test
  void servesGrantedTables() {
    try (SealstoreClient client = secure.connectClient("marketing")) {
      Position start = client.fetchLatestPosition();
      TransactionOptions options = DEFAULT.withIdempotencyKey("mkt-1");
      Function<Transaction, Boolean> function =
          tx -> {
            tx.put(CLICK, tx.get(EVENT).orElseThrow());
            tx.addToCounter(CLICK, 1, 0);
            return true;
          };
      assertThat(client.runTransaction(options, function).isDuplicate()).isFalse();
      assertThat(client.runTransaction(options, function).isDuplicate()).isTrue();
      var async = client.getAsyncClient();
      assertThat(async.readChanges(DEFAULT, start, Set.of("mkt-click")).join().transactions())
          .isNotEmpty();
      assertThat(
              client
                  .runReadOnly(tx -> tx.scanCounters(ScanQuery.ofPartition(CLICK)))
                  .value()
                  .counters())
          .hasSize(1);
      assertThat(async.deleteIdempotencyKeys(DEFAULT, "mkt-").join()).isEqualTo(1);
    }
  }

  @Test
  void deniesEveryNativePathToOtherTables() throws Exception {
    try (SealstoreClient client = secure.connectClient("marketing")) {
      var async = client.getAsyncClient();
      Position start = client.fetchLatestPosition();
      ScanQuery partition = ScanQuery.ofPartition(PAYMENT);
      List<Consumer<Transaction>> operations =
          List.of(
              tx -> tx.getAll(List.of(CLICK, PAYMENT)),
              tx -> tx.get(Key.of("events", "e1")),
              tx -> tx.get(Key.of("mkt", "-click")),
              tx -> tx.get(ClusterSettings.KEY),
              tx -> tx.scan(partition),
              tx -> tx.getCounter(PAYMENT),
              tx -> tx.scanCounters(partition),
              tx -> tx.delete(PAYMENT),
              tx -> tx.put(EVENT, VALUE),
              tx -> tx.addToCounter(PAYMENT, 1, 0));
      for (Consumer<Transaction> operation : operations) {
        assertDenied(() -> runOperation(client, DEFAULT, operation));
      }
      for (Precondition condition :
          List.of(Precondition.ofValue(PAYMENT, VALUE), Precondition.ofEmptyRange(partition))) {
        assertDenied(() ->
            async
                .commitConditionally(DEFAULT, List.of(condition), tx -> tx.put(CLICK, VALUE))
                .join());
      }
      TransactionOptions foreignKey = DEFAULT.withIdempotencyKey("payment/1");
      assertDenied(() -> runOperation(client, foreignKey, _ -> {}));
      assertDenied(() ->
          async.commitConditionally(foreignKey, List.of(), tx -> tx.put(CLICK, VALUE)).join());
      assertDenied(() -> async.deleteIdempotencyKey(DEFAULT, "payment/1").join());
      assertDenied(() -> async.deleteIdempotencyKeys(DEFAULT, "mk").join());
      assertDenied(() -> async.readChanges(DEFAULT, start, Set.of()).join());
      assertDenied(() -> async.readChanges(DEFAULT, start, Set.of("event", "payment")).join());
    }
    secure.runCommand("hot-keys --identity=marketing").assertFailure("table=*");
    secure
        .runCommand("export payment --identity=marketing --to=" + directory.resolve("export"))
        .assertFailure("identity=marketing lacks access=read-only to table=payment");
    assertThat(secure.runCommand("get payment p1").assertSuccess()).isEqualTo("secret\n");
    assertThat(secure.readLogs())
        .contains("Denied identity=marketing request=ReadRequest")
        .containsPattern("Accepted identity=admin .*added=.grant marketing mkt-\\* read-write");
  }

  @Test
  void deniesEveryHttpPathToOtherTables() throws Exception {
    assertThat(secure.postJson("marketing", "/v1/commit", "{'deletes':[" + CLICK_JSON + "]}"))
        .contains("position");
    String[][] requests = {
      {"/v1/read", "{'keys':[" + PAYMENT_JSON + "]}"},
      {"/v1/read", "{'counters':[" + PAYMENT_JSON + "]}"},
      {"/v1/scan", PAYMENT_JSON},
      {"/v1/scan-counters", PAYMENT_JSON},
      {"/v1/scan-table", "{'table':'payment'}"},
      {"/v1/delete-range", PAYMENT_JSON},
      {"/v1/delete-idempotency-keys", "{'prefix':'p'}"},
      {"/v1/commit", "{'deletes':[" + PAYMENT_JSON + "]}"},
      {"/v1/commit", "{'deletes':[" + CLICK_JSON + "],'idempotencyKey':'payment/1'}"},
      {
        "/v1/commit",
        "{'deletes':[" + CLICK_JSON + "],'conditions':[{'key':" + PAYMENT_JSON + ",'version':0}]}"
      },
      {"/v1/rollback", "{'idempotencyKey':'payment/1'}"},
      {"/v1/reserve", "{'reservationId':1,'keys':[" + PAYMENT_JSON + "]}"},
    };
    for (String[] request : requests) {
      assertThat(secure.postJson("marketing", request[0], request[1]))
          .as("%s", List.of(request))
          .contains("permission_denied", "identity=marketing");
    }
    for (String path : List.of("/v1/changes", "/v1/changes?table=payment", "/hot-keys.json")) {
      assertThat(secure.getPath("marketing", "gateway-1", path)).contains("permission_denied");
    }
    assertThat(secure.postJson("read-only", "/v1/read", requests[0][1])).contains("secret");
  }

  @Test
  void hidesNamesOfOtherTablesOnStatusPage() throws Exception {
    assertThat(secure.getPath("read-only", "gateway-1", "/tables.json")).contains("payment");
    assertThat(secure.getPath("marketing", "gateway-1", "/tables.json"))
        .contains("permission_denied")
        .doesNotContain("payment");
  }

  @Test
  void hidesNamesOfOtherTablesInMetrics() throws Exception {
    String readerId = "reader-" + (BucketRange.ofShard(0, 2).contains(getBucket(PAYMENT)) ? 1 : 2);
    assertThat(secure.getPath("read-only", readerId, "/metrics")).contains("table=\"payment\"");
    assertThat(secure.getPath("marketing", readerId, "/metrics"))
        .contains("sealstore_")
        .doesNotContain("payment");
  }

  @Test
  void hidesNamesOfOtherTablesInBinaryProtocol() throws Exception {
    assertThat(fetchTableSizes("read-only")).extracting(TableSize::name).contains("payment");
    assertThatThrownBy(() -> fetchTableSizes("marketing")).hasMessageContaining("denied");
  }

  @Test
  @ExpectedToFail(value = "grants-leak-metadata", withExceptions = AssertionError.class)
  void hidesFeedsOfOtherTables() throws Exception {
    secure.runCommand("feed create audit --table=payment").assertSuccess();
    CommandResult result = secure.runCommand("feed list --identity=marketing");
    secure.runCommand("feed delete audit").assertSuccess();

    assertThat(result.output()).doesNotContain("payment");
  }

  @Test
  void showsMonitorOnlyStatusAndMetrics() throws Exception {
    secure.issueIdentity("prometheus", "monitor");

    secure.runCommand("status --check --identity=prometheus").assertSuccess();
    assertThat(secure.getPath("prometheus", "reader-1", "/metrics")).contains("sealstore_");
    assertThat(secure.getPath("prometheus", "gateway-1", "/status.json")).contains("epoch");
    secure.runCommand("get payment p1 --identity=prometheus").assertFailure("PERMISSION_DENIED");
    secure.runCommand("hot-keys --identity=prometheus").assertFailure("permission denied");
    assertThat(secure.getPath("prometheus", "reader-1", "/hot-keys.json"))
        .contains("permission_denied");
    assertThat(secure.getPath("prometheus", "reader-1", "/metrics"))
        .containsPattern("\nsealstore_http_denials_total [1-9]");
    assertThat(secure.postJson("prometheus", "/v1/read", "{'keys':[" + PAYMENT_JSON + "]}"))
        .contains("permission_denied");
  }

  @Test
  void endsConnectionsAndStreamsOfRevokedIdentity() throws Exception {
    secure.issueIdentity("leaked", "admin");
    secure.runCommand("checkpoint --identity=leaked").assertSuccess();
    Process stream = openStream("leaked");
    try (SealstoreClient client = secure.connectClient("leaked")) {
      runOperation(client, DEFAULT, tx -> tx.get(PAYMENT));

      secure.runCommand("access revoke leaked").assertSuccess();

      assertThat(stream.waitFor(ProcessCluster.TIMEOUT)).isTrue();
      assertDenied(() -> runOperation(client, DEFAULT, tx -> tx.get(PAYMENT)));
    } finally {
      stream.destroy();
    }
    for (String command :
        List.of("log read", "status", "checkpoint", "backup --to=" + directory.resolve("denied"))) {
      secure.runCommand(command + " --identity=leaked").assertFailure("identity=leaked is revoked");
    }
    assertThat(secure.getPath("leaked", "storage-1", "/metrics")).contains("is revoked");
    assertThat(secure.readLogs()).containsPattern("Accepted identity=leaked .*CheckpointRequest");
    secure.runCommand("access grant leaked --table=* --access=admin").assertFailure("is revoked");
    secure.runCommand("access grant leaked --table=* --access=admin --reinstate").assertSuccess();
    secure.runCommand("log read --identity=leaked").assertSuccess();
  }

  @Test
  void closesIdleConnectionOfRevokedIdentityAtStorageNode() throws Exception {
    secure.issueIdentity("idle", "admin");
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile()).withIdentity("idle");
    var reply = new CompletableFuture<Message>();
    var disconnect = new CompletableFuture<Peer>();
    EventLoopGroup eventLoops = EventLoops.createGroup("idle", 1);
    try (var host = new NetworkHost(eventLoops.next(), "(admin)", config.toClusterAddresses())) {
      host.getEnvironment().addMessageHandler(TimeReply.class, (_, time) -> reply.complete(time));
      host.getEnvironment().addDisconnectHandler(disconnect::complete);
      host.execute(() -> host.getPeer("storage-1").send(new TimeRequest(1)));
      assertThat(reply).succeedsWithin(ProcessCluster.TIMEOUT);
      assertThat(disconnect).isNotDone();

      secure.runCommand("access revoke idle").assertSuccess();

      assertThat(disconnect).succeedsWithin(ProcessCluster.TIMEOUT);
    } finally {
      EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
    }
  }

  @Test
  void endsStreamAtFirstGrantAndKeepsLimitAfterLastOne() throws Exception {
    secure.issueIdentity("reports", "read-only");
    Process stream = openStream("reports");
    try {
      secure.runCommand("access grant reports --table=event --access=read-write").assertSuccess();
      assertThat(stream.waitFor(ProcessCluster.TIMEOUT)).isTrue();
    } finally {
      stream.destroy();
    }
    secure.runCommand("delete event e1 --identity=reports").assertFailure("PERMISSION_DENIED");
    secure.runCommand("get event e1 --identity=reports").assertSuccess();
    secure.runCommand("access revoke reports --table=event").assertSuccess();
    secure.runCommand("get event e1 --identity=reports").assertFailure("PERMISSION_DENIED");
  }

  @Test
  void changesNothingForInvalidInputOrOtherIdentities() throws Exception {
    String settings = secure.runCommand("access list --json").assertSuccess();

    secure.runCommand("access grant a --table=x*y --access=read-only").assertFailure("has a *");
    secure
        .runCommand("access grant a --table=$settings --access=read-only")
        .assertFailure("reserved");
    secure.runCommand("access grant a --table=x --access=admin").assertFailure("cannot be granted");
    secure.runCommand("access revoke marketing --table=x").assertFailure("[event, mkt-*]");
    secure.runCommand("access revoke gateway-1").assertFailure("a node");
    secure.runCommand("access revoke admin").assertFailure("cannot limit itself");
    try (SealstoreClient client = secure.connectClient("read-write")) {
      assertDenied(() -> runOperation(client, DEFAULT, tx -> tx.delete(ClusterSettings.KEY)));
      for (Key name : List.of(RestoreFence.COUNTER_NAME, OmittedPositions.createCounterName(0))) {
        assertDenied(() -> runOperation(client, DEFAULT, tx -> tx.addToCounter(name, -1, -1)));
      }
    }

    assertThat(secure.runCommand("access list --json").assertSuccess()).isEqualTo(settings);
  }

  @Test
  void warnsOfNameWithoutCertificate() throws Exception {
    secure.issueIdentity("finance", "read-only");

    assertThat(secure.runCommand("access revoke finanse").errorOutput()).contains("CN=finanse");
    assertThat(secure.runCommand("access revoke finance").errorOutput()).doesNotContain("Warning");
  }

  @Test
  void keepsOneOfTwoAdministratorsThatRevokeEachOther() throws Exception {
    secure.issueIdentity("first", "admin");
    secure.issueIdentity("second", "admin");
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile());
    try (var first = new SettingsAdmin(config.withIdentity("first"));
        var second = new SettingsAdmin(config.withIdentity("second"));
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var _ = List.of(first.fetchSettings(), second.fetchSettings());
      var _ =
          executor.invokeAll(
              List.of(
                  () -> first.updateRule("second", IdentityRule::revokeAccess),
                  () -> second.updateRule("first", IdentityRule::revokeAccess)));
    }

    assertThat(secure.runCommand("access list").assertSuccess().lines())
        .filteredOn(line -> line.matches("(first|second) +revoked"))
        .hasSize(1);
  }

  @Test
  void delayedGrantDoesNotEndLaterRevocation() throws Exception {
    secure.issueIdentity("delayed", "read-only");
    UnaryOperator<IdentityRule> grant =
        rule -> rule.reinstateAccess().addGrant("event", Access.READ_ONLY);
    var isFirstAttempt = new AtomicBoolean(true);
    try (var admin = connectAdmin();
        var other = connectAdmin()) {
      admin.updateRule("delayed", IdentityRule::revokeAccess);

      assertThatThrownBy(() ->
              admin.updateRule(
                  "delayed",
                  rule -> {
                    if (isFirstAttempt.getAndSet(false)) {
                      other.updateRule("delayed", grant);
                      other.updateRule("delayed", IdentityRule::revokeAccess);
                    }
                    return grant.apply(rule);
                  }))
          .hasMessageContaining("another command has changed identity=delayed");

      assertThat(admin.fetchSettings().getRule("delayed").isRevoked()).isTrue();
    }
  }

  @Test
  void servesNoRecordsUntilGatewayHasReadGrants() throws Exception {
    ProcessCluster cluster = secure.cluster();
    int shard = BucketRange.ofShard(0, 2).contains(getBucket(ClusterSettings.KEY)) ? 0 : 1;
    BucketRange otherBuckets = BucketRange.ofShard(1 - shard, 2);
    Key key =
        IntStream.range(0, 100)
            .mapToObj(index -> Key.of("payment", "p" + index))
            .filter(candidate -> otherBuckets.contains(getBucket(candidate)))
            .findFirst()
            .orElseThrow();
    for (String nodeId : List.of("reader-" + (shard + 1), "gateway-1", "gateway-2")) {
      cluster.killNode(nodeId);
    }
    new LocalCluster(directory).launchNode("gateway-1");

    try (SealstoreClient client = secure.connectClient("marketing")) {
      TransactionOptions options = DEFAULT.withTimeout(Duration.ofSeconds(1));
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () -> {
            Throwable failure =
                catchThrowable(() -> client.runReadOnly(options, tx -> tx.get(key)));
            assertThat(failure).isNotNull();
            return Optional.of(failure.toString())
                .filter(text -> !text.contains("does not know the grants"));
          });
      assertThat(secure.getPath("marketing", "gateway-1", "/ready")).contains("access_ready");
      cluster.startNodes();
      assertDenied(() -> client.runReadOnly(tx -> tx.get(key)));
    } finally {
      cluster.startNodes();
    }
  }

  @Test
  void restoresGrants(@TempDir Path restoredDirectory) throws Exception {
    Path backup = directory.resolve("backup");
    secure.runCommand("backup --to=" + backup).assertSuccess();
    try (SecureCluster restored = SecureCluster.startCluster(restoredDirectory)) {
      restored.issueIdentity("marketing", "read-write");

      restored.runCommand("restore --from=" + backup).assertSuccess();

      restored.runCommand("get payment p1 --identity=marketing").assertFailure("PERMISSION_DENIED");
      restored.runCommand("get event e1 --identity=marketing").assertSuccess();
    }
  }

  private static List<TableSize> fetchTableSizes(String name) {
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile());
    try (var admin = new SettingsAdmin(config.withIdentity(name))) {
      return admin.fetchTableSizes();
    }
  }

  private static SettingsAdmin connectAdmin() {
    return new SettingsAdmin(
        ClientConfig.load(secure.cluster().getClusterFile()).withIdentity("admin"));
  }

  private static int getBucket(Key key) {
    return BucketRange.getBucket(key.getPartitionHash());
  }

  /** Returns when the stream has started. */
  private static Process openStream(String name) throws IOException {
    Process stream = secure.createCurl(name, "gateway-1", "/v1/changes?progress=true").start();
    assertThat(stream.inputReader().readLine()).isNotNull().doesNotContain("error");
    return stream;
  }

  private static void runOperation(
      SealstoreClient client, TransactionOptions options, Consumer<Transaction> operation) {
    client.runTransaction(
        options,
        tx -> {
          operation.accept(tx);
          return true;
        });
  }

  private static void assertDenied(ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageContaining("PERMISSION_DENIED");
  }
}

package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.channel.EventLoopGroup;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.ChangePage;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.server.access.SettingsLease;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalCluster;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.EventLoops;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.IdentityRule;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Revocations that meet waiting requests, and paused, restarted or removed nodes. */
@Timeout(300)
class RevocationTest {
  private static final TransactionOptions DEFAULT = TransactionOptions.DEFAULT;
  private static final byte[] VALUE = {1};
  private static final int SETTINGS_SHARD = getShard(ClusterSettings.KEY);
  private static final int OTHER_SHARD = 1 - SETTINGS_SHARD;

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
  void dropsWaitingHttpCommitOfIdentityWithoutGrants() throws Exception {
    secure.issueIdentity("shop", "read-write");
    Key key = createKey("seat", OTHER_SHARD);
    String json = "{'table':'seat','partitionKey':'" + key.getPartitionKey() + "'}";
    String body =
        "{'puts':[{'key':%s,'value':'v'}],'conditions':[{'key':%1$s,'version':0}],'options':{'timeoutMillis':60000}}"
            .formatted(json);
    assertThat(secure.postJson("shop", "/v1/commit", body.replace("seat", "other")))
        .contains("position");
    secure.cluster().killNode(getReaderId(OTHER_SHARD));
    ProcessBuilder curl = secure.createCurl("shop", "gateway-1", "/v1/commit");
    curl.command()
        .addAll(List.of("-HContent-Type:application/json", "-d", body.replace('\'', '"')));
    Process commit = curl.start();
    try {
      assertThat(secure.runCommand("access revoke shop").assertUnconfirmed())
          .contains(getReaderId(OTHER_SHARD));
      assertThat(commit.waitFor(ProcessCluster.TIMEOUT)).isTrue();
    } finally {
      commit.destroy();
      secure.cluster().startNodes();
    }

    assertThat(secure.postJson("read-write", "/v1/commit", body)).doesNotContain("error");
  }

  @Test
  void namesIdentityOfHttpPutThatQuotaRefuses() throws Exception {
    secure.issueIdentity("writer", "read-write");
    secure.runCommand("table quota full --bytes=0").assertSuccess();

    String body = "{'puts':[{'key':{'table':'full','partitionKey':'p'},'value':'v'}]}";

    assertThat(secure.postJson("writer", "/v1/commit", body)).contains("quota_exceeded");
    waitUntilContains(secure::readLogs, "Denied identity=writer request=CommitRequest");
  }

  @Test
  void sendsNoLaterCommitToWaitingRequestOfFeed() throws Exception {
    secure.issueIdentity("consumer", "read-only");
    try (SettingsAdmin admin = connectAdmin(secure.cluster().getClusterFile());
        SealstoreClient writer = secure.connectClient("read-write");
        SealstoreClient consumer = secure.connectClient("consumer")) {
      for (int round = 0; round < 3; round++) {
        admin.updateRule("consumer", rule -> rule.addGrant("order", Access.READ_ONLY));
        CompletableFuture<ChangePage> page =
            readFirstChange(consumer, consumer.fetchLatestPosition());

        admin.updateRule("consumer", rule -> rule.removeGrant("order"));
        writer.commitConditionally(Map.of(), writes -> writes.put(Key.of("order", "p"), VALUE));

        assertThat(page)
            .failsWithin(ProcessCluster.TIMEOUT)
            .withThrowableThat()
            .withMessageContaining("PERMISSION_DENIED");
      }
    }
  }

  @Test
  void listsPausedElasticGatewayWhichThenServesNoRevokedIdentity() throws Exception {
    secure.issueIdentity("paused", "read-only");
    Path elasticFile = copyClusterFile("id = 'gateway-2'\n", "id = 'gateway-2'\nelastic = true\n");
    BlockingQueue<Object> answers = new LinkedBlockingQueue<>();
    EventLoopGroup eventLoops = EventLoops.createGroup("paused", 1);
    try (SettingsAdmin admin = connectAdmin(elasticFile);
        var host =
            new NetworkHost(
                eventLoops.next(),
                NetworkHost.CLIENT_NODE_ID,
                ClientConfig.load(elasticFile).withIdentity("paused").toClusterAddresses())) {
      Environment environment = host.getEnvironment();
      environment.addMessageHandler(ReadReply.class, (_, reply) -> answers.add(reply));
      environment.addMessageHandler(Refusal.class, (_, reply) -> answers.add(reply));
      environment.addDisconnectHandler(answers::add);
      environment.setLogMismatchHandler(
          (sender, _, reply) -> environment.deliverMessage(sender, reply));
      var selector = new SnapshotSelector(SnapshotSelector.Mode.FRESH, 0, 0);
      var read = new ReadRequest(1, Priority.HIGH, selector, List.of(Key.of("seat", "p")));
      do {
        host.execute(() -> host.getPeer("gateway-2").send(read));
      } while (!(answers.take() instanceof ReadReply));
      secure.cluster().getNodeProcess("gateway-2").sendSignal("STOP");
      try {
        assertThat(admin.updateRule("paused", IdentityRule::revokeAccess).unconfirmedNodes())
            .contains("gateway-2");
        host.execute(() -> host.getPeer("gateway-2").send(read));
      } finally {
        secure.cluster().getNodeProcess("gateway-2").sendSignal("CONT");
      }
      assertThat(answers.take()).isNotInstanceOf(ReadReply.class);

      secure.cluster().killNode("gateway-2");
      assertThat(admin.updateRule("paused", IdentityRule::revokeAccess).unconfirmedNodes())
          .doesNotContain("gateway-2");
    } finally {
      EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
      secure.cluster().startNodes();
    }
  }

  @Test
  void servesOtherShardUntilNoReaderCanConfirmGrants() throws Exception {
    Key key = createKey("event", OTHER_SHARD);
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile());
    try (SealstoreClient client = secure.connectClient("read-write");
        var waiter = new AdminClient(config.toClusterAddresses())) {
      client.runReadOnly(tx -> tx.get(key));
      secure.cluster().killNode(getReaderId(SETTINGS_SHARD));
      Thread.sleep(Duration.ofNanos(2 * SettingsLease.DURATION_NANOS));

      client.commitConditionally(Map.of(), writes -> writes.put(key, VALUE));

      // A gateway answers no request for the status, so this one waits as a commit could.
      var waitingRequest =
          waiter.sendRequest(
              "gateway-1", StatusRequest::new, StatusReply.class, ProcessCluster.TIMEOUT);
      waiter
          .sendRequest("gateway-1", TimeRequest::new, TimeReply.class, ProcessCluster.TIMEOUT)
          .exceptionally(_ -> null)
          .join();
      secure.cluster().killNode(getReaderId(OTHER_SHARD));
      assertThat(catchThrowable(waitingRequest::join))
          .cause()
          .isNotInstanceOf(SocketTimeoutException.class);
      TransactionOptions options = DEFAULT.withTimeout(Duration.ofSeconds(1));
      waitUntilFailure(
          () -> client.runReadOnly(options, tx -> tx.get(key)), "does not know the grants");
    } finally {
      secure.cluster().startNodes();
    }
  }

  @Test
  void keepsRevocationOfAdministratorAfterRestartInOutage() throws Exception {
    secure.issueIdentity("stolen", "admin");
    try (SettingsAdmin admin = connectAdmin(secure.cluster().getClusterFile())) {
      while (admin
          .updateRule("stolen", IdentityRule::revokeAccess)
          .unconfirmedNodes()
          .contains("storage-1")) {
        secure.cluster().startNodes();
      }
    }
    secure.cluster().killNodes();
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile());
    try (var stolen = new AdminClient(config.withIdentity("stolen").toClusterAddresses());
        var admin = new AdminClient(config.withIdentity("admin").toClusterAddresses())) {
      new LocalCluster(directory).launchNode("storage-1");

      waitUntilFailure(() -> requestTime(stolen), "identity=stolen is revoked");
      assertThat(requestTime(admin)).isNotNull();
    } finally {
      secure.cluster().startNodes();
    }
  }

  @Test
  void appliesStoredRulesToStatusPageAfterRestartInOutage() throws Exception {
    secure.issueIdentity("departed", "read-only");
    secure.issueIdentity("kiosk", "read-only");
    try (SettingsAdmin admin = connectAdmin(secure.cluster().getClusterFile())) {
      var _ = admin.updateRule("kiosk", rule -> rule.addGrant("seat", Access.READ_ONLY));
      while (admin
          .updateRule("departed", IdentityRule::revokeAccess)
          .unconfirmedNodes()
          .contains("reader-1")) {
        secure.cluster().startNodes();
      }
    }
    secure.cluster().killNodes();
    try {
      new LocalCluster(directory).launchNode("reader-1");

      waitUntilContains(() -> fetchPage("kiosk", "/tables.json"), "lacks access");
      assertThat(fetchPage("admin", "/metrics")).contains("sealstore_");
      assertThat(fetchPage("departed", "/metrics")).doesNotContain("sealstore_");
    } finally {
      secure.cluster().startNodes();
    }
  }

  /** Returns an empty string if the connection fails. */
  private static String fetchPage(String identity, String path)
      throws IOException, InterruptedException {
    return CommandResult.runProcess(secure.createCurl(identity, "reader-1", path)).output();
  }

  @Test
  @ExpectedToFail(value = "revocation-is-not-immediate", withExceptions = AssertionError.class)
  void deniesAdministratorAtNodeThatHasMissedRevocation() throws Exception {
    secure.issueIdentity("missed", "admin");
    secure.cluster().killNode("gateway-2");
    ClientConfig config = ClientConfig.load(secure.cluster().getClusterFile());
    try (SettingsAdmin settings = connectAdmin(secure.cluster().getClusterFile());
        var missed = new ClusterAdmin(config.withIdentity("missed"));
        var admin = new ClusterAdmin(config.withIdentity("admin"))) {
      settings.updateRule("missed", IdentityRule::revokeAccess);
      secure.cluster().killNodes();
      new LocalCluster(directory).launchNode("gateway-2");
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () ->
              admin
                  .fetchMetrics("gateway-2")
                  .handle((_, failure) -> Optional.ofNullable(failure).map(Throwable::toString))
                  .join());

      assertThat(catchThrowable(missed.fetchMetrics("gateway-2")::join))
          .hasMessageContaining("identity=missed is revoked");
    } finally {
      secure.cluster().startNodes();
    }
  }

  @Test
  void revokesCertificateOfRemovedNode() throws Exception {
    Path formerFile = copyClusterFile("id = 'gateway-2'", "id = 'removed'");
    CommandResult.runCommand("credentials", "issue", "removed", "--config=" + formerFile)
        .assertSuccess();
    try (SealstoreClient client = secure.connectClient("removed")) {
      client.fetchLatestPosition();

      secure.runCommand("access revoke removed").assertSuccess();

      assertThat(catchThrowable(client::fetchLatestPosition))
          .hasMessageContaining("identity=removed is revoked");
    }
    assertThat(secure.postJson("removed", "/v1/position", "{}")).contains("is revoked");
    secure.runCommand("log read --identity=removed").assertFailure("is revoked");
    CommandResult.runCommand("access", "revoke", "gateway-2", "--config=" + formerFile)
        .assertFailure("a node");
  }

  private static TimeReply requestTime(AdminClient client) {
    return client
        .sendRequest("storage-1", TimeRequest::new, TimeReply.class, ProcessCluster.TIMEOUT)
        .join();
  }

  private static CompletableFuture<ChangePage> readFirstChange(
      SealstoreClient client, Position after) {
    return client
        .getAsyncClient()
        .readChanges(DEFAULT, after, Set.of("order"))
        .thenCompose(page ->
            page.transactions().isEmpty()
                ? readFirstChange(client, page.resumePosition())
                : CompletableFuture.completedFuture(page));
  }

  private interface TextSource {
    String readText() throws IOException, InterruptedException;
  }

  private static void waitUntilContains(TextSource source, String expectedText) throws Exception {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> Optional.of(source.readText()).filter(text -> !text.contains(expectedText)));
  }

  private static void waitUntilFailure(Supplier<?> call, String expectedText) throws Exception {
    waitUntilContains(() -> String.valueOf(catchThrowable(call::get)), expectedText);
  }

  private static Path copyClusterFile(String text, String replacement) throws IOException {
    String original = Files.readString(secure.cluster().getClusterFile());
    assertThat(original).contains(text);
    return Files.writeString(directory.resolve("copy.toml"), original.replace(text, replacement));
  }

  private static SettingsAdmin connectAdmin(Path clusterFile) {
    return new SettingsAdmin(ClientConfig.load(clusterFile).withIdentity("admin"));
  }

  private static Key createKey(String table, int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> Key.of(table, "p" + index))
        .filter(key -> getShard(key) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static int getShard(Key key) {
    return BucketRange.ofShard(0, 2).contains(BucketRange.getBucket(key.getPartitionHash()))
        ? 0
        : 1;
  }

  private static String getReaderId(int shard) {
    return "reader-" + (shard + 1);
  }
}

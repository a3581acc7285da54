package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.AdminMessage.BootstrapRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.Overload;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client outlives its log. In the new one, every former position is soon below the head. */
class FormerLogClientScenarioTest {
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(50));
  private static final TransactionOptions STALE_OPTIONS = OPTIONS.withReadMode(ReadMode.STALE);
  private static final Key SEAT = Key.of("seats", "a1");
  private static final int FORMER_RECORD_COUNT = 10;

  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));
  private final SimulatedClient process = cluster.connectClient();
  private final AsyncSealstoreClient client = process.getApi();

  @BeforeEach
  void useFormerLog() {
    putRecords(client, FORMER_RECORD_COUNT);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void readsAndWritesNewLogThatIsShorter() {
    createLogAnew(1);

    assertThat(hasSeat()).isFalse();
    FormerLogs.putRecord(cluster, client, SEAT);
    assertThat(hasSeat()).isTrue();
  }

  @Test
  void reportsUnknownOutcomeOfFormerCommitToEveryClient() {
    var replies = cluster.holdMessages(CommitReply.class);
    var commit =
        client.commitConditionally(OPTIONS, List.of(), writes -> writes.put(SEAT, new byte[1]));
    cluster.waitUntil(
        () -> !replies.getHeldMessages().isEmpty(), SimulatedCluster.RECOVERY_TIMEOUT);
    replies.dropMessages();

    createLogAnew(3 * FORMER_RECORD_COUNT);

    String transactionId = waitForFailure(commit, OutcomeUnknownException.class).getTransactionId();
    for (AsyncSealstoreClient resolver : List.of(client, cluster.connectClient().getApi())) {
      assertThat(
              waitForFailure(
                      resolver.resolveOutcome(OPTIONS, transactionId),
                      OutcomeUnknownException.class)
                  .isForgotten())
          .isTrue();
    }
    assertThat(hasSeat()).isFalse();
  }

  @Test
  void resolvesIdOfNewLogWithClientOfFormerOne() {
    createLogAnew(1);
    AsyncSealstoreClient newClient = cluster.connectClient().getApi();
    String transactionId = cluster.waitForResult(newClient.createTransactionId(OPTIONS));
    var result =
        cluster.waitForResult(
            newClient.commitConditionally(
                OPTIONS, transactionId, List.of(), writes -> writes.put(SEAT, new byte[1])));

    assertThat(cluster.waitForResult(client.resolveOutcome(OPTIONS, transactionId)))
        .contains(result.position());
  }

  @Test
  void neverAppendsFixedIdOfFormerLog() {
    String transactionId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    createLogAnew(3 * FORMER_RECORD_COUNT);

    for (AsyncSealstoreClient committer : List.of(client, cluster.connectClient().getApi())) {
      var commit =
          committer.commitConditionally(
              OPTIONS, transactionId, List.of(), writes -> writes.put(SEAT, new byte[1]));
      // Another copy may have committed in the former log, and a restore can include it.
      assertThat(waitForFailure(commit, OutcomeUnknownException.class).isForgotten()).isTrue();
    }
    assertThat(hasSeat()).isFalse();
  }

  @Test
  void answersFixedIdOfFormerLogOnlyFromItsIdempotencyKey() {
    TransactionOptions options = OPTIONS.withIdempotencyKey("payment");
    String transactionId = cluster.waitForResult(client.createTransactionId(OPTIONS));
    createLogAnew(3 * FORMER_RECORD_COUNT);
    Consumer<WriteOperations> writer = writes -> writes.put(SEAT, new byte[1]);

    var commit = client.commitConditionally(options, transactionId, List.of(), writer);
    assertThat(waitForFailure(commit, OutcomeUnknownException.class).isForgotten()).isTrue();
    cluster.waitForResult(client.commitConditionally(options, List.of(), writer));
    var copy = client.commitConditionally(options, transactionId, List.of(), writer);

    assertThat(cluster.waitForResult(copy).isDuplicate()).isTrue();
  }

  @Test
  void deniesNoFormerCommitToRepeatOfOtherClient() {
    TransactionOptions options = OPTIONS.withIdempotencyKey("payment");
    cluster.waitForResult(
        client.commitConditionally(options, List.of(), writes -> writes.put(SEAT, new byte[1])));
    cluster.abandonLog(List.of());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.pollUntil(
        "the log exists",
        () -> {
          cluster
              .getOperator()
              .sendRequest("layout-0", id -> new BootstrapRequest(id, /* isForRestore= */ true));
          return cluster.getLayout().isBootstrapped();
        });

    var repeat = cluster.connectClient().getApi().runTransaction(options, tx -> tx.get(SEAT));

    assertThat(catchThrowable(() -> cluster.waitForResult(repeat)))
        .hasMessageContaining("incomplete restore");
  }

  @Test
  @ExpectedToFail(
      value = "repeat-before-restore-not-final: a new log does not show that a restore will follow",
      withExceptions = AssertionError.class)
  void deniesNoFormerCommitInLogThatAwaitsNoRestore() {
    TransactionOptions options = OPTIONS.withIdempotencyKey("payment");
    cluster.waitForResult(
        client.commitConditionally(options, List.of(), writes -> writes.put(SEAT, new byte[1])));
    createLogAnew(0);

    var repeat = cluster.connectClient().getApi().runTransaction(options, tx -> tx.get(SEAT));

    assertThat(catchThrowable(() -> cluster.waitForResult(repeat))).isNotNull();
  }

  @Test
  void neverCommitsOnReadsOfFormerLog() {
    AsyncTransaction transaction = client.beginTransaction(OPTIONS);
    cluster.waitForResult(transaction.get(SEAT));
    createLogAnew(3 * FORMER_RECORD_COUNT);

    transaction.put(SEAT, new byte[1]);

    assertThat(waitForFailure(transaction.commit(), NotAppliedException.class).getReason())
        .isEqualTo(Reason.SNAPSHOT_TOO_OLD);
    assertThat(hasSeat()).isFalse();
  }

  @Test
  void readsOwnCommitAfterFailoverToResumedGatewayOfFormerLog() {
    List<SimulatedNode> pausedNodes = createLogBesidePausedNodes("gateway-0");
    AsyncSealstoreClient newClient = cluster.connectClient().getApi();
    FormerLogs.putRecord(cluster, newClient, SEAT);
    SimulatedNode gateway = cluster.getNode("gateway-1");
    gateway.kill();
    pausedNodes.forEach(SimulatedNode::resume);

    var read = newClient.runReadOnly(STALE_OPTIONS, transaction -> transaction.get(SEAT));
    cluster.runFor(Duration.ofSeconds(1));
    gateway.start();

    assertThat(cluster.waitForResult(read).value()).isPresent();
  }

  @Test
  void readsNoFormerRecordAtResumedGatewayWithNewClient() {
    createLogBesidePausedNodes("gateway-1").forEach(SimulatedNode::resume);

    assertThat(readFormerRecord(cluster.connectClient().getApi())).isEmpty();
  }

  /** With that log, its next {@code STALE} read would pass without a barrier. */
  @Test
  void takesNoFormerLogFromOverloadNoticeOfResumedGateway() {
    createLogBesidePausedNodes("gateway-1").forEach(SimulatedNode::resume);
    var hasNotice = new AtomicBoolean();
    cluster
        .getNetwork()
        .observeSends(sent ->
            hasNotice.compareAndSet(
                false, sent.message() instanceof Overload && sent.senderId().equals("gateway-1")));
    SimulatedClient newClient = cluster.connectClient();

    for (int index = 0; index < 500 && !hasNotice.get(); index++) {
      var _ = newClient.getApi().runReadOnly(OPTIONS, transaction -> transaction.get(SEAT));
      cluster.runFor(Duration.ofMillis(1));
    }
    cluster.runFor(Duration.ofMillis(1));

    assertThat(hasNotice).isTrue();
    assertThat(newClient.getProcess().getEnvironment().getLogId()).isEqualTo(LogIds.NONE);
  }

  /** The HTTP service of a paused node is such a client. */
  @Test
  void readsNoFormerRecordAtResumedGatewayWithFormerClient() {
    List<SimulatedNode> pausedNodes = createLogBesidePausedNodes("gateway-0");
    cluster.runFor(Duration.ofSeconds(1));
    pausedNodes.forEach(SimulatedNode::resume);
    process.getProcess().resume();

    assertThat(readFormerRecord(client)).isEmpty();
  }

  /** Every partition looks the same to them, so they cannot refuse a stale read. */
  @Test
  void servesOnlyStaleReadsAtCutOffGatewayOfFormerLog() {
    createLogBesideCutOffGateway();

    assertThat(readFormerRecord(client)).isNotEmpty();
    var read = client.runReadOnly(OPTIONS, view -> view.get(Key.of(FormerLogs.TABLE, "record-0")));
    assertThat(waitForFailure(read, NotAppliedException.class)).hasMessageContaining("TIMEOUT");
  }

  @Test
  @ExpectedToFail(
      value = "former-gateway-feed: every partition looks the same, and permits stale reads",
      withExceptions = AssertionError.class)
  void readsNoFormerRecordAtCutOffGatewayWithFormerClient() {
    createLogBesideCutOffGateway();

    assertThat(readFormerRecord(client)).isEmpty();
  }

  private void createLogBesideCutOffGateway() {
    List<String> cutOffIds = List.of("gateway-0", "reader-0", process.getId());
    List<SimulatedNode> cutOffNodes =
        List.of(cluster.getNode("gateway-0"), cluster.getNode("reader-0"));
    List<String> otherIds =
        cluster.getNodes().stream()
            .map(SimulatedNode::getId)
            .filter(id -> !cutOffIds.contains(id))
            .toList();
    cluster.getNode("reader-1").kill();
    cluster.runFor(Duration.ofSeconds(2));
    var _ = cluster.getNetwork().blockLinks(otherIds, cutOffIds);
    cluster.abandonLog(cutOffNodes);
    cutOffNodes.forEach(SimulatedNode::resume);
    cluster.startNodes();
    cluster.pollUntil("the log exists", () -> cluster.getLayout().isBootstrapped());
  }

  @Test
  void reportsNoTrimOfFormerLogAtResumedGatewayToNewClient() {
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed",
        () ->
            cluster.getNode("storage-0").getHealth().storage().trimOffset() > FORMER_RECORD_COUNT);
    createLogBesidePausedNodes("gateway-1").forEach(SimulatedNode::resume);

    var page = cluster.connectClient().getApi().readChanges(OPTIONS, new Position(0), Set.of());

    assertThat(cluster.waitForResult(page).logId()).isEqualTo(cluster.getLayout().logId());
  }

  @Test
  void refusesStoredFeedPositionOfFormerLog() {
    var storedPosition = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    long storedLogId = client.getLogId();
    createLogAnew(3 * FORMER_RECORD_COUNT);

    var page =
        cluster
            .connectClient()
            .getApi()
            .createClientForLog(storedLogId)
            .readChanges(OPTIONS, storedPosition, Set.of());

    assertThat(catchThrowable(() -> cluster.waitForResult(page)))
        .hasMessageContaining("POSITION_TRIMMED");
  }

  @Test
  void refusesBoundOfDeletionThatNewLogHasNotReached() {
    var storedPosition = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    createLogAnew(0);
    AsyncSealstoreClient caller = cluster.connectClient().getApi();
    FormerLogs.putRecord(cluster, caller, SEAT);

    var deletion =
        caller.runTransaction(
            OPTIONS, tx -> tx.deleteRange(ScanQuery.ofPartition(SEAT), storedPosition));

    assertThat(waitForFailure(deletion, NotAppliedException.class))
        .hasMessageContaining("has not reached");
    assertThat(hasSeat()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "log-identity: a position is one number, which names no log",
      withExceptions = AssertionError.class)
  void refusesFeedPositionOfFormerLogThatWasStoredWithoutLogId() {
    var storedPosition = cluster.waitForResult(client.fetchLatestPosition(OPTIONS));
    createLogAnew(3 * FORMER_RECORD_COUNT);

    var page = cluster.connectClient().getApi().readChanges(OPTIONS, storedPosition, Set.of());

    assertThat(catchThrowable(() -> cluster.waitForResult(page)))
        .hasMessageContaining("POSITION_TRIMMED");
  }

  @Test
  void readsFeedAtPositionOfNewLogThatClientHasNotNoticed() {
    long formerLogId = client.getLogId();
    cluster.abandonLog(List.of());
    cluster.startNodes();
    cluster.pollUntil("the log exists", () -> cluster.getLayout().isBootstrapped());
    AsyncSealstoreClient other = cluster.connectClient().getApi();
    FormerLogs.putRecord(cluster, other, SEAT);
    Position position = cluster.waitForResult(other.fetchLatestPosition(OPTIONS));
    assertThat(client.getLogId()).isEqualTo(formerLogId);

    var page = client.createClientForLog(other.getLogId()).readChanges(OPTIONS, position, Set.of());

    assertThat(cluster.waitForResult(page).logId()).isEqualTo(other.getLogId());
  }

  /** The new log reuses the version, as one does that is restored under clocks that are behind. */
  @Test
  void refusesReusedPositionsThatAreStoredWithTheirLogId() {
    createLogAnew(0);
    Consumer<WriteOperations> writer = writes -> writes.put(SEAT, new byte[1]);
    AsyncSealstoreClient formerClient = cluster.connectClient().getApi();
    Position position =
        cluster
            .waitForResult(formerClient.commitConditionally(OPTIONS, List.of(), writer))
            .position();
    long logId = formerClient.getLogId();
    createLogAnew(0);
    var commit = cluster.connectClient().getApi().commitConditionally(OPTIONS, List.of(), writer);
    assertThat(cluster.waitForResult(commit).position()).isEqualTo(position);
    List<Function<AsyncSealstoreClient, CompletableFuture<?>>> calls =
        List.of(
            caller -> caller.readChanges(OPTIONS, position, Set.of()),
            caller ->
                caller.runReadOnly(STALE_OPTIONS.withMinimumPosition(position), tx -> tx.get(SEAT)),
            caller ->
                caller.commitConditionally(
                    OPTIONS, List.of(Precondition.ofVersion(SEAT, position.value())), writer),
            caller -> caller.commitConditionally(OPTIONS, List.of(), writer));

    for (var call : calls) {
      var result = call.apply(cluster.connectClient().getApi().createClientForLog(logId));
      assertThat(waitForFailure(result, NotAppliedException.class))
          .hasMessageContaining("logId=" + logId);
      cluster.waitForResult(
          call.apply(
              cluster.connectClient().getApi().createClientForLog(cluster.getLayout().logId())));
    }
  }

  /** The paused gateway and reader hear no layout node, so they cannot learn of the new log. */
  private List<SimulatedNode> createLogBesidePausedNodes(String gatewayId) {
    List<String> pausedIds = List.of(gatewayId, "reader-0");
    List<SimulatedNode> pausedNodes = pausedIds.stream().map(cluster::getNode).toList();
    cluster.getNode("reader-1").kill();
    cluster.runFor(Duration.ofSeconds(2));
    process.getProcess().pause();
    cluster.abandonLog(pausedNodes);
    cluster.startNodes();
    cluster.pollUntil(
        "the new reader serves",
        () -> cluster.getNode("reader-1").getHealth().reader().isReaderServing());
    var _ =
        cluster
            .getNetwork()
            .blockLinks(cluster.getSpec().topology().getNodeIds(Role.LAYOUT), pausedIds);
    return pausedNodes;
  }

  private void createLogAnew(int recordCount) {
    process.getProcess().pause();
    cluster.abandonLog(List.of());
    cluster.startNodes();
    cluster.waitUntilServing();
    putRecords(cluster.connectClient().getApi(), recordCount);
    process.getProcess().resume();
    // The client notices that its connection has closed, so no request is lost on it.
    cluster.runFor(Duration.ofMillis(100));
  }

  private void putRecords(AsyncSealstoreClient writer, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      FormerLogs.putRecord(cluster, writer, Key.of("records", "record-" + index));
    }
  }

  private Optional<byte[]> readFormerRecord(AsyncSealstoreClient reader) {
    Key key = Key.of("records", "record-0");
    return cluster
        .waitForResult(reader.runReadOnly(STALE_OPTIONS, transaction -> transaction.get(key)))
        .value();
  }

  private boolean hasSeat() {
    return cluster
        .waitForResult(
            client.runReadOnly(transaction -> transaction.get(SEAT).thenApply(Optional::isPresent)))
        .value();
  }

  private <E> E waitForFailure(CompletableFuture<?> result, Class<E> type) {
    return type.cast(catchThrowable(() -> cluster.waitForResult(result)).getCause());
  }
}

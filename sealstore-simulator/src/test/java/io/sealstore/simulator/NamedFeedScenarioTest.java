package io.sealstore.simulator;

import static io.sealstore.simulator.SimulatedCluster.RECOVERY_TIMEOUT;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.inspect.FeedChanges;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.message.AdminMessage.FeedsRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.FeedLookupRequest;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A named feed whose consumer is down while checkpoints follow each other (rule 18). */
@SuppressWarnings("NullAway.Init")
class NamedFeedScenarioTest {
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;
  private static final Key SALES = Key.of(ScenarioClient.TABLE, "sales");
  private static final int SPLIT_VALUE_BYTES = 600 << 10;

  private final List<Position> commitPositions = new ArrayList<>();

  @AutoClose private SimulatedCluster cluster;
  private AsyncSealstoreClient client;
  private FeedDefinition definition;

  @Test
  void deliversEveryCommitAfterRestartOfAllNodes() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofHours(1));
    for (int round = 0; round < 3; round++) {
      commitSales(/* count= */ 150, /* valueBytes= */ 100);
      commitSales(/* count= */ 1, SPLIT_VALUE_BYTES);
      assertThat(runCheckpoint().feedNames()).containsExactly(definition.name());
      cluster.getNodes().forEach(SimulatedNode::losePower);
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.waitUntilServing();
      // The first message ends the operator's connection to the previous incarnation.
      cluster.getOperator().sendRequest(getReader().getId(), FeedsRequest::new);
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(getReader().getMetric("reader_verdict_history_bytes")).isLessThan(50_000);
    assertFeedHasSalesFrom(0);
  }

  @Test
  void trimsAcknowledgedLogButNoPartOfLaterCommit() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofHours(1));
    commitSales(/* count= */ 20, /* valueBytes= */ 100);
    cluster.runFor(Duration.ofSeconds(1));
    // The parts then span several marks.
    cluster.getNodes(Role.STORAGE).forEach(node -> node.setDiskLatency(50_000_000));
    commitSales(/* count= */ 1, SPLIT_VALUE_BYTES);
    cluster.getNodes(Role.STORAGE).forEach(node -> node.setDiskLatency(500_000));
    acknowledgePosition(Position.getSnapshotAt(commitPositions.getLast().getOffset() - 1));

    assertThat(runCheckpoint().trimOffset()).isGreaterThan(commitPositions.get(19).getOffset());
    assertFeedHasSalesFrom(20);
  }

  @Test
  void finishesTrimOfCheckpointAfterAcknowledgementOrDeletion() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofHours(1));
    commitSales(/* count= */ 5, /* valueBytes= */ 100);
    assertThat(runCheckpoint().trimOffset()).isLessThanOrEqualTo(getFirstCommitOffset());

    acknowledgePosition(cluster.waitForResult(client.fetchLatestPosition(OPTIONS)).value());
    waitForTrimOfLastCommit();

    commitSales(/* count= */ 5, /* valueBytes= */ 100);
    assertThat(runCheckpoint().feedNames()).isNotEmpty();
    cluster.waitForResult(FeedChanges.deleteFeed(client, definition.name()));
    waitForTrimOfLastCommit();
    assertThat(runCheckpoint().feedNames()).isEmpty();
  }

  @Test
  void warnsAndIsOvertakenAfterItsRetention() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofSeconds(40));
    commitSales(/* count= */ 5, /* valueBytes= */ 100);
    cluster.runFor(Duration.ofSeconds(30));
    commitSales(/* count= */ 5, /* valueBytes= */ 100);
    runCheckpoint();
    assertThat(fetchUsage().usedPercent()).isBetween(75, 99);
    assertFeedHasSalesFrom(0);

    cluster.runFor(Duration.ofSeconds(15));
    commitSales(/* count= */ 1, /* valueBytes= */ 100);
    cluster.pollUntil("the feed is overtaken", () -> fetchUsage().isOvertaken());

    assertThatThrownBy(this::readFeed).hasMessageContaining("POSITION_TRIMMED");
    acknowledgePosition(commitPositions.get(5).value() - 1);
    assertFeedHasSalesFrom(5);
  }

  @Test
  void reportsWholeLagOfOvertakenFeed() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofSeconds(40));
    for (int round = 0; round < 8; round++) {
      commitSales(/* count= */ 1, /* valueBytes= */ 100);
      cluster.runFor(Duration.ofSeconds(10));
    }
    commitSales(/* count= */ 1, /* valueBytes= */ 100);
    runCheckpoint();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(fetchUsage().isOvertaken()).isTrue();
    assertThat(fetchUsage().lagMillis()).isBetween(80_000L, 90_000L);
  }

  @Test
  @ExpectedToFail(value = "feed-overtaken-early", withExceptions = AssertionError.class)
  void keepsSmallBacklogWhileOtherProgramFillsDisks() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofDays(1));
    commitSales(/* count= */ 5, /* valueBytes= */ 100);
    runCheckpoint();

    cluster.getReplicas(0).forEach(node -> node.getDirectory().limitFreeBytes(0));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getReplicas(0).forEach(node -> node.getDirectory().removeSpaceLimit());
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(fetchUsage().isOvertaken()).isFalse();
  }

  @Test
  void countsNoAcknowledgedLogAfterLargeCommit() {
    assertThat(measureHeldBytes(/* interruptsUpload= */ false)).isLessThan(100_000);
  }

  /** The parts of the interrupted upload stay pending until the next checkpoint. */
  @Test
  @ExpectedToFail(value = "feed-overtaken-early", withExceptions = AssertionError.class)
  void countsNoAcknowledgedLogAfterInterruptedLargeCommit() {
    assertThat(measureHeldBytes(/* interruptsUpload= */ true)).isLessThan(100_000);
  }

  @Test
  void warnsAndYieldsToCommitsOnSmallDisks() {
    startCluster(/* diskBytes= */ 4 << 20);
    createFeed(Duration.ofDays(1));
    int maxPercent = 0;
    for (FeedUsage usage = fetchUsage(); !usage.isOvertaken(); usage = fetchUsage()) {
      maxPercent = usage.usedPercent();
      commitSales(/* count= */ 5, /* valueBytes= */ 4000);
      cluster.runFor(Duration.ofMillis(100));
      assertThat(commitPositions).hasSizeLessThan(1000);
    }
    for (int round = 0; round < 200; round++) {
      commitSales(/* count= */ 5, /* valueBytes= */ 4000);
      cluster.runFor(Duration.ofMillis(100));
    }

    assertThat(maxPercent).isGreaterThan(90);
    assertThat(cluster.getNodes(Role.GATEWAY))
        .allMatch(gateway -> gateway.getCounter("gateway_disk_full_refusals") == 0);
  }

  @Test
  void keepsLogWhileOneReplicaIsFull() {
    startCluster(/* diskBytes= */ 16 << 20);
    createFeed(Duration.ofDays(1));
    commitSales(/* count= */ 100, /* valueBytes= */ 4000);
    runCheckpoint();

    cluster.getNode("storage-0").getDirectory().fillFileSystem(/* freeBytes= */ 0);
    commitSales(/* count= */ 100, /* valueBytes= */ 4000);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getNode("storage-0").getHealth().storage().isDiskFull()).isTrue();
    assertFeedHasSalesFrom(0);
  }

  @Test
  void refusesInvalidAcknowledgementsAndKeepsPosition() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofHours(1));
    commitSales(/* count= */ 2, /* valueBytes= */ 100);
    long position = commitPositions.getLast().value();
    var higher = client.acknowledgeFeed(OPTIONS, definition, commitPositions.getLast());
    var lower = client.acknowledgeFeed(OPTIONS, definition, commitPositions.getFirst());
    cluster.waitForResult(CompletableFuture.allOf(higher, lower));

    assertThat(acknowledgePosition(1)).isEqualTo(position);
    assertThatThrownBy(() -> acknowledgePosition(position << 10))
        .hasMessageContaining("is above the latest position");
    assertThatThrownBy(() -> createFeed(Duration.ofHours(2)))
        .hasMessageContaining("exists with another definition");
    assertThatThrownBy(() -> acknowledgePosition(position + 1))
        .hasMessageContaining("was deleted or replaced");
    createFeed(Duration.ofHours(1));
    assertThat(fetchUsage().position()).isEqualTo(position);
  }

  @Test
  void archivesNothingWithoutFeed() {
    startCluster(Long.MAX_VALUE);
    commitSales(/* count= */ 300, /* valueBytes= */ 1);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(getReader().getMetric("reader_verdict_history_bytes")).isGreaterThan(32 << 10);
    assertThat(getReader().getCounter("feed_archives")).isZero();
  }

  @Test
  void warnsOnIdleCluster() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofSeconds(40));
    commitSales(/* count= */ 1, /* valueBytes= */ 100);

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(fetchUsage().usedPercent()).isBetween(70, 80);
  }

  @Test
  void warnsForHalfOfRetentionAfterLongerOutage() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofSeconds(40));
    commitSales(/* count= */ 1, /* valueBytes= */ 100);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(60));
    cluster.startNodes();
    cluster.waitUntilServing();
    // The first message ends the operator's connection to the previous incarnation.
    cluster.getOperator().sendRequest(getReader().getId(), FeedsRequest::new);
    cluster.runFor(Duration.ofSeconds(1));

    commitSales(/* count= */ 1, /* valueBytes= */ 100);
    runCheckpoint();
    cluster.runFor(Duration.ofSeconds(15));

    assertThat(fetchUsage().usedPercent()).isEqualTo(100);
    assertFeedHasSalesFrom(0);
    cluster.pollUntil("the feed is overtaken", () -> fetchUsage().isOvertaken());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsAtCreationAfterInterruptedCommand(boolean acknowledgesEarlierPosition) {
    startCluster(Long.MAX_VALUE);
    commitSales(/* count= */ 2, /* valueBytes= */ 100);
    runCheckpoint();
    commitSales(/* count= */ 3, /* valueBytes= */ 100);
    MessageRule lookups = cluster.holdMessages(FeedLookupRequest.class);

    assertThatThrownBy(() -> createFeed(Duration.ofHours(1)))
        .hasCauseInstanceOf(FeedChanges.UnconfirmedCreationException.class);

    lookups.dropMessages();
    commitSales(/* count= */ 2, /* valueBytes= */ 100);
    assertThat(fetchUsage().isOvertaken()).isFalse();
    if (acknowledgesEarlierPosition) {
      acknowledgePosition(commitPositions.get(2).value());
    }
    assertFeedHasSalesFrom(5);
  }

  @Test
  void keepsNewFeedWhenDelayedDeletionResumes() {
    startCluster(Long.MAX_VALUE);
    createFeed(Duration.ofHours(1));
    SimulatedClient delayedClient = cluster.connectClient();
    MessageRule commits =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof CommitRequest
                    && sent.senderId().equals(delayedClient.getId()));
    var delayedDeletion = FeedChanges.deleteFeed(delayedClient.getApi(), definition.name());
    cluster.runFor(Duration.ofMillis(200));
    cluster.waitForResult(FeedChanges.deleteFeed(client, definition.name()));
    createFeed(Duration.ofHours(1));
    commitSales(/* count= */ 2, /* valueBytes= */ 100);

    commits.releaseMessages();

    assertThatThrownBy(() -> cluster.waitForResult(delayedDeletion))
        .hasMessageContaining("created again");
    assertFeedHasSalesFrom(0);
  }

  @Test
  void limitsFeedsByCapacityOfLargerReplicas() {
    startCluster(/* diskBytes= */ 16 << 20);
    createFeed(Duration.ofDays(1));

    cluster.getNode("storage-0").getDirectory().fillFileSystem(/* freeBytes= */ 13 << 20);
    cluster.runFor(Duration.ofSeconds(10));

    FeedsReply reply =
        cluster
            .getOperator()
            .fetchReply(getReader().getId(), FeedsRequest::new, FeedsReply.class)
            .orElseThrow();
    assertThat(2 * reply.limitBytes())
        .isCloseTo(
            cluster.getNode("storage-1").getMetric("storage_capacity_bytes"), withinPercentage(2));
  }

  /** Returns the log that counts against the limit of a feed without a backlog. */
  private long measureHeldBytes(boolean interruptsUpload) {
    startCluster(Long.MAX_VALUE, CheckpointSettings.DEFAULT.minLogBytes());
    createFeed(Duration.ofHours(1));
    cluster.runFor(Duration.ofSeconds(1));
    var commit =
        client.commitConditionally(
            OPTIONS,
            List.of(),
            writes -> writes.put(Key.of(ScenarioClient.TABLE, "a"), new byte[SPLIT_VALUE_BYTES]));
    if (interruptsUpload) {
      cluster.waitUntil(() -> getReader().getMetric("replay_part_bytes") > 0, RECOVERY_TIMEOUT);
      cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::kill);
      cluster.getNodes(Role.GATEWAY).forEach(SimulatedNode::start);
    }
    cluster.waitForResult(commit);
    commitSales(/* count= */ 10, /* valueBytes= */ 20_000);
    cluster.runFor(Duration.ofSeconds(1));
    acknowledgePosition(cluster.waitForResult(client.fetchLatestPosition(OPTIONS)).value());
    cluster.runFor(Duration.ofSeconds(1));
    return fetchUsage().heldBytes();
  }

  private void startCluster(long diskBytes) {
    startCluster(diskBytes, /* minLogBytes= */ 256 << 10);
  }

  private void startCluster(long diskBytes, long minLogBytes) {
    ClusterSpec spec = ClusterSpec.of(1, 1, 2, 0);
    NodeSettings defaults = NodeSettings.DEFAULT;
    var checkpoints =
        new CheckpointSettings(
            minLogBytes,
            CheckpointSettings.DEFAULT.maxReplayBytes(),
            /* stepBytes= */ 1 << 10,
            CheckpointSettings.DEFAULT.minBytesPerSecond(),
            CheckpointSettings.DEFAULT.takeoverDelayNanos(),
            /* minTrimDelayNanos= */ SECONDS.toNanos(1));
    var settings =
        new NodeSettings(
            defaults.layout(),
            spec.settings().storage(),
            defaults.reader().withCheckpoints(checkpoints),
            defaults.gateway());
    cluster = new SimulatedCluster(new Simulation(/* seed= */ 1), spec.withSettings(settings));
    if (diskBytes != Long.MAX_VALUE) {
      cluster.getNodes(Role.STORAGE).forEach(node -> node.getDirectory().fillFileSystem(diskBytes));
    }
    cluster.startNodes();
    cluster.waitUntilServing();
    client = cluster.connectClient().getApi();
  }

  private void createFeed(Duration retention) {
    definition =
        new FeedDefinition("billing", new ChangeFilter(List.of(), "sale"), retention.toMillis());
    cluster.waitForResult(FeedChanges.createFeed(client, definition));
  }

  /** Each sale follows a record that aborts in the log, and has a write that the feed omits. */
  private void commitSales(int count, int valueBytes) {
    for (int index = 0; index < count; index++) {
      var abort =
          client.commitConditionally(
              OPTIONS, List.of(), writes -> writes.addToCounter(SALES, -1, Long.MAX_VALUE));
      assertThatThrownBy(() -> cluster.waitForResult(abort)).hasMessageContaining("OUT_OF_BOUNDS");
      var sale =
          client.commitConditionally(
              OPTIONS,
              List.of(),
              writes -> {
                writes.put(Key.of(ScenarioClient.TABLE, "sale"), new byte[valueBytes]);
                writes.put(Key.of(ScenarioClient.TABLE, "sal", "e"), new byte[1]);
                writes.addToCounter(SALES, 1, 0);
              });
      commitPositions.add(cluster.waitForResult(sale).position());
    }
  }

  private void assertFeedHasSalesFrom(int firstIndex) {
    List<CommittedTransaction> transactions = readFeed();
    assertThat(transactions)
        .map(CommittedTransaction::position)
        .isEqualTo(commitPositions.subList(firstIndex, commitPositions.size()));
    for (int index = 0; index < transactions.size(); index++) {
      assertThat(transactions.get(index).changes())
          .map(Change::counterValue)
          .containsExactly(0L, firstIndex + index + 1L);
    }
  }

  private List<CommittedTransaction> readFeed() {
    List<CommittedTransaction> transactions = new ArrayList<>();
    Position after = cluster.waitForResult(client.fetchFeed(OPTIONS, definition.name())).position();
    while (after.compareTo(commitPositions.getLast()) < 0) {
      ChangePage page =
          cluster.waitForResult(
              client.readChanges(
                  OPTIONS, after, new Position(Long.MAX_VALUE), definition.filter()));
      transactions.addAll(page.transactions());
      after = page.resumePosition();
    }
    return transactions;
  }

  private long acknowledgePosition(long position) {
    return cluster
        .waitForResult(client.acknowledgeFeed(OPTIONS, definition, new Position(position)))
        .position()
        .value();
  }

  private CheckpointReply runCheckpoint() {
    List<CheckpointReply> replies = new ArrayList<>();
    cluster
        .getNetwork()
        .observeSends(sent -> {
          if (sent.message() instanceof CheckpointReply reply) {
            replies.add(reply);
          }
        });
    cluster.getOperator().sendRequest(getReader().getId(), CheckpointRequest::new);
    cluster.waitUntil(() -> !replies.isEmpty(), RECOVERY_TIMEOUT);
    return replies.getFirst();
  }

  private void waitForTrimOfLastCommit() {
    cluster.pollUntil(
        "the last commit is trimmed",
        () ->
            cluster.getNode("storage-0").getHealth().storage().trimOffset()
                > commitPositions.getLast().getOffset());
  }

  private long getFirstCommitOffset() {
    return commitPositions.getFirst().getOffset();
  }

  private FeedUsage fetchUsage() {
    return cluster
        .getOperator()
        .fetchReply(getReader().getId(), FeedsRequest::new, FeedsReply.class)
        .orElseThrow()
        .feeds()
        .getFirst();
  }

  private SimulatedNode getReader() {
    return cluster.getNode("reader-0");
  }
}

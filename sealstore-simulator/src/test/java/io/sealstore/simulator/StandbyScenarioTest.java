package io.sealstore.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.inspect.FeedChanges;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication.Mode;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.log.SignedTerm;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.FileMessage.StoreFile;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.standby.RoleChanges;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each condition of rule 19, in a primary and a standby that are 80 ms apart. */
@SuppressWarnings("NullAway.Init")
class StandbyScenarioTest {
  private static final Key SEAT = Key.of("seat", "section", "1");
  private static final TransactionOptions STALE =
      TransactionOptions.DEFAULT.withReadMode(ReadMode.STALE);

  @AutoClose private SimulatedPair pair;
  private SimulatedCluster first;
  private SimulatedCluster second;

  /** Has the gateways of both clusters. */
  private AsyncSealstoreClient client;

  @BeforeEach
  void startPair() {
    ClusterSpec spec = ClusterSpec.of(1, 2, 1, 0);
    NodeSettings defaults = spec.settings();
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ 64 << 10,
            CheckpointSettings.DEFAULT.maxReplayBytes(),
            /* stepBytes= */ 1 << 10,
            CheckpointSettings.DEFAULT.minBytesPerSecond(),
            CheckpointSettings.DEFAULT.takeoverDelayNanos(),
            /* minTrimDelayNanos= */ Duration.ofSeconds(1).toNanos());
    var settings =
        new NodeSettings(
            defaults.layout(),
            defaults.storage(),
            defaults.reader().withCheckpoints(checkpoints),
            defaults.gateway());
    pair =
        new SimulatedPair(
            new Simulation(Long.getLong("standby.firstSeed", 1)),
            spec.withSettings(settings),
            Duration.ofMillis(80));
    first = pair.first;
    second = pair.second;
    pair.startStandby();
    client = first.connectClient().getApi();
  }

  @Test
  void servesOnlyStaleReadsAndNeverDelaysPrimary() {
    Position position = putSeat(client, "sold");
    AsyncSealstoreClient local = second.connectClient(/* usesPeer= */ false).getApi();
    assertThat(readSeat(local, STALE.withMinimumPosition(position))).isEqualTo("sold");
    assertThatThrownBy(() -> readSeat(local, TransactionOptions.DEFAULT))
        .hasMessageContaining("NOT_PRIMARY");
    assertThatThrownBy(() -> putSeat(local, "free")).hasMessageContaining("NOT_PRIMARY");

    second.getNodes().forEach(SimulatedNode::pause);
    Position later = putSeat(client, "refunded");
    assertThat(runCheckpoint(first)).isGreaterThan(later.getOffset());
  }

  @Test
  void endsSealedEpochAtFirstMissingOffset() {
    long missingOffset = first.getLogOracle().getEndOffset();
    MessageRule write =
        second
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof Write held && held.offset() == missingOffset);
    putSeat(client, "held");
    Position position = putSeat(client, "sold");
    long epoch = second.getLayout().epoch();
    second.pollUntil("the stalled epoch ends", () -> second.getLayout().epoch() > epoch);
    assertThat(second.getLayout().startOffset()).isEqualTo(missingOffset);
    write.dropMessages();
    assertThat(
            readSeat(
                second.connectClient(/* usesPeer= */ false).getApi(),
                STALE.withMinimumPosition(position)))
        .isEqualTo("sold");
  }

  @Test
  void promotesOnlyAfterCopyOfWholeLog() {
    putSeat(client, "held");
    MessageRule entries = holdCopiedEntries();
    putSeat(client, "sold");
    handOver();
    first.runFor(Duration.ofSeconds(2));
    assertThat(second.getLayout().isPrimary()).isFalse();
    assertThat(pair.startSwitchover(first)).isInstanceOf(RoleChanges.Wait.class);

    entries.releaseMessages();
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("sold");
    assertThat(second.getLayout().isPrimary()).isTrue();
  }

  @Test
  void handsBackIfEndOfLogCannotBeCopied() {
    MessageRule entries = holdCopiedEntries();
    putSeat(client, "sold");
    handOver();
    first.pollUntil("the former primary takes over again", () -> first.getLayout().isPrimary());
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("sold");

    entries.dropMessages();
    pair.switchOver(second);
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("sold");
  }

  @Test
  void givesNoStaleAnswerAtGatewayThatMissedHandover() {
    putSeat(client, "held");
    SimulatedClient reader = first.connectClient();
    assertThat(readSeat(reader.getApi(), TransactionOptions.DEFAULT)).isEqualTo("held");
    MessageRule layouts =
        first
            .getNetwork()
            .holdMessages(sent ->
                sent.receiverId().startsWith("gateway") && sent.message() instanceof NewLayout);
    pair.switchOver(second);
    Runnable healLink = pair.cutLink();
    putSeat(second.connectClient(/* usesPeer= */ false).getApi(), "sold");

    var read = reader.getApi().runReadOnly(TransactionOptions.DEFAULT, view -> view.get(SEAT));
    first.runFor(Duration.ofMillis(5));
    layouts.releaseMessages();
    assertThat(first.waitForResult(read).value().orElseThrow()).asString(UTF_8).isEqualTo("sold");
    healLink.run();
  }

  @Test
  void readsFilesOfLaterManifestsWhileFirstIsStored() {
    putSeat(client, "sold");
    var _ = second.holdMessages(StoreFile.class);
    Set<StoredFile> readFiles = new HashSet<>();
    var _ =
        first
            .getNetwork()
            .holdMessages(sent -> {
              if (sent.receiverId().startsWith("storage")
                  && sent.senderId().startsWith("peer-")
                  && sent.message() instanceof ReadFile read) {
                readFiles.add(read.file());
              }
              return false;
            });

    first.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    first.runFor(Duration.ofSeconds(5));

    assertThat(readFiles).hasSizeGreaterThan(1);
  }

  @Test
  void refusesPromotionUntilSkippedCheckpointIsCopied() {
    Runnable healLink = pair.cutLink();
    putSeat(client, "sold");
    long trimOffset = runCheckpoint(first);
    MessageRule files = second.holdMessages(StoreFile.class);
    healLink.run();
    second.pollUntil("the skip", () -> second.getLayout().trimOffset() >= trimOffset);
    second.runFor(Duration.ofSeconds(1));
    assertThat(pair.planFailover(second.fetchStatus().orElseThrow()))
        .isInstanceOf(RoleChanges.Wait.class);
    assertThat(second.getLogOracle().getEndOffset())
        .isLessThan(first.getLogOracle().getEndOffset());

    files.dropMessages();
    pair.startStandby();
    first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(second);
    second.getNodes().forEach(SimulatedNode::losePower);
    second.getNodes().forEach(SimulatedNode::start);
    second.waitUntilServing();
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("sold");
  }

  @Test
  void refusesLostPositionsAndDeposesFormerPrimary() {
    Position copied = putSeat(client, "sold");
    first.runFor(Duration.ofSeconds(1));
    Runnable healLink = pair.cutLink();
    Position lost = putSeat(client, "free");
    first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(second);

    assertThat(readSeat(client, TransactionOptions.DEFAULT.withMinimumPosition(copied)))
        .isEqualTo("sold");
    assertFailure(
        Reason.INVALID_REQUEST,
        client.runReadOnly(STALE.withMinimumPosition(lost), view -> view.get(SEAT)));
    assertFailure(
        Reason.POSITION_TRIMMED,
        client.readChanges(
            TransactionOptions.DEFAULT, lost, new Position(Long.MAX_VALUE), Set.of()));
    assertFailure(
        Reason.SNAPSHOT_TOO_OLD,
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(Precondition.ofUnchangedRange(ScanQuery.ofPartition(SEAT), lost)),
            writes -> writes.put(SEAT, "sold again".getBytes(UTF_8))));

    first.getNodes().forEach(SimulatedNode::start);
    healLink.run();
    first.pollUntil(
        "the deposition", () -> first.getLayout().getReplication().mode() == Mode.DEPOSED);
    AsyncSealstoreClient local = first.connectClient(/* usesPeer= */ false).getApi();
    assertThatThrownBy(() -> readSeat(local, STALE)).hasMessageContaining("NOT_PRIMARY");
    var end = new Position(Position.getSnapshotAt(first.getLayout().startOffset() - 1));
    assertThat(
            first
                .waitForResult(local.readChanges(TransactionOptions.DEFAULT, copied, end, Set.of()))
                .transactions())
        .extracting(CommittedTransaction::position)
        .containsExactly(lost);
  }

  @Test
  void continuesNamedFeedAcrossGapOfFailover() {
    var definition =
        new FeedDefinition(
            "billing", new ChangeFilter(List.of(), ""), Duration.ofHours(1).toMillis());
    first.waitForResult(FeedChanges.createFeed(client, definition));
    first.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    first.runFor(Duration.ofSeconds(2));
    Position copied = putSeat(client, "held");
    first.runFor(Duration.ofSeconds(1));
    first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(second);
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("held");
    Position later = putSeat(client, "sold");
    second.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    second.runFor(Duration.ofSeconds(20));
    second.getNodes().forEach(SimulatedNode::losePower);
    second.getNodes().forEach(SimulatedNode::start);
    second.waitUntilServing();

    Position after =
        first.waitForResult(client.fetchFeed(TransactionOptions.DEFAULT, "billing")).position();
    assertThat(readPositions(client, after, later, definition.filter()))
        .containsExactly(copied, later);
  }

  @Test
  void keepsLostCommitsThroughCheckpointsAndRestartsBehindCutLink() {
    var copied = new Position(Position.getSnapshotAt(putSeat(client, "held").getOffset()));
    first.runFor(Duration.ofSeconds(1));
    Runnable healLink = pair.cutLinkExceptForTerms();
    List<Position> lost = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (int count = 0; count < 40; count++) {
        lost.add(putSeat(client, "sold".repeat(2000)));
        first.runFor(Duration.ofMillis(500));
      }
      assertThat(first.getNodes(Role.READER))
          .anyMatch(node -> node.getMetric("checkpoint_starts_total") > 1);
      first.getNodes().forEach(SimulatedNode::losePower);
      first.getNodes().forEach(SimulatedNode::start);
      first.waitUntilServing();
    }
    pair.failOver(second);
    healLink.run();
    first.pollUntil(
        "the deposition", () -> first.getLayout().getReplication().mode() == Mode.DEPOSED);

    AsyncSealstoreClient local = first.connectClient(/* usesPeer= */ false).getApi();
    assertThat(readPositions(local, copied, lost.getLast(), new ChangeFilter(List.of(), "")))
        .isEqualTo(lost);
  }

  @Test
  void deposesFormerPrimaryThroughClientButNotByForgedTerm() {
    for (SimulatedNode gateway : first.getNodes(Role.GATEWAY)) {
      first
          .getOperator()
          .sendRequest(
              gateway.getId(), id -> new WitnessRequest(id, Witness.NONE, new SignedTerm(100, 1)));
    }
    first.runFor(Duration.ofSeconds(1));
    putSeat(client, "held");
    first.runFor(Duration.ofSeconds(1));
    assertThat(first.getLayout().isPrimary()).isTrue();

    var _ = pair.cutLink();
    first.getNodes().forEach(SimulatedNode::pause);
    pair.failOver(second);
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).isEqualTo("held");
    putSeat(client, "sold");
    first.runFor(Duration.ofSeconds(1));
    second.getNodes().forEach(SimulatedNode::kill);
    first.getNodes().forEach(SimulatedNode::resume);
    assertThatThrownBy(() -> readSeat(client, TransactionOptions.DEFAULT))
        .hasMessageContaining("TIMEOUT");
    assertThat(first.getLayout().getReplication().mode()).isEqualTo(Mode.DEPOSED);
  }

  @Test
  void refusesFailoverOfReplacedStandby() {
    Layout layout = first.getLayout();
    RemoteCluster peer = layout.getReplication().peer();
    var otherPeer = new RemoteCluster("third", peer.logId() + 1, peer.tolerance(), peer.nodes());
    var change =
        ReplicationChange.of(layout, layout.getReplication().withPeer(otherPeer).toNextTerm());
    first
        .getNodes(Role.LAYOUT)
        .forEach(node ->
            first
                .getOperator()
                .sendRequest(node.getId(), id -> new ReplicationRequest(id, change)));
    first.pollUntil("the handover to another standby", () -> !first.getLayout().isPrimary());
    first.runFor(Duration.ofSeconds(1));

    ClusterStatus status = second.fetchStatus().orElseThrow();
    assertThat(status.findMirror().orElseThrow().problems().toString())
        .contains("has another standby");
    assertThat(
            RoleChanges.planFailover(
                status,
                first.fetchStatus(),
                RoleChanges.FAILOVER_WAIT_NANOS,
                /* historyId= */ 1,
                /* startOffset= */ 1000,
                Instant.EPOCH))
        .isInstanceOf(RoleChanges.Refuse.class);
  }

  @Test
  void reportsAbsentStandbyAndReleasesItsLogAfterStop() {
    var _ = pair.cutLink();
    for (int count = 0; count < 40; count++) {
      putSeat(client, "sold".repeat(2000));
      first.runFor(Duration.ofMillis(500));
    }
    ClusterStatus status = first.fetchStatus().orElseThrow();
    assertThat(status.problems()).singleElement().asString().contains("standby stop");

    var step = (RoleChanges.ChangePrimary) RoleChanges.planStop(status.layout());
    first
        .getNodes(Role.LAYOUT)
        .forEach(node ->
            first
                .getOperator()
                .sendRequest(node.getId(), id -> new ReplicationRequest(id, step.change())));

    first.pollUntil(
        "the trim",
        () ->
            first
                .fetchStatus()
                .filter(
                    later -> later.problems().isEmpty() && later.trimOffset() > status.trimOffset())
                .isPresent());
    assertThat(readSeat(client, TransactionOptions.DEFAULT)).startsWith("sold");
  }

  private MessageRule holdCopiedEntries() {
    return first
        .getNetwork()
        .holdMessages(sent ->
            sent.receiverId().startsWith("peer-")
                && (sent.message() instanceof PushEntry
                    || sent.message() instanceof StoredEntries));
  }

  private void handOver() {
    first.pollUntil(
        "the handover",
        () ->
            pair.startSwitchover(second) instanceof RoleChanges.Wait
                && !first.getLayout().isPrimary());
  }

  private Position putSeat(AsyncSealstoreClient api, String value) {
    return first
        .waitForResult(
            api.commitConditionally(
                TransactionOptions.DEFAULT,
                List.of(),
                writes -> writes.put(SEAT, value.getBytes(UTF_8))))
        .position();
  }

  private String readSeat(AsyncSealstoreClient api, TransactionOptions options) {
    return new String(
        first.waitForResult(api.runReadOnly(options, view -> view.get(SEAT))).value().orElseThrow(),
        UTF_8);
  }

  private List<Position> readPositions(
      AsyncSealstoreClient api, Position after, Position last, ChangeFilter filter) {
    List<Position> positions = new ArrayList<>();
    while (after.compareTo(last) < 0) {
      ChangePage page =
          first.waitForResult(api.readChanges(TransactionOptions.DEFAULT, after, last, filter));
      page.transactions().forEach(transaction -> positions.add(transaction.position()));
      after = page.resumePosition();
    }
    return positions;
  }

  private void assertFailure(Reason expected, CompletableFuture<?> call) {
    assertThatThrownBy(() -> first.waitForResult(call))
        .cause()
        .isInstanceOfSatisfying(
            NotAppliedException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(expected));
  }

  /** Returns the trim offset, once it is above all earlier entries. */
  private static long runCheckpoint(SimulatedCluster cluster) {
    long endOffset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    LongSupplier trimOffset =
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .mapToLong(node -> node.getHealth().storage().trimOffset())
                .min()
                .orElseThrow();
    cluster.pollUntil("the trim", () -> trimOffset.getAsLong() > endOffset);
    return trimOffset.getAsLong();
  }
}

package io.sealstore.simulator;

import static io.sealstore.simulator.ExpiryFaults.holdPurges;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.ClientMessage.ReserveRequest;
import io.sealstore.protocol.transaction.Claim;
import io.sealstore.protocol.transaction.Pin;
import io.sealstore.protocol.transaction.Priority;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Rule 13: purges reclaim memory and report expiry, and no read or commit depends on them. */
class PurgeScenarioTest {
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(1);
  private static final Duration MAX_LIFETIME = Duration.ofMillis(1300);
  private static final ScanQuery SECTION = ScanQuery.ofPartition("hold", "section");
  private static final Key TICKET = Key.of("ticket", "1");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          /* seed= */ 1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();

  /** The holds exceed what one page of a scan or of a comparison passes. */
  @Test
  void hidesBacklogBeforeAnyPurgeAndThenReclaimsItsMemory() {
    MessageRule purges = holdPurges(cluster);
    putHolds(19_000);
    long fullBytes = getMaxMetric("reader_used_bytes");
    cluster.runFor(MAX_LIFETIME);

    assertThat(
            cluster.waitForResult(client.runReadOnly(view -> view.scan(SECTION))).value().records())
        .isEmpty();
    assertThat(cluster.waitForResult(client.deleteRange(TransactionOptions.DEFAULT, SECTION)))
        .isZero();
    sellTicket(Precondition.ofEmptyRange(SECTION));
    assertThat(getMaxMetric("reader_expiring_records")).isEqualTo(19_000);

    purges.dropMessages();
    cluster.runFor(Duration.ofSeconds(65));

    assertThat(getMaxMetric("reader_expiring_records")).isZero();
    assertThat(getMaxMetric("reader_used_bytes")).isLessThan(fullBytes - 19_000 * 50);
  }

  @Test
  void abortsNeitherTransactionNorConditionThatSawHoldAsAbsent() {
    MessageRule purges = holdPurges(cluster);
    putHolds(1);
    cluster.runFor(MAX_LIFETIME);
    Position position =
        cluster.waitForResult(client.runReadOnly(view -> view.scan(SECTION))).position();
    AsyncTransaction purchase = client.beginTransaction(TransactionOptions.DEFAULT);
    assertThat(cluster.waitForResult(purchase.get(createHold(0)))).isEmpty();
    assertThat(cluster.waitForResult(purchase.scan(SECTION)).records()).isEmpty();
    purges.releaseMessages();
    waitUntilPurged();

    purchase.put(TICKET, new byte[1]);
    cluster.waitForResult(purchase.commit());
    sellTicket(Precondition.ofUnchangedRange(SECTION, position));
  }

  /** Each reader has sent several copies of the purge. */
  @Test
  void reportsEachExpiryOnce() {
    MessageRule purges = holdPurges(cluster);
    Position position = putHolds(2);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(purges.getHeldMessages()).hasSizeGreaterThan(4);

    purges.releaseMessages();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listExpiredKeys(position)).containsExactlyInAnyOrder(createHold(0), createHold(1));
  }

  /** Every purge that includes the rewritten key has a conflict. */
  @Test
  void purgesHoldBesideKeyThatIsRewrittenWithPastExpiryTime() {
    holdPurges(cluster).setDelay(Duration.ofMillis(100).toNanos());
    Position position = putHolds(1);

    for (int count = 0; count < 80; count++) {
      commitWrites(writes -> writes.put(TICKET, new byte[1], Instant.ofEpochMilli(1)));
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(listExpiredKeys(position)).containsExactly(createHold(0));
  }

  /** A pause of 500 ms after each conflict would nearly stop the purges of a busy shard. */
  @Test
  void repeatsPurgeOfSecondReplicaWithoutPauseAfterConflictWithClient() {
    cluster.getNodes(Role.READER).getFirst().kill();
    MessageRule purges = holdPurges(cluster);
    putHolds(100);
    cluster.pollUntil("a purge is sent", () -> !purges.getHeldMessages().isEmpty());
    commitWrites(writes -> writes.put(createHold(0), new byte[1]));

    purges.releaseMessages();
    cluster.runFor(Duration.ofMillis(300));

    assertThat(cluster.getNodes(Role.READER).get(1).getMetric("reader_expiring_records")).isZero();
  }

  @Test
  void reportsPurgeLagAndAppendsNothingOnceAllIsPurged() {
    MessageRule purges = holdPurges(cluster);
    putHolds(1);
    cluster.runFor(TIME_TO_LIVE.plusSeconds(10));
    assertThat(getMaxMetric("reader_purge_lag_millis")).isBetween(9500L, 10_000L);

    purges.dropMessages();
    waitUntilPurged();
    cluster.runFor(Duration.ofSeconds(2));
    long endOffset = cluster.getLogOracle().getEndOffset();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(getMaxMetric("reader_purge_lag_millis")).isZero();
    assertThat(cluster.getLogOracle().getEndOffset()).isEqualTo(endOffset);
  }

  @Test
  void purgesPinnedHoldOnlyAfterItsPinHasEnded() {
    putHolds(1);
    long expiryMillis = cluster.getSimulation().getWallClockMillis() + TIME_TO_LIVE.toMillis();
    var reads = new ReadSet(new long[] {createHold(0).getHash()}, List.of());
    var claim =
        new Claim(
            reads.limitValidUntil(expiryMillis),
            List.of(),
            /* attemptMicros= */ 1_000_000,
            /* isStarving= */ true);
    cluster
        .getOperator()
        .sendRequest(
            "gateway-0",
            id ->
                new ReserveRequest(
                    id, Priority.NORMAL, /* reservationId= */ 1, claim, 10_000, 10_000));

    cluster.runFor(Duration.ofMillis(Pin.DURATION_MILLIS - 200));
    assertThat(isHoldPresent()).isTrue();
    cluster.runFor(Duration.ofMillis(500));

    assertThat(isHoldPresent()).isFalse();
    assertThat(getMaxMetric("reader_expiring_records")).isZero();
  }

  /** No entry after the checkpoint has a stamp. */
  @Test
  void keepsUnpurgedHoldAbsentAndPurgesItAfterRestoreFromCheckpoint() {
    MessageRule purges = holdPurges(cluster);
    putHolds(1);
    cluster.runFor(MAX_LIFETIME);
    MessageRule ticks = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofMillis(200));
    long endOffset = cluster.getLogOracle().getEndOffset();
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed",
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .allMatch(node -> node.getHealth().storage().trimOffset() >= endOffset));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::start);

    assertThat(isHoldPresent()).isFalse();
    assertThat(getMaxMetric("reader_expiring_records")).isOne();

    purges.dropMessages();
    ticks.dropMessages();
    waitUntilPurged();
  }

  private boolean isHoldPresent() {
    return cluster
        .waitForResult(client.runReadOnly(view -> view.get(createHold(0))))
        .value()
        .isPresent();
  }

  private Position putHolds(int holdCount) {
    return commitWrites(writes ->
        IntStream.range(0, holdCount)
            .forEach(index -> writes.put(createHold(index), new byte[1], TIME_TO_LIVE)));
  }

  private void sellTicket(Precondition condition) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(condition),
            writes -> writes.put(TICKET, new byte[1])));
  }

  private Position commitWrites(Consumer<WriteOperations> writer) {
    return cluster
        .waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer))
        .position();
  }

  private List<Key> listExpiredKeys(Position after) {
    var through = new Position(Position.getSnapshotAt(cluster.getLogOracle().getEndOffset() - 1));
    List<Change> changes = new ArrayList<>();
    for (Position position = after; position.compareTo(through) < 0; ) {
      ChangePage page =
          cluster.waitForResult(
              client.readChanges(TransactionOptions.DEFAULT, position, through, Set.of("hold")));
      page.transactions().forEach(transaction -> changes.addAll(transaction.changes()));
      position = page.resumePosition();
    }
    return changes.stream().filter(Change::isExpired).map(Change::key).toList();
  }

  private void waitUntilPurged() {
    cluster.pollUntil("all holds are purged", () -> getMaxMetric("reader_expiring_records") == 0);
  }

  private long getMaxMetric(String name) {
    return cluster.getNodes(Role.READER).stream()
        .mapToLong(reader -> (long) reader.getMetric(name))
        .max()
        .orElseThrow();
  }

  private static Key createHold(int index) {
    return Key.of("hold", "section", "s" + index);
  }
}

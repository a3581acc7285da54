package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageRule;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Rule 13: records and idempotency keys expire on time, whatever one clock says. */
class ExpiryScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(2);
  private static final Duration MAX_LATENESS = Duration.ofMillis(500);
  private static final Duration CLOCK_ERROR = Duration.ofHours(25);
  private static final TransactionOptions ORDER =
      TransactionOptions.DEFAULT.withIdempotencyKey("order-1");

  private SimulatedCluster cluster;
  private AsyncSealstoreClient client;

  static Stream<Arguments> listWrongClocks() {
    return Stream.of(
            "gateway-0",
            "reader-0",
            "layout-0",
            "layout-1",
            "sequencer-0",
            "client-0",
            "storage-0",
            "storage-1",
            "storage-2")
        .flatMap(hostId ->
            Stream.of(1, -1)
                .flatMap(sign ->
                    Stream.of(0, 1).map(tolerance -> Arguments.of(hostId, sign, tolerance))))
        // Tolerance 0 has one layout server, and tolerates no wrong storage clock.
        .filter(arguments ->
            !arguments.get()[2].equals(0)
                || !arguments.get()[0].toString().matches("layout-1|storage-."));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listWrongClocks")
  void neitherAdvancesNorStopsTimeWithOneWrongClock(String hostId, int sign, int tolerance) {
    startCluster(tolerance);
    assertThat(commitOrder().isDuplicate()).isFalse();
    Host host = cluster.getNetwork().getHost(hostId);
    host.setWallClockError(CLOCK_ERROR.multipliedBy(sign));
    if (sign > 0) {
      host.findProcess().advanceClock(CLOCK_ERROR.toNanos());
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(measureLifetime()).isBetween(TIME_TO_LIVE, TIME_TO_LIVE.plus(MAX_LATENESS));
    assertThat(commitOrder().isDuplicate()).isTrue();
  }

  @Test
  void expiresOnTimeWhileAllLayoutServersAreDown() {
    startCluster(1);
    cluster.getNodes(Role.LAYOUT).forEach(SimulatedNode::kill);
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(measureLifetime()).isBetween(TIME_TO_LIVE, TIME_TO_LIVE.plus(MAX_LATENESS));
  }

  @Test
  void expiresAtSecondReplicaThroughSecondGateway() {
    startCluster(1);
    cluster.getNode("reader-0").kill();
    cluster.getNode("gateway-0").kill();
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(measureLifetime())
        .isBetween(TIME_TO_LIVE, TIME_TO_LIVE.plusSeconds(2).plus(MAX_LATENESS));
  }

  /** One round at a time would take 30 commits of at least 50 ms each. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true", "3, true", "4, true", "5, true"})
  void purgesBacklogWithoutWaitingForEachCommit(long seed, boolean isStaged) {
    StagingSettings staging =
        isStaged ? StagingSettings.ofInterval(MILLISECONDS.toNanos(2)) : StagingSettings.OFF;
    ClusterSpec spec =
        new ClusterSpec(
            ClusterSpec.of(1, 1, 1, 0).topology(),
            NodeSettings.DEFAULT.withStaging(staging),
            MILLISECONDS.toNanos(10),
            MILLISECONDS.toNanos(1));
    cluster = SimulatedCluster.startCluster(seed, spec);
    client = cluster.connectClient().getApi();
    long expiryMillis = cluster.getSimulation().getWallClockMillis() + 3000;
    for (String partitionKey : List.of("a", "b")) {
      commitWrites(writes ->
          IntStream.range(0, 15_000)
              .forEach(index ->
                  writes.put(
                      Key.of("hold", partitionKey, "s" + index),
                      new byte[1],
                      Instant.ofEpochMilli(expiryMillis))));
    }
    cluster.pollUntil(
        "all records are purged",
        () -> !cluster.getVerdictOracle().getExpiryOracle().hasRecordExpiringBy(expiryMillis));

    assertThat(cluster.getSimulation().getWallClockMillis() - expiryMillis)
        .isBetween(0L, MAX_LATENESS.toMillis());
  }

  @Test
  void keepsExpiryTimeInCheckpoint() {
    startCluster(1);
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofSeconds(20)));
    cluster.getOperator().sendRequest("reader-0", CheckpointRequest::new);
    cluster.pollUntil(
        "the log is trimmed",
        () ->
            cluster.getNodes(Role.STORAGE).stream()
                .allMatch(node -> node.getHealth().storage().trimOffset() > 1));
    cluster.getNodes(Role.READER).forEach(SimulatedNode::kill);
    cluster.getNodes(Role.READER).forEach(SimulatedNode::start);

    assertThat(isPresent(HOLD)).isTrue();
    cluster.runFor(Duration.ofSeconds(21));
    assertThat(isPresent(HOLD)).isFalse();
  }

  @Test
  void keepsRecordThatIsOverwrittenDuringItsPurge() {
    startCluster(1);
    commitWrites(writes -> writes.put(HOLD, new byte[1], Duration.ofMillis(100)));
    MessageRule purges = ExpiryFaults.holdPurges(cluster);
    cluster.runFor(Duration.ofMillis(500));
    commitWrites(writes -> writes.put(HOLD, new byte[2]));
    assertThat(purges.getHeldMessages()).isNotEmpty();
    purges.releaseMessages();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(isPresent(HOLD)).isTrue();
  }

  @Test
  void abortsTransactionThatReadRecordBeforeItExpired() {
    startCluster(1);
    commitWrites(writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));
    AsyncTransaction purchase = client.beginTransaction(TransactionOptions.DEFAULT);
    assertThat(cluster.waitForResult(purchase.get(HOLD))).isPresent();
    cluster.runFor(TIME_TO_LIVE.plus(MAX_LATENESS));
    purchase.put(Key.of("ticket", "1"), new byte[1]);

    assertThatThrownBy(() -> cluster.waitForResult(purchase.commit()))
        .hasMessageContaining("reason=CONFLICT, key=" + HOLD);
  }

  @Test
  void expiresIdempotencyRecordsOfVersionOneAfterOneDay() {
    startCluster(1);
    Key oldKey = putVersionOneRecord("old", Duration.ofHours(25));
    Key recentKey = putVersionOneRecord("order-1", Duration.ofHours(23));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(isPresent(oldKey)).isFalse();
    assertThat(isPresent(recentKey)).isTrue();
    assertThat(commitOrder().isDuplicate()).isTrue();
  }

  /** No commit advances log time, so the reader must report that the record is due. */
  @Test
  void expiresIdempotencyRecordOfVersionOneInIdleCluster() {
    startCluster(1);
    Key key = putVersionOneRecord("order-1", Duration.ofHours(24).minusSeconds(20));

    cluster.runFor(Duration.ofSeconds(19));
    assertThat(isPresent(key)).isTrue();
    cluster.runFor(Duration.ofSeconds(15));
    assertThat(isPresent(key)).isFalse();
  }

  private Key putVersionOneRecord(String name, Duration age) {
    Key key = IdempotencyRecord.createKey(name);
    long timeMillis = cluster.getSimulation().getWallClockMillis() - age.toMillis();
    commitWrites(writes ->
        writes.put(key, ByteBuffer.allocate(9).put((byte) 1).putLong(timeMillis).array()));
    return key;
  }

  private void startCluster(int tolerance) {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(tolerance, 1, 1, 0));
    client = cluster.connectClient().getApi();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private Duration measureLifetime() {
    long startNanos = cluster.getSimulation().getNanoTime();
    commitWrites(writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));
    cluster.pollUntil("the record expires", () -> !isPresent(HOLD));
    return Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos);
  }

  private TransactionResult<Void> commitOrder() {
    return cluster.waitForResult(
        client.commitConditionally(
            ORDER, Map.of(), writes -> writes.put(Key.of("order", "1"), new byte[1])));
  }

  private void commitWrites(Consumer<WriteOperations> writer) {
    cluster.waitForResult(client.commitConditionally(TransactionOptions.DEFAULT, Map.of(), writer));
  }

  private boolean isPresent(Key key) {
    return cluster.waitForResult(client.runReadOnly(tx -> tx.get(key))).value().isPresent();
  }
}

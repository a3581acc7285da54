package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.ResetTimeRequest;
import io.sealstore.protocol.message.LogMessage.Release;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 13: a reset of log time ends no idempotency key, and leaves no hold that lasts too long. */
class ResetTimeScenarioTest extends ClockScenario {
  private static final Duration YEAR = Duration.ofDays(365);

  @BeforeEach
  void startCluster() {
    cluster =
        SimulatedCluster.startCluster(
            1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));
    client = cluster.connectClient().getApi();
  }

  @Test
  void keepsKeyWithLifetimeAmongRecordsThatItEnds() {
    jumpClocks(Duration.ofSeconds(30));
    cluster.runFor(Duration.ofSeconds(1));
    long position = payOrder(client).position().value();

    requestReset(Duration.ofMinutes(10));
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(hasHold()).isFalse();
    assertThat(payOrder(cluster.connectClient().getApi()).position().value()).isEqualTo(position);
  }

  @Test
  void expiresHoldsOfGatewayWithLogTimeFromBeforeReset() {
    jumpClocks(YEAR);
    cluster.runFor(Duration.ofSeconds(1));
    MessageRule reports = cluster.holdMessages(ReaderProgress.class);
    reports.setDelay(Duration.ofMillis(200).toNanos());
    cluster.runFor(Duration.ofMillis(300));

    assertHoldsExpireAfterReset();
  }

  /** The delay varies the phase of the gateways' periodic rounds. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75})
  void expiresHoldsOfGatewayWithRoundFromBeforeCorrection(int delayMillis) {
    cluster.runFor(Duration.ofMillis(delayMillis));
    jumpClocks(YEAR);

    assertHoldsExpireAfterReset();
  }

  @Test
  void ignoresRoundWhoseClocksPrecedeResetAndWhoseWatermarkFollowsIt() {
    setStorageClockError(YEAR);
    cluster.runFor(Duration.ofMillis(500));
    commitHold();
    MessageRule requests =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof WatermarkRequest
                    && sent.senderId().startsWith("gateway"));
    var commit = startCommit(writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));
    // Periodic rounds stall too, until no further round can start.
    cluster.runFor(Duration.ofMillis(450));
    setStorageClockError(Duration.ZERO);
    requestReset(Duration.ZERO);
    cluster.runFor(Duration.ofMillis(50));

    requests.releaseMessages();
    cluster.waitForResult(commit);

    assertExpiresOnTime();
  }

  @Test
  void resetsAtReaderThatHasNotAppliedTheJump() {
    MessageRule releases =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof Release && sent.receiverId().equals("reader-0"));
    jumpClocks(YEAR);

    requestReset(Duration.ZERO);
    cluster.runFor(Duration.ofMillis(20));
    releases.releaseMessages();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getVerdictOracle().getModel().getTime().getMillis())
        .isLessThanOrEqualTo(cluster.getSimulation().getWallClockMillis());
  }

  @Test
  void abortsNoFirstHoldOfGatewayThatStartsAfterReset() {
    jumpClocks(YEAR);
    requestReset(Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(1));
    long abortCount = countExpiryAborts();
    cluster.getNodes(Role.GATEWAY).forEach(node -> restartNode(node.getId()));
    client = cluster.connectClient().getApi();

    commitHold();

    assertThat(countExpiryAborts()).isEqualTo(abortCount);
  }

  private long countExpiryAborts() {
    return cluster.getSimulation().getPathCounts().getOrDefault("oracle_expired_read_aborts", 0L);
  }

  private void assertHoldsExpireAfterReset() {
    requestReset(TIME_TO_LIVE.plusSeconds(1));
    List<Key> holds = new ArrayList<>();
    List<CompletableFuture<?>> commits = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      Key hold = Key.of("hold", "seat-" + index);
      holds.add(hold);
      commits.add(startCommit(writes -> writes.put(hold, new byte[1], TIME_TO_LIVE)));
      cluster.runFor(Duration.ofMillis(3));
    }
    commits.forEach(cluster::waitForResult);
    cluster.runFor(TIME_TO_LIVE.plusSeconds(1));

    assertThat(cluster.waitForResult(client.runReadOnly(tx -> tx.getAll(holds))).value())
        .allSatisfy(value -> assertThat(value).isEmpty());
  }

  /** Writes {@link #HOLD} while all storage nodes' clocks are ahead, and corrects them. */
  private void jumpClocks(Duration error) {
    setStorageClockError(error);
    cluster.runFor(Duration.ofMillis(500));
    commitHold();
    setStorageClockError(Duration.ZERO);
  }

  private void setStorageClockError(Duration error) {
    cluster.getNodes(Role.STORAGE).forEach(node -> setClockError(node.getId(), error));
  }

  private void requestReset(Duration expireWithin) {
    cluster
        .getOperator()
        .sendRequest(
            cluster.getNodes(Role.READER).getFirst().getId(),
            id -> new ResetTimeRequest(id, expireWithin.toMillis()));
  }

  private TransactionResult<Boolean> payOrder(AsyncSealstoreClient payer) {
    IdempotencyKey key = IdempotencyKey.of("payment").withLifetime(Duration.ofMinutes(5));
    return cluster.waitForResult(
        payer.runTransaction(
            TransactionOptions.DEFAULT.withIdempotencyKey(key),
            transaction -> {
              transaction.put(Key.of("payment", "1"), new byte[1]);
              return completedFuture(true);
            }));
  }
}

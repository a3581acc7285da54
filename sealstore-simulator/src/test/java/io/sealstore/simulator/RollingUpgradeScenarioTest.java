package io.sealstore.simulator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.FinalizeRequest;
import io.sealstore.protocol.message.AdminMessage.TrimLease;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of this build's version and of an earlier one, and the change of the cluster version. */
@SuppressWarnings("NullAway.Init")
@ParameterizedClass
@ValueSource(ints = {4, 5})
class RollingUpgradeScenarioTest {
  private static final int NEW_VERSION = VersionRange.SUPPORTED.highest();
  private static final VersionRange NEW_RELEASE = VersionRange.SUPPORTED;
  private static final Key SALES = Key.of("sales", "count");

  @Parameter int oldVersion;
  @AutoClose private SimulatedCluster cluster;
  private AsyncSealstoreClient client;
  private int saleCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void upgradesRollsBackAndFinalizes(long seed) {
    startCluster(seed);

    restartNodes(cluster.getNodes(), NEW_RELEASE);
    restartNodes(cluster.getNodes().reversed(), getOldRelease());
    restartNodes(cluster.getNodes(), NEW_RELEASE);
    assertThat(cluster.getLayout().clusterVersion()).isEqualTo(oldVersion);
    finalizeUpgrade();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);

    sellTicket();
    assertThat(cluster.getLayout().clusterVersion()).isEqualTo(NEW_VERSION);
  }

  @Test
  void refusesFinalizationWhileNodeIsOldOrDownOrBackupIsOld() {
    startCluster(1);
    SimulatedNode reader = cluster.getNodes(Role.READER).getFirst();
    restartNodes(
        cluster.getNodes().stream().filter(node -> !node.equals(reader)).toList(), NEW_RELEASE);
    assertRefusal("nodes=[" + reader.getId() + "] do not support version=" + NEW_VERSION);

    restartNodes(List.of(reader), NEW_RELEASE);
    reader.kill();
    cluster.runFor(Duration.ofSeconds(2));
    assertRefusal("nodes=[" + reader.getId() + "] are down");

    restartNodes(List.of(reader), NEW_RELEASE);
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster
          .getOperator()
          .sendRequest(server.getId(), id -> new TrimLease(id, 1, 5000, oldVersion));
    }
    assertRefusal("a running backup or export does not support");

    cluster.runFor(Duration.ofSeconds(5));
    assertThat(requestFinalization(/* isDryRun= */ true)).isEmpty();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(cluster.getLayout().clusterVersion()).isEqualTo(oldVersion);
  }

  @Test
  void withdrawsRequestAtRollbackBeforeItsProposal() {
    startCluster(1);
    restartNodes(cluster.getNodes(), NEW_RELEASE);
    MessageRule seals = cluster.holdMessages(Seal.class);
    assertThat(requestFinalization(/* isDryRun= */ false)).isEmpty();

    restartNode(cluster.getNodes(Role.READER).getFirst(), getOldRelease());
    cluster.runFor(Duration.ofMillis(300));
    seals.releaseMessages();
    cluster.runFor(Duration.ofSeconds(2));

    sellTicket();
    assertThat(cluster.getLayout().clusterVersion()).isEqualTo(oldVersion);
  }

  @Test
  void endsOldNodeAfterFinalization() {
    startCluster(1);
    restartNodes(cluster.getNodes(), NEW_RELEASE);
    finalizeUpgrade();

    restartNode(cluster.getNodes(Role.READER).getFirst(), getOldRelease());

    assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1)))
        .hasStackTraceContaining("the cluster has been finalized at clusterVersion=" + NEW_VERSION);
  }

  /** An old gateway can have deleted a commit's key without a trace in the conflict table. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void forgetsStoppedCallThatBeganBeforeFinalization(int upgradeStepCount) {
    startCluster(1);

    Throwable failure =
        runStoppedCall(() -> {
          if (upgradeStepCount > 0) {
            restartNodes(cluster.getNodes(), NEW_RELEASE);
          }
          if (upgradeStepCount > 1) {
            finalizeUpgrade();
          }
        });

    assertThat(failure).hasMessageContaining("no longer know which");
  }

  @Test
  void refusesStoppedCallThatBeganAfterFinalization() {
    startCluster(1);
    restartNodes(cluster.getNodes(), NEW_RELEASE);
    finalizeUpgrade();

    assertThat(runStoppedCall(this::sellTicket)).hasMessageContaining("ALREADY_REFUSED");
  }

  /**
   * Another call fences the key. After 70 s, the readers have discarded the snapshots around it.
   */
  private Throwable runStoppedCall(Runnable duringCall) {
    TransactionOptions options =
        TransactionOptions.DEFAULT
            .withIdempotencyKey(IdempotencyKey.of("payment"))
            .withTimeout(Duration.ofMinutes(5));
    var slowStage = new CompletableFuture<Boolean>();
    var call =
        client.runTransaction(
            options, transaction -> slowStage.thenRun(() -> transaction.delete(SALES)));
    cluster.runFor(Duration.ofSeconds(1));
    AsyncSealstoreClient otherClient = cluster.connectClient().getApi();
    cluster.waitForResult(otherClient.runTransaction(options, _ -> completedFuture(false)));
    sellTicket();
    duringCall.run();
    cluster.runFor(Duration.ofSeconds(70));
    slowStage.complete(true);
    return cluster.waitForResult(call.handle((_, failure) -> failure));
  }

  private VersionRange getOldRelease() {
    return new VersionRange(VersionRange.FIRST_VERSION, oldVersion);
  }

  private void startCluster(long seed) {
    cluster = new SimulatedCluster(new Simulation(seed), ClusterSpec.of(1, 1, 1, 0));
    cluster.getNodes().forEach(node -> node.setVersions(getOldRelease()));
    cluster.startNodes();
    cluster.waitUntilServing();
    client = cluster.connectClient().getApi();
  }

  private void restartNodes(List<SimulatedNode> nodes, VersionRange versions) {
    for (SimulatedNode node : nodes) {
      restartNode(node, versions);
      sellTicket();
      cluster.runFor(Duration.ofMillis(500));
      cluster.pollUntil("full replication", cluster::isFullyReplicated);
    }
  }

  private static void restartNode(SimulatedNode node, VersionRange versions) {
    node.kill();
    node.setVersions(versions);
    node.start();
  }

  /** Each sale adds one byte to {@link #SALES}. */
  private void sellTicket() {
    var sale =
        client.runTransaction(
            TransactionOptions.DEFAULT,
            transaction ->
                transaction
                    .get(SALES)
                    .thenApply(value -> {
                      int count = value.map(bytes -> bytes.length).orElse(0) + 1;
                      transaction.put(SALES, new byte[count]);
                      return count;
                    }));
    assertThat(cluster.waitForResult(sale).value()).isEqualTo(++saleCount);
  }

  private void finalizeUpgrade() {
    assertThat(requestFinalization(/* isDryRun= */ false)).isEmpty();
    cluster.pollUntil("finalization", () -> cluster.getLayout().clusterVersion() == NEW_VERSION);
    sellTicket();
  }

  private void assertRefusal(String expectedDetail) {
    cluster.runFor(Duration.ofMillis(100));
    assertThat(requestFinalization(/* isDryRun= */ false))
        .hasSameSizeAs(cluster.getNodes(Role.LAYOUT))
        .allSatisfy(detail -> assertThat(detail).contains(expectedDetail));
  }

  /** Returns the refusals of the layout servers. */
  private List<String> requestFinalization(boolean isDryRun) {
    return cluster.getNodes(Role.LAYOUT).stream()
        .map(server ->
            cluster
                .getOperator()
                .fetchReply(
                    server.getId(),
                    id -> new FinalizeRequest(id, NEW_VERSION, isDryRun),
                    AdminMessage.class))
        .map(Optional::orElseThrow)
        .filter(AdminFailure.class::isInstance)
        .map(reply -> ((AdminFailure) reply).detail())
        .toList();
  }
}

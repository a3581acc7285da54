package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.Witness;
import io.sealstore.protocol.message.AdminMessage.AcceptLossRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessReply;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 16. The cluster has no oracles, which would report each loss themselves. */
class WitnessScenarioTest {
  private static final Key SEAT = Key.of("seats", "a1");
  private static final String LOSS_DETAIL = "the cluster has lost acknowledged commits";

  private final Simulation simulation = new Simulation(1);
  private final UpgradedCluster cluster =
      new UpgradedCluster(simulation, ClusterSpec.of(1, 1, 1, 0));
  private final Operator operator = new Operator(simulation, cluster.getNetwork().addHost("tool"));
  private int clientCount;
  private AsyncSealstoreClient client;

  @BeforeEach
  void createLog() {
    cluster.createLog();
    cluster.putRecords("earlier", 3);
    client = connectClient("gateway-0");
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void refusesJointRollbackAfterStopOfAllNodes() {
    var copies = copyDirectories(node -> node.hasRole(Role.STORAGE));
    sellSeat(client);
    restartAllNodes(copies);

    assertStopsAtFirstRequest();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50, 100, 200, 400, 800})
  void commitsNothingForWitnessThatArrivesDuringRecovery(int delayMillis) {
    var copies = copyDirectories(_ -> true);
    // With its id, the commit needs no earlier request.
    String transactionId = waitForResult(client.createTransactionId(TransactionOptions.DEFAULT));
    sellSeat(client);
    stopAllNodes(copies);
    cluster.getNodes().stream()
        .filter(node -> !node.hasRole(Role.STORAGE))
        .forEach(SimulatedNode::start);
    var commit =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            transactionId,
            List.of(),
            writes -> writes.put(SEAT, new byte[1]));
    cluster.runFor(Duration.ofMillis(delayMillis));
    cluster.getNodes().forEach(SimulatedNode::start);

    assertThatThrownBy(() -> waitForResult(commit)).hasMessageContaining(LOSS_DETAIL);
    acceptLoss();
    var read = connectClient("gateway-1").runReadOnly(transaction -> transaction.get(SEAT));
    assertThat(waitForResult(read).value()).isEmpty();
  }

  /** The copies precede the witness's epoch, or the new history reuses its epoch and offset. */
  @ParameterizedTest
  @CsvSource({"0, 2", "1, 0", "1, 2", "4, 0"})
  void detectsRollbackAfterLaterCommitsAndTrim(int lostRestartCount, int laterRestartCount) {
    var copies = copyDirectories(_ -> true);
    IntStream.range(0, lostRestartCount).forEach(_ -> restartAllNodes(Map.of()));
    sellSeat(client);
    restartAllNodes(copies);
    cluster.putRecords("later", 40);
    cluster.trimLog(30);
    IntStream.range(0, laterRestartCount).forEach(_ -> restartAllNodes(Map.of()));

    assertStopsAtFirstRequest();
  }

  @Test
  void detectsDeclarationOfOnlyCurrentDisk() {
    var copies =
        copyDirectories(node -> node.hasRole(Role.STORAGE) && !node.getId().equals("storage-2"));
    sellSeat(client);
    restartWithoutLostReplica(copies);

    assertStopsAtFirstRequest();
  }

  @Test
  void staysStoppedAcrossRestartsUntilLossIsAccepted() {
    var copies = copyDirectories(_ -> true);
    sellSeat(client);
    restartAllNodes(copies);
    assertStopsAtFirstRequest();
    restartAllNodes(Map.of());
    assertThatThrownBy(() -> sellSeat(connectClient("gateway-0")))
        .hasMessageContaining(LOSS_DETAIL);

    acceptLoss();

    cluster.putRecords("later", 10);
    assertThatThrownBy(() -> sellSeat(client)).hasMessageContaining("create a new client");
    assertServes(connectClient("gateway-0"));
  }

  @Test
  void servesLostCommitWhenOriginalDisksReturn() {
    var copies = copyDirectories(_ -> true);
    sellSeat(client);
    var originals = copyDirectories(_ -> true);
    restartAllNodes(copies);
    assertStopsAtFirstRequest();

    restartAllNodes(originals);

    assertThat(waitForResult(client.runReadOnly(transaction -> transaction.get(SEAT))).value())
        .isPresent();
    assertServes(client);
  }

  @Test
  void servesAfterFaultsWithinTolerance() {
    var copies = copyDirectories(node -> node.getId().equals("storage-0"));
    sellSeat(client);
    restartAllNodes(copies);
    cluster.advanceEpoch();
    cluster.putRecords("later", 40);
    cluster.trimLog(30);
    restartWithoutLostReplica(Map.of());

    assertServes(client);
  }

  @Test
  void servesAfterRollbackOfEpochsWithoutEntries() {
    sellSeat(client);
    var copies = copyDirectories(_ -> true);
    restartAllNodes(Map.of());
    waitForResult(client.fetchLatestPosition(TransactionOptions.DEFAULT));
    cluster.runFor(Duration.ofSeconds(1));
    restartAllNodes(copies);

    assertServes(client);
  }

  @Test
  void servesWitnessOfFormerLog() {
    restartAllNodes(Map.of());
    sellSeat(client);
    cluster.createLog();

    assertServes(client);
  }

  @Test
  void ignoresWitnessOfLaterTimelineAtStaleGateway() {
    var layouts =
        cluster
            .getNetwork()
            .holdMessages(sent ->
                sent.message() instanceof NewLayout && sent.receiverId().equals("gateway-1"));
    for (SimulatedNode node : copyDirectories(node -> node.hasRole(Role.STORAGE)).keySet()) {
      node.kill();
      node.start();
    }
    sellSeat(client);
    Witness witness = exchangeWitness(Witness.NONE).witness();
    assertThat(cluster.getNode("gateway-1").getMetric("epoch"))
        .isLessThan(witness.timeline().firstEpoch());

    operator.sendRequest("gateway-1", id -> new WitnessRequest(id, witness));
    cluster.runFor(Duration.ofSeconds(1));
    layouts.releaseMessages();

    assertServes(connectClient("gateway-1"));
  }

  @Test
  void ignoresWitnessesThatClusterHasNotSigned() {
    Witness issued = exchangeWitness(Witness.NONE).witness();
    LogHistory publicHistory = fetchStatus().layout().history();
    restartAllNodes(Map.of());

    for (Witness forged :
        List.of(
            new Witness(issued.logId(), issued.timeline(), 1000, 0, issued.signature()),
            publicHistory.issueWitness(issued.logId(), 1000))) {
      assertThat(exchangeWitness(forged).isLost()).isTrue();
    }

    assertServes(client);
  }

  private void assertStopsAtFirstRequest() {
    assertThatThrownBy(() -> sellSeat(client)).hasMessageContaining(LOSS_DETAIL);
    assertThatThrownBy(() -> sellSeat(connectClient("gateway-1")))
        .hasMessageContaining(LOSS_DETAIL);
    ClusterStatus status = fetchStatus();
    assertThat(status.isAvailable()).isFalse();
    assertThat(status.problems().getFirst().cause()).contains("Acknowledged commits are lost");
    assertThat(status.problems().getFirst().remedy()).contains("original disks", "accept-loss");
    assertThat(cluster.getNode("layout-0").getMetric("cluster_commits_lost")).isOne();
  }

  private void acceptLoss() {
    Witness witness = cluster.getLayout().history().lostWitness();
    operator.sendRequest("layout-0", id -> new AcceptLossRequest(id, witness));
    cluster.pollUntil(() -> !cluster.getLayout().history().hasLoss());
  }

  private void assertServes(AsyncSealstoreClient seller) {
    sellSeat(seller);
    sellSeat(seller);
    assertThat(cluster.getLayout().history().hasLoss()).isFalse();
  }

  /** Returns when {@code seller} holds a witness of the sale. */
  private void sellSeat(AsyncSealstoreClient seller) {
    waitForResult(startSale(seller));
    cluster.runFor(Duration.ofSeconds(1));
  }

  private static CompletableFuture<?> startSale(AsyncSealstoreClient seller) {
    return seller.commitConditionally(
        TransactionOptions.DEFAULT, List.of(), writes -> writes.put(SEAT, new byte[1]));
  }

  private Map<SimulatedNode, SimulatedDirectory> copyDirectories(
      Predicate<SimulatedNode> isCopied) {
    Map<SimulatedNode, SimulatedDirectory> copies = new LinkedHashMap<>();
    cluster.getNodes().stream()
        .filter(isCopied)
        .forEach(node -> copies.put(node, node.getDirectory().createCopy()));
    return copies;
  }

  private void stopAllNodes(Map<SimulatedNode, SimulatedDirectory> replacements) {
    cluster.getNodes().forEach(SimulatedNode::kill);
    replacements.forEach(SimulatedNode::replaceDirectory);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void restartAllNodes(Map<SimulatedNode, SimulatedDirectory> replacements) {
    stopAllNodes(replacements);
    cluster.forgetLayout();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private void restartWithoutLostReplica(Map<SimulatedNode, SimulatedDirectory> replacements) {
    stopAllNodes(replacements);
    cluster.getNodes().stream()
        .filter(node -> !node.getId().equals("storage-2"))
        .forEach(SimulatedNode::start);
    cluster.declareLost("storage-2");
  }

  private WitnessReply exchangeWitness(Witness witness) {
    return operator
        .fetchReply("gateway-0", id -> new WitnessRequest(id, witness), WitnessReply.class)
        .orElseThrow();
  }

  private ClusterStatus fetchStatus() {
    return operator
        .fetchReply("layout-0", StatusRequest::new, StatusReply.class)
        .orElseThrow()
        .status();
  }

  private AsyncSealstoreClient connectClient(String gatewayId) {
    var host = cluster.getNetwork().addHost("seller-" + clientCount++);
    return new SimulatedClient(simulation, host, List.of(gatewayId), 0).getApi();
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    cluster.pollUntil(future::isDone);
    return future.join();
  }
}

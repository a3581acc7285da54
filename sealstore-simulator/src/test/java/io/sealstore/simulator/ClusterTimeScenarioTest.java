package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.GrantRequest;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 13: no old, minority or missing clock reading decides an expiry time or a commit time. */
class ClusterTimeScenarioTest extends ClockScenario {
  private static final Duration CLOCK_ERROR = Duration.ofHours(1);
  private static final Duration OUTAGE = Duration.ofSeconds(5);

  @Test
  void countsTimeToLiveOfSplitCommitFromItsRecord() {
    startCluster(/* spareCount= */ 0);
    commitWithoutExpiry();
    MessageRule grants = cluster.holdMessages(GrantRequest.class);
    var commit = startCommit(writes -> writes.put(HOLD, new byte[600_000], TIME_TO_LIVE));
    cluster.runFor(Duration.ofMillis(1500));
    grants.releaseMessages();
    cluster.waitForResult(commit);

    assertExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTimeToLiveAfterSuspensionOfGateway(boolean hasWallClockStopped) {
    startCluster(/* spareCount= */ 0);
    commitWithoutExpiry();
    SimulatedProcess gateway = getProcess("gateway-0");
    gateway.suspend();
    cluster.runFor(OUTAGE);
    setClockError("gateway-0", hasWallClockStopped ? OUTAGE.negated() : Duration.ZERO);
    gateway.resume();
    commitHold();

    assertExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesCurrentCommitTimeAfterPauseOfGateway(boolean isSuspension) {
    startCluster(/* spareCount= */ 0);
    commitWithoutExpiry();
    SimulatedProcess gateway = getProcess("gateway-0");
    if (isSuspension) {
      gateway.suspend();
    } else {
      gateway.pause();
    }
    cluster.runFor(OUTAGE);
    MessageRule replies = cluster.holdMessages(Confirm.class);
    gateway.resume();
    var commit = startCommit(writes -> writes.put(HOLD, new byte[1]));
    cluster.runFor(Duration.ofMillis(50));
    replies.releaseMessages();
    cluster.waitForResult(commit);

    assertCurrentCommitTimes();
  }

  /** If both of its clocks have stopped, the gateway cannot notice the suspension. */
  @Test
  void keepsTimeToLiveThatPrecedesFirstRoundAfterSuspension() {
    commitBeforeFirstRoundAfterSuspension(
        OUTAGE.negated(), writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));

    assertExpiresOnTime();
  }

  @Test
  void writesCurrentTimeForCommitThatPrecedesFirstRoundAfterSuspension() {
    commitBeforeFirstRoundAfterSuspension(Duration.ZERO, writes -> writes.put(HOLD, new byte[1]));

    assertCurrentCommitTimes();
  }

  /** The request is held, so that the client needs no barrier for its origin position. */
  private void commitBeforeFirstRoundAfterSuspension(
      Duration wallClockError, Consumer<WriteOperations> writer) {
    startCluster(/* spareCount= */ 0);
    SimulatedProcess gateway = getProcess("gateway-0");
    MessageRule requests = cluster.holdMessages(CommitRequest.class);
    var commit = startCommit(writer);
    cluster.runFor(Duration.ofMillis(50));
    gateway.suspend();
    cluster.runFor(OUTAGE);
    setClockError("gateway-0", wallClockError);
    MessageRule replies = cluster.holdMessages(Confirm.class);
    gateway.resume();
    requests.releaseMessages();
    cluster.runFor(Duration.ofMillis(50));
    replies.releaseMessages();
    cluster.waitForResult(commit);
  }

  @Test
  void keepsTimeWithMinorityOfLayoutServers() {
    startCluster(/* spareCount= */ 0);
    setClockError("layout-0", CLOCK_ERROR.negated());
    setClockError("gateway-0", CLOCK_ERROR.negated());
    Runnable repair =
        cluster.getNetwork().blockLinks(List.of("gateway-0"), List.of("layout-1", "layout-2"));
    restartNode("gateway-0");

    commitHold();
    assertExpiresOnTime();
    commitWithoutExpiry();
    assertCurrentCommitTimes();

    repair.run();
    commitHold();
    assertExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void ignoresLastReadingOfStoppedLayoutServer(int sign) {
    startCluster(/* spareCount= */ 0);
    setClockError("layout-2", CLOCK_ERROR.multipliedBy(sign));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("layout-2").kill();
    cluster.runFor(OUTAGE);
    setClockError("layout-1", CLOCK_ERROR.multipliedBy(sign));
    cluster.runFor(Duration.ofSeconds(1));
    commitHold();

    assertExpiresOnTime();
    assertCurrentCommitTimes();
  }

  /** Nothing shows which of the two clocks is right, so the hold is late by the error at most. */
  @ParameterizedTest
  @CsvSource({"-1, false", "-1, true", "1, false"})
  void expiresLateOnThreeHostsWithOneDownAndOneWrongClock(int sign, boolean isHostDownFirst) {
    startThreeHosts();
    if (isHostDownFirst) {
      cluster.getNode("node-2").kill();
      cluster.runFor(OUTAGE);
    }
    setClockError("node-1", CLOCK_ERROR.multipliedBy(sign));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("node-2").kill();
    cluster.runFor(OUTAGE);
    cluster.getNode("node-0").pause();
    cluster.runFor(Duration.ofMillis(1500));
    cluster.getNode("node-0").resume();
    cluster.runFor(OUTAGE);

    assertWritesNoCommitTime();
    commitHold();
    long dueMillis = cluster.getSimulation().getWallClockMillis() + TIME_TO_LIVE.toMillis();
    cluster.runFor(TIME_TO_LIVE.minusMillis(100));

    var hold = cluster.waitForResult(client.runReadOnly(tx -> tx.getRecord(HOLD))).value();
    assertThat(hold.orElseThrow().expiryTime().orElseThrow().toEpochMilli() - dueMillis)
        .isBetween(-100L, MAX_LATENESS.toMillis() + (sign > 0 ? CLOCK_ERROR.toMillis() : 0));
    cluster.getNode("node-2").start();
    cluster.runFor(OUTAGE);
    assertThat(hasHold()).isEqualTo(sign > 0);
    commitTimeErrors.clear();
    commitHold();
    assertExpiresOnTime();
    assertCurrentCommitTimes();
  }

  @Test
  void writesNoCommitTimeAfterRestartBetweenTwoClocksThatDisagree() {
    startThreeHosts();
    cluster.getNode("node-2").kill();
    setClockError("node-1", CLOCK_ERROR.negated());
    cluster.runFor(OUTAGE);
    restartNode("node-0");
    cluster.runFor(OUTAGE);

    long startMillis = cluster.getSimulation().getWallClockMillis();
    commitWithoutExpiry();
    assertThat(commitTimeErrors).isNotEmpty().allMatch(errorMillis -> errorMillis <= -startMillis);

    cluster.getNode("node-2").start();
    cluster.runFor(OUTAGE);
    commitTimeErrors.clear();
    commitWithoutExpiry();
    assertCurrentCommitTimes();
  }

  @Test
  void writesNoWrongCommitTimeAfterRestartOnSlowHostWithMostProcesses() {
    startLogHostsAndGateway(/* tolerance= */ 1, /* gatewayDomain= */ "node-1");

    assertRestartedGatewayWritesNoCommitTime("node-2", List.of("node-1", "gateway", "reader"));
  }

  @Test
  void writesNoWrongCommitTimeAfterRestartIfTwoSlowClocksOfFiveAnswerFirst() {
    startLogHostsAndGateway(/* tolerance= */ 2, /* gatewayDomain= */ "node-1");
    delayClockReplies(List.of("node-3"));

    assertRestartedGatewayWritesNoCommitTime(
        "node-4", List.of("node-0", "node-1", "gateway", "reader"));
  }

  private void assertRestartedGatewayWritesNoCommitTime(String deadId, List<String> slowIds) {
    slowIds.forEach(nodeId -> setClockError(nodeId, CLOCK_ERROR.negated()));
    cluster.getNode(deadId).kill();
    cluster.runFor(OUTAGE);
    restartNode("gateway");
    cluster.runFor(OUTAGE);

    assertWritesNoCommitTime();
  }

  private void assertWritesNoCommitTime() {
    long startMillis = cluster.getSimulation().getWallClockMillis();
    commitWithoutExpiry();
    assertThat(commitTimeErrors).isNotEmpty().allMatch(errorMillis -> errorMillis <= -startMillis);
  }

  @Test
  void keepsTimeToLiveAfterSuspensionBesideSlowClock() {
    startLogHostsAndGateway(/* tolerance= */ 1, /* gatewayDomain= */ "gateway");
    setClockError("node-1", CLOCK_ERROR.negated());

    assertKeepsHoldAfterSuspension(/* onSuspension= */ () -> {});
  }

  @Test
  void keepsTimeToLiveIfClockJumpsBackDuringSuspension() {
    startLogHostsAndGateway(/* tolerance= */ 1, /* gatewayDomain= */ "gateway");

    assertKeepsHoldAfterSuspension(() -> setClockError("node-1", CLOCK_ERROR.negated()));
  }

  @Test
  void writesNoPastCommitTimeAfterSuspensionOfOneOfTwoHosts() {
    startThreeHosts();
    suspendFirstOfTwoHosts(/* onSuspension= */ () -> {});

    assertWritesNoCommitTime();
  }

  @Test
  void keepsTimeToLiveIfFastClockIsCorrectedDuringSuspension() {
    startThreeHosts();
    setClockError("node-1", CLOCK_ERROR);
    suspendFirstOfTwoHosts(() -> setClockError("node-1", Duration.ZERO));

    commitHold();
    cluster.getNode("node-2").start();
    assertExpiresOnTime();
  }

  @Test
  void keepsTimeToLiveAfterJointSuspensionOfTwoDomains() {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-3");
    commitWithoutExpiry();
    suspendGatewayAndReader(/* onSuspension= */ () -> {});

    commitHold();
    List.of("reader", "gateway").forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    assertExpiresOnTime();
  }

  @Test
  void keepsTimeToLiveAfterJointSuspensionOfThreeHostsWhileLayoutServerIsDown() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (String nodeId : List.of("node-0", "node-1", "node-2")) {
      nodes.add(new Topology.Node(nodeId, LOG_ROLES, nodeId, 0));
    }
    nodes.add(new Topology.Node("gateway", List.of(Role.GATEWAY), "gateway", 0));
    nodes.add(new Topology.Node("reader", List.of(Role.READER), "reader", 0));
    startNodes(/* tolerance= */ 1, nodes);
    cluster.getNode("node-2").kill();
    cluster.runFor(OUTAGE);
    commitWithoutExpiry();
    List<String> suspendedIds = List.of("node-1", "gateway", "reader");
    suspendNodes(suspendedIds, /* onSuspension= */ () -> {});
    cluster.runFor(OUTAGE);

    commitHold();
    suspendedIds.forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    assertExpiresOnTime();
  }

  /** The connection to the running host must be opened again, so the suspended ones reply first. */
  @Test
  void keepsTimeToLiveOfCommitThatArrivesAtEndOfJointSuspension() {
    assertKeepsHoldIfRunningHostRepliesAfter(Duration.ofMillis(300));
  }

  @Test
  void keepsTimeToLiveAfterJointSuspensionWhileNoRunningHostReplies() {
    assertKeepsHoldIfRunningHostRepliesAfter(Duration.ofMillis(900));
  }

  private void assertKeepsHoldIfRunningHostRepliesAfter(Duration delay) {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-3");
    commitWithoutExpiry();
    List<String> suspendedIds = List.of("gateway", "reader");
    suspendNodes(suspendedIds, /* onSuspension= */ () -> {});
    MessageRule replies =
        cluster
            .getNetwork()
            .holdMessages(
                sent -> sent.message() instanceof Confirm && sent.senderId().equals("log"));
    var commit = startCommit(writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));
    cluster.runFor(delay);
    replies.dropMessages();
    cluster.waitForResult(commit);
    suspendedIds.forEach(nodeId -> setClockError(nodeId, Duration.ZERO));

    cluster.runFor(TIME_TO_LIVE.minus(delay).minusMillis(300));
    assertThat(hasHold()).isTrue();
  }

  @Test
  void keepsTimeToLiveIfRunningHostRestartsDuringJointSuspension() {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-3");
    cluster.runFor(OUTAGE.multipliedBy(2));
    commitWithoutExpiry();
    suspendGatewayAndReader(() -> restartNode("log"));

    commitHold();
    List.of("reader", "gateway").forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    assertExpiresOnTime();
  }

  @Test
  void keepsTimeToLiveIfOnlyLayoutServerWasDownDuringJointSuspension() {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-3");
    cluster.runFor(OUTAGE);
    commitWithoutExpiry();
    suspendGatewayAndReader(() -> cluster.getNode("log").kill());
    cluster.getNode("log").start();
    cluster.runFor(OUTAGE);

    commitHold();
    List.of("reader", "gateway").forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    assertExpiresOnTime();
  }

  @Test
  void keepsTimeToLiveAfterSuspensionOfOtherHostAtToleranceZero() {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-2");
    commitWithoutExpiry();
    suspendGatewayAndReader(/* onSuspension= */ () -> {});

    commitHold();
    List.of("reader", "gateway").forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    assertExpiresOnTime();
  }

  private void suspendFirstOfTwoHosts(Runnable onSuspension) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("node-2").kill();
    cluster.runFor(OUTAGE);
    getProcess("node-0").suspend();
    onSuspension.run();
    cluster.runFor(OUTAGE);
    setClockError("node-0", OUTAGE.negated());
    getProcess("node-0").resume();
    cluster.runFor(OUTAGE);
  }

  /** Both clocks of the gateway's host stop, while one layout server is down. */
  private void assertKeepsHoldAfterSuspension(Runnable onSuspension) {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getNode("node-2").kill();
    cluster.runFor(OUTAGE);
    commitWithoutExpiry();
    suspendGatewayAndReader(onSuspension);
    commitHold();
    cluster.getNode("node-2").start();

    assertExpiresOnTime();
  }

  private void suspendGatewayAndReader(Runnable onSuspension) {
    suspendNodes(List.of("gateway", "reader"), onSuspension);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void suspendNodes(List<String> suspendedIds, Runnable onSuspension) {
    suspendedIds.forEach(nodeId -> getProcess(nodeId).suspend());
    onSuspension.run();
    cluster.runFor(OUTAGE);
    for (String nodeId : suspendedIds) {
      setClockError(nodeId, OUTAGE.negated());
      getProcess(nodeId).resume();
    }
  }

  private void delayClockReplies(List<String> senderIds) {
    cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof Confirm && senderIds.contains(sent.senderId()))
        .setDelay(Duration.ofMillis(5).toNanos());
  }

  private void startLogHostsAndGateway(int tolerance, String gatewayDomain) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int index = 0; index <= 2 * tolerance; index++) {
      nodes.add(new Topology.Node("node-" + index, LOG_ROLES, "node-" + index, 0));
    }
    nodes.add(new Topology.Node("gateway", List.of(Role.GATEWAY), gatewayDomain, 0));
    nodes.add(new Topology.Node("reader", List.of(Role.READER), gatewayDomain, 0));
    startNodes(tolerance, nodes);
  }

  @Test
  void countsNoSpareAmongTheClocks() {
    startCluster(/* spareCount= */ 1);
    cluster.getNode("layout-3").kill();
    cluster.getNode("layout-2").kill();
    List.of("gateway-0", "reader-0", "reader-1").forEach(this::restartNode);
    cluster.runFor(OUTAGE);
    commitHold();

    assertExpiresOnTime();
    assertCurrentCommitTimes();
  }

  @Test
  void ignoresTwoWrongClocksOfFiveAfterGroupHasShrunkToThree() {
    cluster = SimulatedCluster.startCluster(1, ClusterSpec.of(2, 1, 1, 0));
    client = cluster.connectClient().getApi();
    List.of("layout-0", "layout-1").forEach(nodeId -> setClockError(nodeId, CLOCK_ERROR));
    commitHold();
    List.of("layout-3", "layout-4").forEach(nodeId -> cluster.getNode(nodeId).pause());

    assertExpiresOnTime();
    assertThat(cluster.getLayout().layoutServers().members()).hasSize(3);
  }

  @Test
  void givesOneVoteToTheProcessesOfOneHostAtToleranceZero() {
    assertLayoutServerDecidesExpiryAtToleranceZero(/* gatewayDomain= */ "host-2");
  }

  @Test
  void followsOnlyLayoutServerAgainstWrongClocksOfTwoOtherHosts() {
    assertLayoutServerDecidesExpiryAtToleranceZero(/* gatewayDomain= */ "host-3");
  }

  /** A restarted node has no earlier round that shows which of the clocks have jumped. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void expiresOnTimeAfterRestartOfTwoHostsWithWrongClocks(int sign) {
    startClusterAtToleranceZero(/* gatewayDomain= */ "host-3");
    if (sign > 0) {
      commitHold();
    }
    for (String nodeId : List.of("reader", "gateway")) {
      setClockError(nodeId, CLOCK_ERROR.multipliedBy(sign));
      restartNode(nodeId);
    }
    if (sign < 0) {
      commitHold();
      List.of("reader", "gateway").forEach(nodeId -> setClockError(nodeId, Duration.ZERO));
    }

    assertExpiresOnTime();
  }

  @Test
  void commitsAfterRestartAtToleranceZeroWhileTwoOtherHostsAreDown() {
    List<Role> roles = List.of(Role.READER, Role.GATEWAY);
    startNodes(
        /* tolerance= */ 0,
        List.of(
            new Topology.Node("log", LOG_ROLES, "log", 0),
            new Topology.Node("node-1", roles, "node-1", 0),
            new Topology.Node("node-2", roles, "node-2", 0),
            new Topology.Node("node-3", roles, "node-3", 0)));
    List.of("node-1", "node-2").forEach(nodeId -> cluster.getNode(nodeId).kill());
    restartNode("node-3");
    cluster.runFor(OUTAGE);

    commitHold();
    // Each reader that is down delays expiry by 1 s.
    assertExpiresWithin(MAX_LATENESS.plusSeconds(2));
    assertCurrentCommitTimes();
  }

  private void assertLayoutServerDecidesExpiryAtToleranceZero(String gatewayDomain) {
    startClusterAtToleranceZero(gatewayDomain);
    commitHold();
    setClockError("reader", CLOCK_ERROR);
    setClockError("gateway", CLOCK_ERROR);

    assertExpiresOnTime();
  }

  private void startClusterAtToleranceZero(String gatewayDomain) {
    ClusterSpec spec = ClusterSpec.of(0, 1, 1, 0);
    List<Topology.Node> nodes =
        List.of(
            new Topology.Node(
                "log", List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE), "host-1", 0),
            new Topology.Node("reader", List.of(Role.READER), "host-2", 0),
            new Topology.Node("gateway", List.of(Role.GATEWAY), gatewayDomain, 0));
    cluster =
        SimulatedCluster.startCluster(
            1, spec.withTopology(new Topology(spec.topology().clusterId(), 0, 1, 1, nodes)));
    client = cluster.connectClient().getApi();
  }
}

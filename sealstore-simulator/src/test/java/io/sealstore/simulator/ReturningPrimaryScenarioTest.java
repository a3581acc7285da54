package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.log.RoleLease;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Accepted;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.RoleConfirmation;
import io.sealstore.protocol.message.LayoutMessage.TermNotice;
import io.sealstore.protocol.message.LayoutMessage.TermQuery;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.standby.RoleChanges;
import io.sealstore.transaction.standby.StopStatement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a primary with a standby serves after its layout servers have stopped (rule 19). */
class ReturningPrimaryScenarioTest {
  private static final Key SEAT = Key.of("seat", "section", "1");
  private static final Duration TWO_LEASES = Duration.ofNanos(2 * RoleLease.DURATION_NANOS);

  @AutoClose
  private final SimulatedPair pair =
      new SimulatedPair(new Simulation(1), ClusterSpec.of(1, 2, 1, 0), Duration.ofMillis(80));

  private final SimulatedCluster first = pair.first;
  private final SimulatedCluster second = pair.second;

  @BeforeEach
  void startStandby() {
    pair.startStandby();
  }

  @Test
  void commitsNothingAfterRestartBehindCutLink() {
    first.getNodes().forEach(SimulatedNode::losePower);
    var _ = pair.cutLink();
    pair.failOver(second);

    first.getNodes().forEach(SimulatedNode::start);

    assertRefusal(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsNothingAfterPauseDespiteDelayedConfirmations(boolean stopsMonotonicClocks) {
    AsyncSealstoreClient client = connectClient(first);
    first.waitForResult(putSeat(client));
    MessageRule confirmations = first.holdMessages(RoleConfirmation.class);
    first.runFor(Duration.ofSeconds(1));
    first
        .getNodes()
        .forEach(
            stopsMonotonicClocks
                ? node -> requireNonNull(node.getHost().findProcess()).suspend()
                : SimulatedNode::pause);
    var _ = pair.cutLink();
    pair.failOver(second);

    CompletableFuture<?> sale = putSeat(client);
    first.getNodes().forEach(SimulatedNode::resume);
    confirmations.releaseMessages();

    assertThatThrownBy(() -> first.waitForResult(sale)).hasMessageContaining("NOT_PRIMARY");
    assertRefusal(first);
  }

  @Test
  void commitsNothingAtGatewayThatOutlivesLayoutServers() {
    first.getNodes(Role.LAYOUT).forEach(SimulatedNode::kill);
    var _ = pair.cutLink();
    pair.failOver(second);

    assertThatThrownBy(() -> first.waitForResult(putSeat(connectClient(first))))
        .hasMessageContaining("NOT_PRIMARY");
  }

  /** Two servers have voted for the failover, which decides it, but none has learned that. */
  @Test
  void takesNoConfirmationFromMinorityOrFromVoterOfFailover() {
    first.getNodes().forEach(SimulatedNode::losePower);
    second.runFor(TWO_LEASES);
    long epoch = second.getLayout().epoch();
    String uninformedId = second.getLayout().layoutServers().getNodeIds().getLast();
    second.holdMessages(Accepted.class);
    second.holdMessages(NewLayout.class);
    second
        .getNetwork()
        .holdMessages(sent ->
            sent.receiverId().equals(uninformedId)
                && (sent.message() instanceof Accept
                    || sent.message() instanceof ReplicationRequest));
    pair.sendChange(second, pair.planFailover(second.fetchStatus().orElseThrow()));
    second.runFor(Duration.ofSeconds(1));
    assertThat(second.fetchStatus().orElseThrow().layout().epoch()).isEqualTo(epoch);

    first.getNodes().forEach(SimulatedNode::start);

    assertRefusal(first);
  }

  @Test
  void servesAfterRestartOnceStandbyAnswers() {
    Runnable healLink = pair.cutLink();
    restartNodes(first);
    assertRefusal(first);

    healLink.run();

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void servesAfterRestartOnceOperatorHasGivenUpStandby() {
    second.getNodes().forEach(SimulatedNode::kill);
    restartNodes(first);
    assertRefusal(first);

    pair.sendChange(second, RoleChanges.planStop(first.fetchStatus().orElseThrow().layout()));

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void refusesStopThatWasSuspendedDuringFailover() {
    long startNanos = first.getSimulation().getNanoTime();
    first.getNodes().forEach(SimulatedNode::losePower);
    var _ = pair.cutLink();
    pair.failOver(second);
    first.getNodes().forEach(SimulatedNode::start);
    assertRefusal(first);
    ClusterStatus status = first.fetchStatus().orElseThrow();
    long nowNanos = first.getSimulation().getNanoTime();

    assertThat(new StopStatement(startNanos).planStop(status, nowNanos, nowNanos))
        .isInstanceOf(RoleChanges.Refuse.class);
    assertThat(new StopStatement(nowNanos).planStop(status, nowNanos, nowNanos))
        .isInstanceOf(RoleChanges.ChangePrimary.class);
  }

  @Test
  void keepsServingThroughRollingRestartWithoutStandby() {
    second.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : first.getNodes()) {
      node.kill();
      node.start();
      first.pollUntil("the repair", first::isFullyReplicated);
      first.waitUntilServing();
    }
    first.runFor(TWO_LEASES);

    first.waitForResult(putSeat(connectClient(first)));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void keepsServingThroughSequentialClockJumpsWithoutStandby(int errorHours) {
    second.getNodes().forEach(SimulatedNode::kill);
    for (SimulatedNode node : first.getNodes()) {
      for (Duration error : List.of(Duration.ofHours(errorHours), Duration.ZERO)) {
        node.getHost().setWallClockError(error);
        first.runFor(Duration.ofSeconds(1));
      }
    }
    first.runFor(TWO_LEASES);

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void servesAfterJumpOfAllClocksOnceStandbyAnswers() {
    first.getNodes().forEach(node -> node.getHost().setWallClockError(TWO_LEASES));

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void commitsNothingAtSuccessorThatWasPausedDuringSwitchover() {
    MessageRule requests = handOverWithoutTakeover();
    second.getNodes().forEach(SimulatedNode::pause);
    var _ = pair.cutLink();
    pair.failOver(first);

    requests.releaseMessages();
    second.getNodes().forEach(SimulatedNode::resume);
    second.pollUntil("the late promotion", () -> second.getLayout().isPrimary());

    assertRefusal(second);
  }

  @Test
  void yieldsToSuccessorThatWasPromotedByForceAfterFormerPrimary() {
    MessageRule requests = handOverWithoutTakeover();
    second.getNodes().forEach(SimulatedNode::losePower);
    requests.dropMessages();
    failOverWithFastClocks(first);
    first.runFor(TWO_LEASES);
    first.waitForResult(putSeat(connectClient(first)));
    first.getNodes().forEach(SimulatedNode::losePower);
    first.runFor(Duration.ofSeconds(1)); // Its last announcements are lost.
    second.getNodes().forEach(SimulatedNode::start);
    pair.failOver(second);

    first.getNodes().forEach(SimulatedNode::start);

    assertRefusal(first);
    second.waitForResult(putSeat(connectClient(second)));
  }

  @Test
  void ignoresTermOfEarlierForcedPromotion() {
    MessageRule requests = handOverWithoutTakeover();
    second.getNodes().forEach(SimulatedNode::losePower);
    requests.dropMessages();
    pair.failOver(first);
    AsyncSealstoreClient client = first.connectClient(/* usesPeer= */ true).getApi();
    first.waitForResult(putSeat(client));
    first.runFor(TWO_LEASES);
    first.getNodes().forEach(SimulatedNode::losePower);
    first.runFor(Duration.ofSeconds(1)); // Its last announcements are lost.
    second.getNodes().forEach(SimulatedNode::start);
    pair.failOver(second);

    second.waitForResult(putSeat(client));
    first.getNodes().forEach(SimulatedNode::start);

    first.pollUntil(
        "the deposition",
        () -> first.getLayout().getReplication().mode() == Replication.Mode.DEPOSED);
    second.waitForResult(putSeat(client));
  }

  /** A client of the earlier promotion presents its higher term to the later one. */
  @Test
  void takesNoLeaseFromDeposedPeer() {
    MessageRule requests = handOverWithoutTakeover();
    second.getNodes().forEach(SimulatedNode::losePower);
    requests.dropMessages();
    failOverWithFastClocks(first);
    var notice = new TermNotice(first.getLayout().getReplication().signTerm());
    first.getNodes().forEach(SimulatedNode::losePower);
    first.runFor(Duration.ofSeconds(1)); // Its last announcements are lost.
    second.getNodes().forEach(SimulatedNode::start);
    pair.failOver(second);
    second.waitForResult(putSeat(connectClient(second)));
    second
        .getNodes(Role.LAYOUT)
        .forEach(node -> second.getOperator().sendRequest(node.getId(), _ -> notice));
    second.pollUntil(
        "the deposition",
        () -> second.getLayout().getReplication().mode() == Replication.Mode.DEPOSED);

    first.getNodes().forEach(SimulatedNode::start);

    assertRefusal(first);
  }

  @Test
  void commitsNothingAtSuccessorThatWasPromotedByForceBeforeFormerPrimary() {
    MessageRule requests = handOverWithoutTakeover();
    first.getNodes().forEach(SimulatedNode::losePower);
    second.getNodes().forEach(SimulatedNode::losePower);
    second.runFor(Duration.ofSeconds(1));
    requests.dropMessages();
    var _ = pair.cutLink();
    second.getNodes().forEach(SimulatedNode::start);
    pair.failOver(second);
    second.getNodes().forEach(SimulatedNode::losePower);
    first.getNodes().forEach(SimulatedNode::start);
    first.runFor(TWO_LEASES);
    first.pollUntil(
        "the promotion",
        () -> {
          first
              .fetchStatus()
              .map(pair::planFailover)
              .ifPresent(step -> pair.sendChange(first, step));
          return first.getLayout().isPrimary();
        });

    second.getNodes().forEach(SimulatedNode::start);
    CompletableFuture<?> sale = putSeat(connectClient(second));
    second.runFor(TWO_LEASES);

    assertThat(sale.state() == Future.State.SUCCESS).isFalse();
  }

  @Test
  void deposesSuccessorOfIncompleteSwitchoverWhenItReturns() {
    MessageRule requests = handOverWithoutTakeover();
    second.getNodes().forEach(SimulatedNode::losePower);
    requests.dropMessages();
    pair.failOver(first);

    second.getNodes().forEach(SimulatedNode::start);

    second.pollUntil(
        "the deposition",
        () -> second.getLayout().getReplication().mode() == Replication.Mode.DEPOSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsPreviousStandbyUntilItsReplacementHasFinished(boolean isRestartFirst) {
    changeToSilentStandby();
    if (isRestartFirst) {
      restartNodes(first);
      assertRefusal(first);
    }
    first.pollUntil(
        "the first step of the replacement",
        () -> {
          pair.sendChange(second, pair.planStart());
          return first.getLayout().getReplication().succession().hasPreviousStandby();
        });
    if (!isRestartFirst) {
      first.runFor(TWO_LEASES);
      first.waitForResult(putSeat(connectClient(first)));
      restartNodes(first);
    }

    assertRefusal(first);
    assertThat(pair.planStart()).isInstanceOf(RoleChanges.Wait.class);
  }

  @Test
  void refusesThirdStandbyDuringReplacement() {
    changeToSilentStandby();
    Layout layout = first.getLayout();
    RemoteCluster peer = layout.getReplication().peer();
    var previous = new RemoteCluster("fourth", peer.logId() + 1, peer.tolerance(), peer.nodes());
    var change =
        ReplicationChange.of(layout, layout.getReplication().withPreviousStandby(previous));
    pair.sendChange(second, new RoleChanges.ChangePrimary(change));
    first.runFor(Duration.ofSeconds(1));

    assertThat(pair.planStart()).isInstanceOf(RoleChanges.Refuse.class);
  }

  @Test
  void needsOnlyNewStandbyAfterReplacement() {
    changeToSilentStandby();
    pair.startStandby();

    restartNodes(first);

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void promotesReleasedStandbyOnlyAfterItsNextStart() {
    pair.sendChange(second, RoleChanges.planStop(first.fetchStatus().orElseThrow().layout()));
    first.runFor(TWO_LEASES);
    // That layout could be an old one of a single node, from before this standby's start.
    assertThat(pair.planFailover(second.fetchStatus().orElseThrow()))
        .isInstanceOf(RoleChanges.ChangeStandby.class);
    Layout primary = first.getLayout();
    pair.sendChange(
        second, RoleChanges.planRelease(second.getLayout(), primary, primary.getReplication()));
    first.runFor(TWO_LEASES);

    assertThat(pair.planFailover(second.fetchStatus().orElseThrow()))
        .isInstanceOf(RoleChanges.Refuse.class);

    pair.startStandby();
    first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(second);
  }

  @Test
  void servesWhileNewStandbyIsSilent() {
    pair.sendChange(second, RoleChanges.planStop(first.fetchStatus().orElseThrow().layout()));
    first.pollUntil("the stop", () -> !first.getLayout().getReplication().hasPeer());
    first.runFor(TWO_LEASES);
    second.holdMessages(TermQuery.class);

    pair.startStandby();
    first.runFor(TWO_LEASES);

    first.waitForResult(putSeat(connectClient(first)));
  }

  @Test
  void needsStandbyAfterFailoverOnlyOnceItHasNewOne() {
    first.getNodes().forEach(SimulatedNode::losePower);
    pair.failOver(second);
    restartNodes(second);
    second.waitUntilServing();
    second.waitForResult(putSeat(connectClient(second)));

    Replication replication = second.getLayout().getReplication();
    RemoteCluster former = replication.peer();
    var next = new RemoteCluster("next", former.logId() + 1, former.tolerance(), former.nodes());
    assertThat(replication.withPeer(next).hasStandby()).isTrue();
  }

  @Test
  void deposesRunningPrimaryThatGetsNoNoticeOfTerm() {
    first.holdMessages(TermNotice.class);
    Runnable healLink = pair.cutLink();
    pair.failOver(second);

    healLink.run();

    first.pollUntil(
        "the deposition",
        () -> first.getLayout().getReplication().mode() == Replication.Mode.DEPOSED);
  }

  @Test
  @ExpectedToFail(value = "forced-failover-two-primaries", withExceptions = AssertionError.class)
  void commitsNothingAtPrimaryThatKeepsRunningBehindCutLink() {
    var _ = pair.cutLink();
    pair.failOver(second);

    CompletableFuture<?> sale = putSeat(connectClient(first));
    first.runFor(TWO_LEASES);

    assertThat(sale.state()).isNotEqualTo(Future.State.SUCCESS);
  }

  @Test
  void forcesFailoverOnlyAfterLeasesHaveExpired() {
    assertThat(
            RoleChanges.planFailover(
                second.fetchStatus().orElseThrow(),
                Optional.empty(),
                RoleLease.DURATION_NANOS,
                /* historyId= */ 1,
                /* startOffset= */ 1000,
                Instant.EPOCH))
        .isInstanceOf(RoleChanges.Wait.class);
  }

  /** Makes a third cluster the standby of the first. It never answers. */
  private void changeToSilentStandby() {
    Layout layout = first.getLayout();
    RemoteCluster peer = layout.getReplication().peer();
    var third = new RemoteCluster("third", peer.logId() + 1, peer.tolerance(), peer.nodes());
    var change = ReplicationChange.of(layout, layout.getReplication().withPeer(third));
    pair.sendChange(second, new RoleChanges.ChangePrimary(change));
    first.runFor(TWO_LEASES);
  }

  /** Gives {@code cluster} a higher term than a later failover of its peer gets. */
  private void failOverWithFastClocks(SimulatedCluster cluster) {
    pair.failoverClockError = Duration.ofHours(1);
    pair.failOver(cluster);
    pair.failoverClockError = Duration.ZERO;
  }

  /** Returns the rule that holds the successor's requests for its promotion. */
  private MessageRule handOverWithoutTakeover() {
    second.pollUntil(
        "the standby expects the handover",
        () ->
            second.getLayout().getReplication().succession().expectsHandover()
                || pair.startSwitchover(second) instanceof RoleChanges.ChangePrimary);
    MessageRule requests = second.holdMessages(ReplicationRequest.class);
    first.pollUntil(
        "the handover",
        () ->
            pair.startSwitchover(second) instanceof RoleChanges.Wait
                && !first.getLayout().isPrimary());
    first.runFor(Duration.ofSeconds(1));
    return requests;
  }

  private static void restartNodes(SimulatedCluster cluster) {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private static void assertRefusal(SimulatedCluster cluster) {
    assertThatThrownBy(() -> cluster.waitForResult(putSeat(connectClient(cluster))))
        .hasMessageContaining("NOT_PRIMARY");
    cluster.pollUntil("a status arrives", () -> cluster.fetchStatus().isPresent());
    ClusterStatus status = cluster.fetchStatus().orElseThrow();
    assertThat(status.isAvailable()).isFalse();
    assertThat(status.problems().toString()).contains("confirms that it was not promoted");
  }

  private static CompletableFuture<?> putSeat(AsyncSealstoreClient client) {
    return client.commitConditionally(
        TransactionOptions.DEFAULT, List.of(), writes -> writes.put(SEAT, new byte[1]));
  }

  private static AsyncSealstoreClient connectClient(SimulatedCluster cluster) {
    return cluster.connectClient(/* usesPeer= */ false).getApi();
  }
}

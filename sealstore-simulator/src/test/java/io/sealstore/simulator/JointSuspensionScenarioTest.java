package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One host of the log is down, and all others but node-0 are suspended. */
class JointSuspensionScenarioTest {
  private static final Key HOLD = Key.of("hold", "1");
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(4);
  private static final Duration SUSPENSION = Duration.ofSeconds(5);
  private static final List<Role> LOG_ROLES = List.of(Role.LAYOUT, Role.SEQUENCER, Role.STORAGE);
  private static final List<Topology.Node> NODES =
      List.of(
          new Topology.Node("node-0", LOG_ROLES, "node-0", 0),
          new Topology.Node("node-1", LOG_ROLES, "node-1", 0),
          new Topology.Node("node-2", LOG_ROLES, "node-2", 0),
          new Topology.Node("gateway", List.of(Role.GATEWAY), "gateway", 0),
          new Topology.Node("reader", List.of(Role.READER), "reader", 0));

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1,
          ClusterSpec.of(1, 1, 1, 0)
              .withSettings(NodeSettings.DEFAULT)
              .withTopology(new Topology("simulated", 1, 1, 1, NODES)));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final List<Host> suspendedHosts =
      Stream.of("node-1", "gateway", "reader").map(cluster.getNetwork()::getHost).toList();

  @BeforeEach
  void killLayoutServer() {
    cluster.getNode("node-2").kill();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(hasHold()).isFalse();
  }

  /** The clocks of the two remaining replicas differ by too much to agree. */
  @Test
  void keepsTimeToLiveIfSuspensionFollowsUndecidedRounds() {
    cluster.getNetwork().getHost("node-1").setWallClockError(Duration.ofMillis(-200));
    cluster.runFor(Duration.ofSeconds(2));
    suspendHosts(SUSPENSION);

    checkTimeToLive(/* silence= */ Duration.ofMillis(300));
  }

  @Test
  void keepsTimeToLiveOfHoldThatFollowsLateReplyOfRunningHost() {
    suspendHosts(SUSPENSION);
    dropRepliesOfRunningHost(SUSPENSION);
    cluster.runFor(Duration.ofSeconds(5));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveAfterSuspensionOfUnderOneSecond() {
    suspendHosts(Duration.ofMillis(800));
    cluster.runFor(Duration.ofSeconds(5));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveIfSuspensionIsUnderOneTenthOfSilence() {
    suspendHosts(SUSPENSION);
    dropRepliesOfRunningHost(SUSPENSION.multipliedBy(12));
    cluster.runFor(Duration.ofSeconds(5));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveAfterFirstSuspensionDuringSilence() {
    checkSuspensionDuringSilence();
  }

  @Test
  void keepsTimeToLiveAfterSecondSuspensionDuringSilence() {
    suspendHosts(SUSPENSION);
    cluster.runFor(Duration.ofSeconds(2));
    suspendedHosts.forEach(host -> host.setWallClockError(Duration.ZERO));
    cluster.runFor(Duration.ofSeconds(5));

    checkSuspensionDuringSilence();
  }

  private void checkSuspensionDuringSilence() {
    suspendHosts(Duration.ofSeconds(3));
    dropRepliesOfRunningHost(Duration.ofSeconds(32));
    cluster.runFor(Duration.ofSeconds(5));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveAfterSuspensionIfRepliesAreNotLate() {
    checkSuspensionWithReplyDelay(Duration.ofMillis(1800), /* replyDelay= */ Duration.ofMillis(5));
  }

  @Test
  void keepsTimeToLiveAfterSuspensionOfUnderOneSecondIfRepliesAreLate() {
    checkSuspensionWithReplyDelay(Duration.ofMillis(900), /* replyDelay= */ Duration.ofMillis(600));
  }

  @Test
  void keepsTimeToLiveAfterSuspensionOfOverOneSecondIfRepliesAreLate() {
    checkSuspensionWithReplyDelay(
        Duration.ofMillis(1800), /* replyDelay= */ Duration.ofMillis(1200));
  }

  private void checkSuspensionWithReplyDelay(Duration suspension, Duration replyDelay) {
    MessageRule replies = holdRepliesOfRunningHost();
    replies.setDelay(replyDelay.toNanos());
    cluster.runFor(Duration.ofSeconds(3));
    suspendHosts(suspension);
    cluster.runFor(Duration.ofSeconds(5));

    commitHold(/* silence= */ Duration.ZERO);
    long startNanos = cluster.getSimulation().getNanoTime();
    assertThat(hasHold()).as("while the replies are late").isTrue();
    // The barrier of the last read would otherwise end after the expiry time.
    replies.releaseMessages();
    assertHoldIsKept(Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos));
  }

  @Test
  void keepsTimeToLiveAfterRepeatedShortSuspensions() {
    checkRepeatedSuspensions(/* interval= */ Duration.ofSeconds(1));
  }

  @Test
  void keepsTimeToLiveAfterSuspensionsOfUnderOneTenthOfTime() {
    checkRepeatedSuspensions(/* interval= */ Duration.ofSeconds(10));
  }

  private void checkRepeatedSuspensions(Duration interval) {
    Duration suspension = Duration.ofMillis(800);
    for (int count = 1; count <= 8; count++) {
      suspendHosts(suspension);
      Duration error = suspension.multipliedBy(-count);
      suspendedHosts.forEach(host -> host.setWallClockError(error));
      cluster.runFor(interval);
    }

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveIfLayoutServerWasDownDuringSuspension() {
    cluster.getNode("node-0").kill();
    suspendHosts(SUSPENSION);
    cluster.getNode("node-0").start();
    cluster.runFor(Duration.ofSeconds(10));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveIfClockOfLayoutServerWasCorrectedDuringSuspension() {
    checkCorrectionDuringSuspension(/* formerError= */ Duration.ofMinutes(1));
  }

  @Test
  void keepsTimeToLiveIfCorrectedClockErrorEqualsSuspension() {
    checkCorrectionDuringSuspension(/* formerError= */ SUSPENSION);
  }

  private void checkCorrectionDuringSuspension(Duration formerError) {
    Host correctedHost = cluster.getNetwork().getHost("node-0");
    cluster.getNode("node-2").start();
    correctedHost.setWallClockError(formerError);
    cluster.runFor(Duration.ofSeconds(10));
    killLayoutServer();
    cluster.getNode("node-0").kill();
    correctedHost.setWallClockError(Duration.ZERO);
    suspendHosts(SUSPENSION);
    cluster.getNode("node-0").start();
    cluster.runFor(Duration.ofSeconds(10));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void keepsTimeToLiveIfLayoutServerWasPausedDuringSuspension() {
    checkPauseDuringSuspension(/* extraPause= */ Duration.ofSeconds(2));
  }

  @Test
  void keepsTimeToLiveIfPauseOfLayoutServerEqualsSuspension() {
    checkPauseDuringSuspension(/* extraPause= */ Duration.ZERO);
  }

  private void checkPauseDuringSuspension(Duration extraPause) {
    var process = requireNonNull(cluster.getNetwork().getHost("node-0").findProcess());
    process.pause();
    cluster.runFor(extraPause);
    suspendHosts(SUSPENSION);
    process.resume();
    cluster.runFor(Duration.ofSeconds(10));

    checkTimeToLive(/* silence= */ Duration.ZERO);
  }

  @Test
  void expiresHoldOnTimeOnceThirdClockOutvotesWrongOneAgain() {
    cluster.getNode("node-2").start();
    cluster.getNetwork().getHost("node-0").setWallClockError(Duration.ofHours(1));
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNode("node-2").kill();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.getNode("node-0").kill();
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getNode("node-0").start();
    cluster.runFor(Duration.ofSeconds(10));

    checkTimeToLive(/* silence= */ Duration.ZERO);
    cluster.getNode("node-2").start();
    cluster.runFor(Duration.ofSeconds(5));
    checkTimeToLive(/* silence= */ Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(hasHold()).isFalse();
  }

  @Test
  void delaysExpiryByAtMostSmallClockJump() {
    Duration jump = Duration.ofMillis(1500);
    cluster.getNetwork().getHost("node-0").setWallClockError(jump);
    cluster.runFor(Duration.ofSeconds(5));

    checkTimeToLive(/* silence= */ Duration.ZERO);
    cluster.runFor(jump.plusMillis(700));
    assertThat(hasHold()).isFalse();
  }

  private void suspendHosts(Duration duration) {
    suspendedHosts.forEach(host -> requireNonNull(host.findProcess()).suspend());
    cluster.runFor(duration);
    for (Host host : suspendedHosts) {
      host.setWallClockError(duration.negated());
      requireNonNull(host.findProcess()).resume();
    }
  }

  private void dropRepliesOfRunningHost(Duration duration) {
    MessageRule replies = holdRepliesOfRunningHost();
    cluster.runFor(duration);
    replies.dropMessages();
  }

  private MessageRule holdRepliesOfRunningHost() {
    return cluster
        .getNetwork()
        .holdMessages(
            sent -> sent.message() instanceof Confirm && sent.senderId().equals("node-0"));
  }

  /** The hold is sent at the start of the running host's {@code silence}. */
  private void checkTimeToLive(Duration silence) {
    commitHold(silence);
    assertHoldIsKept(silence);
  }

  private void commitHold(Duration silence) {
    var commit =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(HOLD, new byte[1], TIME_TO_LIVE));
    dropRepliesOfRunningHost(silence);
    cluster.waitForResult(commit);
  }

  private void assertHoldIsKept(Duration silence) {
    suspendedHosts.forEach(host -> host.setWallClockError(Duration.ZERO));

    cluster.runFor(TIME_TO_LIVE.minus(silence).minusMillis(300));
    assertThat(hasHold()).isTrue();
  }

  private boolean hasHold() {
    return cluster.waitForResult(client.runReadOnly(view -> view.get(HOLD))).value().isPresent();
  }
}

package io.sealstore.log.client;

import static io.sealstore.log.Fixtures.createGroup;
import static io.sealstore.log.Fixtures.createMember;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.sealstore.log.BatchSlots;
import io.sealstore.log.TestNetwork;
import io.sealstore.log.TestNode;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.AdminMessage.TimeReply;
import io.sealstore.protocol.message.AdminMessage.TimeRequest;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LogMessage.Confirm;
import io.sealstore.protocol.message.LogMessage.ConfirmRequest;
import io.sealstore.protocol.message.LogMessage.Watermark;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds of time that a read barrier derives from wrong and silent clocks (rule 13). */
class BarrierTimeTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** A round that takes longer has waited for a timeout. */
  private static final long MAX_ROUND_MILLIS = 5;

  private final TestNetwork network = new TestNetwork();
  private final TestNode gateway = new TestNode(network, "gateway");
  private final ReadBarrier barrier =
      new ReadBarrier(gateway.context, 0, new BatchSlots(gateway.context));
  private final Map<String, Long> errorMillisByNodeId = new HashMap<>();
  private final Set<String> silentIds = new HashSet<>();
  private final Set<String> askedIds = new HashSet<>();
  private final Map<String, Long> replyDelayMillisByNodeId = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void outvotesWrongClockAndThenAsksOnlyOthers(long errorMillis) {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);

    errorMillisByNodeId.put("s1", errorMillis);

    assertBounds(0);
    assertBounds(0);
    assertThat(askedIds).containsExactlyInAnyOrder("s2", "s3");
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void enclosesBothClocksAndAwaitsSilentReplicaOnce(long errorMillis) {
    startCluster(1, "s1", "s2", "s3");
    errorMillisByNodeId.put("s1", errorMillis);
    silentIds.add("s3");

    assertBounds(errorMillis);
    assertThat(runRound()).isLessThan(MAX_ROUND_MILLIS);

    silentIds.clear();
    runRound();
    network.advanceTime(1);
    assertBounds(0);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void widensBoundsAtJumpOfOnlyReplicaEvenIfReferencesFallSilent(long errorMillis) {
    startCluster(0, "s1");
    assertBounds(0);
    runRound();
    assertThat(askedIds).containsExactly("s1");

    errorMillisByNodeId.put("s1", errorMillis);
    silentIds.addAll(List.of("s2", "s3", "s4"));

    assertBounds(errorMillis);
    assertThat(runRound()).isLessThan(MAX_ROUND_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void neverOutvotesOnlyReplica(long errorMillis) {
    List.of("s2", "s3", "s4").forEach(nodeId -> errorMillisByNodeId.put(nodeId, errorMillis));
    startCluster(0, "s1");

    assertBounds(errorMillis);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "-1, false", "1, true", "-1, true"})
  void combinesNoClocksThatWereWrongAtDifferentTimes(int sign, boolean isFirstRound) {
    startCluster(1, "s1", "s2", "s3");
    if (!isFirstRound) {
      assertBounds(0);
    }
    errorMillisByNodeId.put("s1", sign * HOUR_MILLIS);
    silentIds.addAll(List.of("s2", "s3"));
    AtomicBoolean isFinished = startRound();
    network.advanceTime(50);
    errorMillisByNodeId.clear();
    // No later reading of s1 can replace its wrong one.
    silentIds.add("s1");
    network.advanceTime(ReadingWindow.WINDOW_MILLIS + 1);

    errorMillisByNodeId.put("s2", sign * HOUR_MILLIS);
    silentIds.removeAll(List.of("s2", "s3"));
    network.waitUntil(isFinished::get, 1000);

    assertLastBounds(sign * HOUR_MILLIS);
  }

  @Test
  void countsNoSlowRoundsThatFastOnesSeparate() {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);
    silentIds.add("s3");
    for (int count = 0; count < 4; count++) {
      errorMillisByNodeId.put("s1", HOUR_MILLIS);
      silentIds.add("s2");
      AtomicBoolean isFinished = startRound();
      network.advanceTime(1);
      errorMillisByNodeId.clear();
      network.advanceTime(ReadingWindow.WINDOW_MILLIS + 1);
      errorMillisByNodeId.put("s2", HOUR_MILLIS);
      silentIds.remove("s2");
      network.waitUntil(isFinished::get, 2000);

      assertThat(barrier.getTime().passedMillis()).isLessThanOrEqualTo(getNowMillis());
      errorMillisByNodeId.clear();
      network.advanceTime(ReadingWindow.WINDOW_MILLIS + 1);
    }
  }

  /** The second error is too small to contradict the first round. */
  @Test
  void limitsLateReadingsToBoundsOfEarlierRound() {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);
    errorMillisByNodeId.put("s1", HOUR_MILLIS);
    silentIds.addAll(List.of("s2", "s3"));
    AtomicBoolean isFinished = startRound();
    network.advanceTime(1);
    errorMillisByNodeId.clear();
    network.advanceTime(300);

    errorMillisByNodeId.put("s2", 8L);
    silentIds.clear();
    network.waitUntil(isFinished::get, 1000);

    assertThat(barrier.getTime().passedMillis()).isLessThanOrEqualTo(getNowMillis());
  }

  @Test
  void keepsTimeWhileAllRepliesMissTheWindow() {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);
    List.of("s1", "s2", "s3").forEach(nodeId -> replyDelayMillisByNodeId.put(nodeId, 700L));

    for (int count = 0; count < 20; count++) {
      long startMillis = getNowMillis();
      assertThat(runRound()).isLessThan(700 + MAX_ROUND_MILLIS);
      assertThat(barrier.getTime().passedMillis()).isCloseTo(startMillis, within(MAX_ROUND_MILLIS));
      assertThat(barrier.computeUpperMillis()).isCloseTo(getNowMillis(), within(MAX_ROUND_MILLIS));
    }
  }

  /** The wall clock of the gateway is hours behind. */
  @Test
  void findsTimeOnSlowLinkAfterStartAndAfterStepOfAllClocks() {
    List<String> replicaIds = List.of("s1", "s2", "s3");
    replicaIds.forEach(nodeId -> replyDelayMillisByNodeId.put(nodeId, 300L));
    startCluster(1, "s1", "s2", "s3");

    for (long stepMillis : new long[] {0, 2000, -2000}) {
      replicaIds.forEach(nodeId -> errorMillisByNodeId.put(nodeId, stepMillis));
      runRound();
      long startMillis = getNowMillis();
      assertThat(runRound()).isLessThan(300 + MAX_ROUND_MILLIS);
      assertThat(barrier.getTime().passedMillis())
          .isCloseTo(startMillis + stepMillis, within(MAX_ROUND_MILLIS));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MILLIS, HOUR_MILLIS})
  void outvotesWrongClockByReplicaThatAnswersLate(long errorMillis) {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);
    errorMillisByNodeId.put("s1", errorMillis);
    replyDelayMillisByNodeId.put("s3", 600L);
    runRound();
    network.advanceTime(600);

    for (int count = 0; count < 5; count++) {
      long startMillis = getNowMillis();
      runRound();
      assertThat(barrier.getTime().passedMillis()).isCloseTo(startMillis, within(MAX_ROUND_MILLIS));
      assertThat(barrier.getTime().upperMillis()).isCloseTo(startMillis, within(MAX_ROUND_MILLIS));
    }
  }

  @Test
  void extendsUpperBoundOfStalledRoundOnlyToTrueTime() {
    startCluster(1, "s1", "s2", "s3");
    assertBounds(0);
    silentIds.addAll(List.of("s2", "s3"));
    AtomicBoolean isFinished = startRound();
    network.advanceTime(2500);

    silentIds.clear();
    network.waitUntil(isFinished::get, 1000);

    assertThat(barrier.computeUpperMillis()).isCloseTo(getNowMillis(), within(MAX_ROUND_MILLIS));
  }

  @Test
  void awaitsRecoveredReplicaAtNextDisagreement() {
    startCluster(1, "s1", "s2", "s3");
    errorMillisByNodeId.put("s1", HOUR_MILLIS);
    silentIds.add("s3");
    runRound();
    errorMillisByNodeId.clear();
    assertBounds(0);
    silentIds.clear();
    assertBounds(0);
    network.advanceTime(1);

    errorMillisByNodeId.put("s1", HOUR_MILLIS);

    assertBounds(0);
  }

  @Test
  void outvotesSlightlySlowClock() {
    startCluster(1, "s1", "s2", "s3");
    errorMillisByNodeId.put("s1", -90L);
    long startMillis = getNowMillis();

    runRound();

    assertThat(barrier.getTime().passedMillis()).isGreaterThanOrEqualTo(startMillis);
  }

  @Test
  void leavesStripeWhoseReachableClocksDisagree() {
    startStripes(1, List.of(createGroup("s1", "s2", "s3"), createGroup("s4", "s5", "s6")));
    runRound();
    String wrongId = askedIds.contains("s1") ? "s1" : "s4";
    errorMillisByNodeId.put(wrongId, -HOUR_MILLIS);
    silentIds.add(wrongId.equals("s1") ? "s3" : "s6");
    runRound();

    assertBounds(0);
  }

  @Test
  void lowersNoBoundByDelayOfReferencesOrByPause() {
    List.of("s2", "s3", "s4").forEach(nodeId -> replyDelayMillisByNodeId.put(nodeId, 700L));
    startCluster(0, "s1");
    runRound();
    network.advanceTime(600);
    assertPassedTimeFollowsStart();

    network.advanceTime(300);
    runRound();
    network.getProcess("gateway").pauseProcess(4000);
    network.advanceTime(4001);
    assertPassedTimeFollowsStart();
  }

  private void assertPassedTimeFollowsStart() {
    long startMillis = getNowMillis();
    runRound();
    assertThat(barrier.getTime().passedMillis()).isBetween(startMillis - 1, getNowMillis());
  }

  /** Two overlapping rounds each stop awaiting another replica's clock (rule 7). */
  @Test
  void requiresQuorumAlthoughNoOtherClockIsAwaited() {
    errorMillisByNodeId.put("s1", HOUR_MILLIS);
    startCluster(1, "s1", "s2", "s3");
    List<Long> offsets = new ArrayList<>();
    for (String silentId : List.of("s2", "s3")) {
      silentIds.clear();
      silentIds.add(silentId);
      gateway
          .context
          .environment()
          .schedule(0, () -> barrier.requestBarrier(offsets::add, () -> {}));
      network.advanceTime(1);
    }
    silentIds.add("s2");
    network.waitUntil(() -> offsets.size() == 2, 1000);

    gateway.context.environment().schedule(0, () -> barrier.requestBarrier(offsets::add, () -> {}));
    network.advanceTime(1000);
    assertThat(offsets).hasSize(2);

    silentIds.remove("s2");
    network.waitUntil(() -> offsets.size() == 3, 1000);
  }

  /** Expects that the bounds of a new round are the true time and that plus {@code errorMillis}. */
  private void assertBounds(long errorMillis) {
    runRound();
    assertLastBounds(errorMillis);
  }

  private void assertLastBounds(long errorMillis) {
    assertThat(barrier.getTime().passedMillis() - getNowMillis())
        .isNotPositive()
        .isCloseTo(Math.min(0, errorMillis), within(MAX_ROUND_MILLIS + 200));
    assertThat(barrier.getTime().upperMillis() - getNowMillis())
        .isCloseTo(Math.max(0, errorMillis), within(MAX_ROUND_MILLIS + 200));
  }

  /** Returns its duration in milliseconds. */
  private long runRound() {
    long startMillis = getNowMillis();
    network.waitUntil(startRound()::get, 1000);
    return getNowMillis() - startMillis;
  }

  /** Returns whether the round has finished. */
  private AtomicBoolean startRound() {
    var isFinished = new AtomicBoolean();
    askedIds.clear();
    gateway
        .context
        .environment()
        .schedule(0, () -> barrier.requestBarrier(_ -> isFinished.set(true), () -> {}));
    return isFinished;
  }

  private void startCluster(int tolerance, String... replicaIds) {
    startStripes(tolerance, List.of(createGroup(replicaIds)));
  }

  private void startStripes(int tolerance, List<Group> stripes) {
    var sequencer = new TestNode(network, "sequencer");
    sequencer
        .context
        .environment()
        .addMessageHandler(
            WatermarkRequest.class,
            (sender, request) ->
                sender.send(
                    new Watermark(request.requestId(), 1, new byte[0], /* maxStampMillis= */ 0)));
    List.of("s1", "s2", "s3", "s4", "s5", "s6").forEach(this::startNode);
    network.setFilter((senderId, _, _) -> !silentIds.contains(senderId));
    var layout =
        new Layout(
            1,
            tolerance,
            Layout.FIRST_OFFSET,
            Layout.FIRST_OFFSET,
            sequencer.getSelf(),
            createGroup(),
            stripes,
            List.of());
    sequencer.sendMessage(gateway, new NewLayout(layout));
  }

  private void startNode(String nodeId) {
    Environment environment = new TestNode(network, nodeId).context.environment();
    environment.addMessageHandler(
        ConfirmRequest.class,
        (sender, request) ->
            sendReply(
                environment,
                sender,
                new Confirm(request.requestId(), createMember(nodeId), readClock(nodeId))));
    environment.addMessageHandler(
        TimeRequest.class,
        (sender, request) ->
            sendReply(environment, sender, new TimeReply(request.requestId(), readClock(nodeId))));
  }

  private void sendReply(Environment environment, Peer receiver, Message reply) {
    long delayMillis = replyDelayMillisByNodeId.getOrDefault(environment.getSelf().nodeId(), 0L);
    environment.schedule(MILLISECONDS.toNanos(delayMillis), () -> receiver.send(reply));
  }

  private long readClock(String nodeId) {
    askedIds.add(nodeId);
    return getNowMillis() + errorMillisByNodeId.getOrDefault(nodeId, 0L);
  }

  private long getNowMillis() {
    return 10 * HOUR_MILLIS + gateway.context.environment().getNanoTime() / 1_000_000;
  }
}

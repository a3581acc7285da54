package io.sealstore.log.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.TestNetwork;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the epoch changes, and when it must not. All times are virtual. */
class FailureDetectionTest {
  private final TestCluster cluster =
      TestCluster.startBootstrapped(1, "l1 l2 l3 q1 q2 q3 s1 s2 s3");
  private final TestNetwork network = cluster.network;

  @Test
  void replacesKilledSequencerWithoutWaitingForTimeout() {
    cluster.killNodes("q1");

    cluster.waitForEpoch(2, 15);

    assertThat(cluster.getLayout().sequencer().nodeId()).isEqualTo("q2");
    assertThat(cluster.getStatus("l3").epochChanges().getLast().reason())
        .isEqualTo("sequencer q1 is down");
  }

  @Test
  void keepsReasonAndAgeOfEpochChangeAfterRestartOfLayoutServer() {
    cluster.killNodes("q1");
    cluster.waitForEpoch(2, 15);
    network.advanceTime(10_000);

    cluster.restartNodes("l1");
    cluster.waitForEpoch(3, 5000);
    network.advanceTime(1100);

    List<EpochChange> changes = cluster.getStatus("l1").epochChanges();
    assertThat(changes).extracting(EpochChange::epoch).containsExactly(1L, 2L, 3L);
    assertThat(changes.get(1).reason()).isEqualTo("sequencer q1 is down");
    assertThat(changes.get(1).ageMillis()).isBetween(11_000L, 16_200L);
    assertThat(changes.get(2).reason()).contains("l1 restarted");
  }

  @Test
  void replacesSequencerKilledTogetherWithFirstController() {
    cluster.killNodes("q1 l1 s1");

    cluster.waitForEpoch(2, 15);

    assertThat(cluster.getLayout().layoutServers().getNodeIds()).containsExactly("l2", "l3");
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds()).containsExactly("s2", "s3");
  }

  @Test
  void replacesPausedSequencer() {
    network.getProcess("q1").pauseProcess(5000);

    cluster.waitForEpoch(2, 550);
    network.advanceTime(10_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void keepsEpochThroughShortStallsAndMessageLoss() {
    network.setFilter((_, _, _) -> network.random.nextInt(100) > 0);
    List<String> nodeIds = List.of("l1", "l2", "l3", "q1", "s1", "s2");
    for (int second = 0; second < 1800; second++) {
      nodeIds.forEach(
          nodeId -> network.getProcess(nodeId).pauseProcess(network.random.nextInt(200)));
      network.advanceTime(1000);
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void doesNotCountOwnPauseAsSilence() {
    network.getProcess("q1").pauseProcess(620);
    network.advanceTime(200);
    List.of("l1", "l2", "l3").forEach(nodeId -> network.getProcess(nodeId).pauseProcess(350));
    network.advanceTime(5000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void keepsSequencerThatReconnectsLastAfterFullPartition() {
    network.setFilter((senderId, receiverId, _) -> senderId.equals(receiverId));
    network.advanceTime(5000);
    network.setFilter((senderId, _, _) -> !senderId.equals("q1"));
    network.advanceTime(300);
    network.setFilter((_, _, _) -> true);
    network.advanceTime(5000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void keepsSequencerThatOnlyOneLayoutServerSuspects() {
    network.setFilter(
        (senderId, receiverId, _) -> !(senderId.equals("q1") && receiverId.equals("l1")));
    network.advanceTime(10_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void doesNotReaddNodeThatOnlyOneLayoutServerHears() {
    network.setFilter(
        (senderId, receiverId, _) -> !senderId.equals("s1") || receiverId.equals("l1"));
    network.advanceTime(60_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
  }

  @Test
  void doesNotReaddNodeThatCannotReceive() {
    network.setFilter((_, receiverId, _) -> !receiverId.equals("s1"));
    cluster.killNodes("q1");
    network.advanceTime(60_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds()).containsExactly("s2", "s3");
  }

  @Test
  void doesNotSealForSpareThatCannotRecordSeal() {
    cluster.killNodes("s1");
    cluster.waitForEpoch(2, 1100);
    network.setFilter(
        (_, receiverId, message) -> !(receiverId.equals("s1") && message instanceof Seal));
    cluster.startNodes("s1");
    network.advanceTime(60_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.getStatus("l1").isAvailable()).isTrue();
  }

  @Test
  void backsOffCrashLoopingNode() {
    for (int count = 0; count < 200; count++) {
      cluster.restartNodes("s1");
      network.advanceTime(1500);
    }
    long epoch = cluster.getLayout().epoch();
    network.advanceTime(20_000);

    assertThat(epoch).isLessThan(50);
    assertThat(cluster.getStatus("l1").isFullyReplicated()).isTrue();
  }

  @Test
  void rotatesStalledSequencersWithIncreasingTimeouts() {
    List<String> sequencerIds = new ArrayList<>();
    cluster
        .getContext("l1")
        .layouts()
        .addListener(layout -> sequencerIds.add(layout.sequencer().nodeId()));
    for (String nodeId : List.of("q1", "q2", "q3")) {
      cluster.getContext(nodeId).health().watermark = 1;
      cluster.getContext(nodeId).health().nextOffset = 2;
    }

    network.advanceTime(16_000);

    assertThat(sequencerIds).containsExactly("q2", "q3", "q1", "q2");
  }

  @Test
  void keepsSequencerWhileDisksAreFull() {
    cluster.getContext("q1").health().nextOffset = 2;
    cluster.getContext("s1").health().isDiskFull = true;
    cluster.getContext("s2").health().isDiskFull = true;
    network.advanceTime(10_000);

    ClusterStatus status = cluster.getStatus("l1");
    assertThat(status.layout().epoch()).isEqualTo(1);
    assertThat(status.isAvailable()).isFalse();
    assertThat(status.problems().getFirst().cause()).contains("[s1, s2] are full");
  }
}

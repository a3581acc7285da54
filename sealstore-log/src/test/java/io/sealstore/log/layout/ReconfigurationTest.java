package io.sealstore.log.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.TestNetwork;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Accept;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.message.LayoutMessage.Seal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whole epoch changes, with real layout servers. All times are virtual. */
class ReconfigurationTest {
  private static final String NODE_IDS = "l1 l2 l3 q1 q2 s1 s2 s3";

  private final TestCluster cluster = TestCluster.startBootstrapped(1, NODE_IDS);
  private final TestNetwork network = cluster.network;

  @Test
  void closesHolesAndCopiesUnreleasedEntriesInOneEpochChange() {
    for (long offset = 2; offset <= 10_000; offset += 2) {
      cluster.getStorage("s2").entries.put(offset, new byte[] {(byte) offset});
    }

    cluster.killNodes("q1 s1");
    cluster.waitForEpoch(2, 50);

    assertThat(cluster.getLayout().startOffset()).isEqualTo(10_001);
    assertThat(cluster.getLayout().sealedSegments().getFirst().noOpOffsets()).hasSize(5000);
    assertThat(cluster.getStorage("s3").entries)
        .containsExactlyEntriesOf(cluster.getStorage("s2").entries);
  }

  @Test
  void copiesUnreleasedEntryToSpareIfRemainingMemberIsFull() {
    var large = TestCluster.startBootstrapped(1, NODE_IDS + " s4");
    large.getStorage("s2").entries.put(1L, new byte[] {1});
    large.getStorage("s3").acceptsCopies = false;

    large.killNodes("q1 s1");
    large.waitForEpoch(2, 500);

    assertThat(large.getLayout().stripes().getFirst().getNodeIds()).contains("s4");
    assertThat(large.getStorage("s4").entries).containsOnlyKeys(1L);
  }

  @Test
  void finishesDespiteMessageLoss() {
    for (long offset = 1; offset <= 500; offset++) {
      cluster.getStorage("s2").entries.put(offset, new byte[] {1});
    }
    network.setFilter(
        (_, _, message) -> message instanceof Heartbeat || network.random.nextInt(5) > 0);

    cluster.killNodes("q1 s1");
    cluster.waitForEpoch(2, 10_000);

    assertThat(cluster.getStorage("s3").entries).hasSize(500);
  }

  @Test
  void finishesSealOfDeadControllersWithoutSlowingDown() {
    List<String> controllerIds = new ArrayList<>();
    network.setFilter(
        (senderId, _, message) -> !(message instanceof Accept) || !controllerIds.add(senderId));
    cluster.killNodes("q1");
    for (int count = 0; count < 20; count++) {
      network.waitUntil(() -> !controllerIds.isEmpty(), 400);
      cluster.restartNodes(controllerIds.getFirst());
      controllerIds.clear();
    }
    network.setFilter((_, _, _) -> true);

    cluster.waitForEpoch(2, 400);
  }

  @Test
  void finishesSealWhoseCauseHasDisappeared() {
    cluster.getContext("l1").environment().getPeer("s2").send(new Seal(1, 1));

    cluster.waitForEpoch(2, 150);

    assertThat(cluster.getLayout().sequencer().nodeId()).isEqualTo("q1");
  }

  @Test
  void decidesSameLayoutAgainIfOnlyDeadControllerLearnedIt() {
    network.setFilter((_, _, message) -> !(message instanceof NewLayout));
    cluster.killNodes("q1");
    cluster.waitForEpoch(2, 50);
    cluster.killNodes("l1");
    network.setFilter((_, _, _) -> true);

    // TestCluster fails if this layout differs from the one that l1 learned.
    network.waitUntil(() -> cluster.getContext("l2").layouts().getLayout().epoch() == 2, 200);
  }

  @Test
  void recoversFromPowerLossWithOneEmptyDiskPerGroup() {
    cluster.wipeDisks("l1 s3");
    cluster.restartNodes(NODE_IDS);
    network.advanceTime(1000);

    ClusterStatus status = cluster.getStatus("l1");
    assertThat(status.layout().epoch()).isEqualTo(2);
    assertThat(status.problems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"s1 s2, stripe 0", "l1 l2, the layout servers"})
  void refusesAfterTwoDisksOfOneGroupAreLost(String nodeIds, String groupName) {
    cluster.wipeDisks(nodeIds);
    cluster.restartNodes(NODE_IDS);
    network.advanceTime(10_000);

    ClusterStatus status = cluster.getStatus("l1");
    assertThat(status.layout().epoch()).isEqualTo(1);
    assertThat(status.isAvailable()).isFalse();
    assertThat(status.problems().getFirst().cause()).contains(groupName, "lack the start record");
  }

  @Test
  void reportsLostLayoutDisksAtIntactServer() {
    cluster.wipeDisks("l1 l2");
    cluster.restartNodes("l1 l2");
    network.advanceTime(3000);

    ClusterStatus.Problem problem = cluster.getStatus("l3").problems().getFirst();
    assertThat(problem.cause()).contains("nodes=[l1, l2] lack the start record");
    assertThat(problem.remedy()).isEqualTo(RecoveryQuorum.LOST_DISKS_REMEDY);
  }

  @Test
  void doesNotSealWithOneDeadAndOneRestartedReplica() {
    cluster.killNodes("s1");
    cluster.restartNodes("s2");
    network.advanceTime(5000);

    assertThat(cluster.getContext("s3").health().sealedEpoch).isZero();
    assertThat(cluster.getStatus("l1").problems().getFirst().cause())
        .contains("downNodes=[s1], restartedNodes=[s2]");

    cluster.wipeDisks("s1");
    cluster.startNodes("s1");
    cluster.waitForEpoch(2, 50);
  }

  @Test
  void shrinksAndGrowsGroups() {
    cluster.killNodes("l2 s2");
    network.advanceTime(900);
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
    cluster.waitForEpoch(2, 200);
    network.advanceTime(200);
    assertThat(cluster.getStatus("l1").isAvailable()).isTrue();
    assertThat(cluster.getStatus("l1").isFullyReplicated()).isFalse();

    cluster.startNodes("l2 s2");
    network.advanceTime(1500);

    assertThat(cluster.getStatus("l2").isFullyReplicated()).isTrue();
  }

  @Test
  void promotesSparesWithToleranceTwo() {
    var large = TestCluster.startBootstrapped(2, "l1 l2 l3 l4 l5 l6 l7 q1 q2 s1 s2 s3 s4 s5 s6 s7");

    large.killNodes("l1 l2 q1 s1 s2");
    large.waitForEpoch(2, 15);

    assertThat(large.getLayout().layoutServers().getNodeIds())
        .containsExactly("l3", "l4", "l5", "l6", "l7");
    assertThat(large.getLayout().stripes().getFirst().getNodeIds())
        .containsExactly("s3", "s4", "s5", "s6", "s7");
  }

  @Test
  void promotesLayoutSpareThatHasReceivedNoHeartbeats() {
    var large = TestCluster.startBootstrapped(1, "l1 l2 l3 l4 l5 l6 l7 l8 l9 l10 q1 s1 s2 s3");

    large.killNodes("l3 l4 l5 l6 l7 l8 l9");
    large.network.advanceTime(5000);

    assertThat(large.getLayout().epoch()).isEqualTo(2);
    assertThat(large.getLayout().layoutServers().getNodeIds()).containsExactly("l1", "l2", "l10");
    assertThat(large.getStatus("l10").isFullyReplicated()).isTrue();
  }

  @Test
  void followsChangedTopology() {
    cluster.setTopology(2, "l1 l2 l3 q1 q2 s2 s3 s4 s5 s6 s7");
    cluster.startNodes("s4 s5 s6 s7");
    for (String nodeId : List.of("l1", "l2", "l3")) {
      cluster.restartNodes(nodeId);
      network.advanceTime(3000);
    }
    network.advanceTime(20_000);

    assertThat(cluster.getLayout().stripes()).hasSize(2);
    assertThat(Membership.of(cluster.getLayout()).getReplicas())
        .extracting(Member::nodeId)
        .containsExactlyInAnyOrder("s2", "s3", "s4", "s5", "s6", "s7");
    assertThat(cluster.getStatus("l1").isFullyReplicated()).isFalse();
    assertThat(cluster.getStatus("l1").problems())
        .singleElement()
        .matches(
            problem -> problem.cause().contains("[q1, q2, s2, s3] run with another cluster file"))
        .matches(problem -> problem.remedy().contains("sealstore reload"));

    for (String nodeId : List.of("q1", "q2", "s2", "s3")) {
      cluster.getContext(nodeId).topologies().setTopology(cluster.getContext("l1").getTopology());
    }
    network.advanceTime(200);

    assertThat(cluster.getStatus("l1").isFullyReplicated()).isTrue();
  }

  @Test
  void reportsOtherAddressesOnlyAfterReload() {
    cluster.getContext("s1").health().addressHash++;
    network.advanceTime(200);
    assertThat(cluster.getStatus("l1").problems()).isEmpty();

    cluster.getContext("l1").health().hasReloaded = true;

    assertThat(cluster.getStatus("l1").isFullyReplicated()).isFalse();
  }
}

package io.sealstore.log.layout;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.BootstrapReply;
import io.sealstore.protocol.message.AdminMessage.DrainReply;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bootstrap and drain requests. */
class AdminHandlerTest {
  private static final String NODE_IDS = "l1 l2 l3 q1 q2 s1 s2 s3";

  @Test
  void staysEmptyUntilBootstrapIsRequested() {
    var cluster = new TestCluster(1, NODE_IDS);
    cluster.network.advanceTime(5000);

    assertThat(cluster.getStatus("l1").problems())
        .singleElement()
        .extracting(Problem::cause)
        .asString()
        .contains("not bootstrapped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"l3", "s3"})
  void namesNodeThatBootstrapWaitsFor(String nodeId) {
    var cluster = new TestCluster(1, NODE_IDS);
    cluster.killNodes(nodeId);

    BootstrapReply reply = cluster.requestBootstrap();

    assertThat(reply.state()).isEqualTo(BootstrapReply.State.PENDING);
    assertThat(reply.detail()).contains(nodeId);
  }

  @Test
  void leavesExistingLayoutUnchanged() {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS);
    cluster.wipeDisks("l1");
    cluster.restartNodes("l1");

    assertThat(cluster.requestBootstrap().state()).isEqualTo(BootstrapReply.State.BOOTSTRAPPED);
    assertThat(cluster.getLayout().epoch()).isEqualTo(1);
  }

  @Test
  void refusesBootstrapOverStoredData() {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS);
    cluster.killNodes("q1");
    cluster.waitForEpoch(2, 50);
    cluster.wipeDisks("l1 l2 l3 s1 s2");
    cluster.restartNodes(NODE_IDS);

    BootstrapReply reply = cluster.requestBootstrap();

    assertThat(reply.state()).isEqualTo(BootstrapReply.State.REFUSED);
    assertThat(reply.detail()).contains("node=s3 holds data of epoch=1");
  }

  @Test
  void handsOverSequencer() {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS);

    cluster.sendRequest("l1", new DrainRequest(1, "q1", true));
    cluster.waitForEpoch(2, 50);

    assertThat(cluster.getLayout().sequencer().nodeId()).isEqualTo("q2");
    assertThat(cluster.sendRequest("l1", new DrainRequest(2, "q1", true)))
        .isEqualTo(new DrainReply(2, true, 2));
  }

  @Test
  void avoidsDrainedNodeUntilItRestarts() {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS + " s4");

    requestDrain(cluster, "s1");
    cluster.network.advanceTime(10_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds())
        .containsExactlyInAnyOrder("s2", "s3", "s4");
    assertThat(cluster.sendRequest("l1", new DrainRequest(2, "s2", false)))
        .isInstanceOf(AdminFailure.class);
    cluster.killNodes("s4");
    cluster.network.advanceTime(10_000);
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds())
        .containsExactlyInAnyOrder("s2", "s3");

    cluster.restartNodes("s1");
    cluster.waitForEpoch(4, 1100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"l2", "s2"})
  void refusesDrainThatWouldShrinkGroup(String nodeId) {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS);

    assertThat(cluster.sendRequest("l1", new DrainRequest(1, nodeId, false)))
        .isInstanceOf(AdminFailure.class);

    cluster.network.advanceTime(10_000);
    assertThat(cluster.getLayout().epoch()).isOne();
  }

  @Test
  void keepsDrainedMemberIfItsReplacementFails() {
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS + " s4");
    cluster.network.getProcess("s4").pauseProcess(60_000);

    requestDrain(cluster, "s1");
    cluster.network.advanceTime(10_000);

    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds()).contains("s1").hasSize(3);
  }

  private static void requestDrain(TestCluster cluster, String nodeId) {
    List.of("l1", "l2", "l3")
        .forEach(serverId -> cluster.sendRequest(serverId, new DrainRequest(1, nodeId, false)));
  }
}

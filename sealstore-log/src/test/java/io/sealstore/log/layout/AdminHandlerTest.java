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
    var cluster = TestCluster.startBootstrapped(1, NODE_IDS);

    List.of("l1", "l2", "l3")
        .forEach(nodeId -> cluster.sendRequest(nodeId, new DrainRequest(1, "s1", false)));
    cluster.network.advanceTime(10_000);

    assertThat(cluster.getLayout().epoch()).isEqualTo(2);
    assertThat(cluster.getLayout().stripes().getFirst().getNodeIds()).containsExactly("s2", "s3");
    assertThat(cluster.sendRequest("l1", new DrainRequest(2, "s2", false)))
        .isInstanceOf(AdminFailure.class);

    cluster.restartNodes("s1");
    cluster.waitForEpoch(3, 1100);
  }
}

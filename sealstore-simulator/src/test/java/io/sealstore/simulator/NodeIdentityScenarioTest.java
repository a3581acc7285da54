package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.StopPermitReply;
import io.sealstore.protocol.message.AdminMessage.StopPermitRequest;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Which incarnation of a node the layout servers count, and let a command stop. */
class NodeIdentityScenarioTest {
  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));

  /** The operator's process stands in for a replaced host that has booted again. */
  @Test
  void ignoresSecondProcessOfNodeThatAnswersAtItsAddress() {
    cluster.runFor(Duration.ofSeconds(2));
    SimulatedNode replica = cluster.getReplicas(0).getFirst();
    long epoch = cluster.getLayout().epoch();

    for (int step = 0; step < 100; step++) {
      var heartbeat =
          new Heartbeat(
              new Member(replica.getId(), 7), cluster.getLayout().epoch(), 0, replica.getHealth());
      for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
        cluster.getOperator().sendRequest(server.getId(), _ -> heartbeat);
      }
      cluster.runFor(Duration.ofMillis(70));
      assertThat(cluster.isFullyReplicated()).isTrue();
    }

    assertThat(cluster.getLayout().epoch()).isEqualTo(epoch);
  }

  @Test
  void permitsNextStopOnlyFromStatusThatFollowsPreviousOne() {
    List<Member> plannedMembers = listMembers();
    assertThat(requestPermit("reader-0", plannedMembers)).isTrue();
    assertThat(requestPermit("reader-1", plannedMembers)).isFalse();

    cluster.getNode("reader-0").kill();
    cluster.getNode("reader-0").start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(requestPermit("reader-1", plannedMembers)).isFalse();
    assertThat(requestPermit("reader-1", listMembers())).isTrue();
  }

  @Test
  void permitsNextStopAfterUnusedPermitHasExpired() {
    assertThat(requestPermit("reader-0", listMembers())).isTrue();

    cluster.runFor(Duration.ofNanos(StopPermitRequest.PERMIT_NANOS));

    assertThat(requestPermit("reader-1", listMembers())).isTrue();
  }

  private List<Member> listMembers() {
    return cluster.getNodes().stream().map(node -> requireNonNull(node.findMember())).toList();
  }

  private boolean requestPermit(String nodeId, List<Member> runningMembers) {
    Member member = requireNonNull(cluster.getNode(nodeId).findMember());
    return cluster
        .getOperator()
        .fetchReply(
            "layout-0",
            id -> new StopPermitRequest(id, member, runningMembers),
            StopPermitReply.class)
        .orElseThrow()
        .isGranted();
  }
}

package io.sealstore.tools.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusReportTest {
  private static final String ERROR = "no reply within timeoutMillis=2000";

  @Test
  void isHealthyIfEveryNodeAnswers() {
    StatusReport report = createReport(/* sendsHeartbeats= */ true, createNode("a", null));

    assertThat(report.isHealthy()).isTrue();
    assertThat(report.problems()).isEmpty();
  }

  /** The layout servers know only node a, as before a reload. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void namesNodeThatOnlyCommandFindsDown(String nodeId) {
    StatusReport report = createReport(/* sendsHeartbeats= */ true, createNode(nodeId, ERROR));

    assertThat(report.isHealthy()).isFalse();
    assertThat(report.problems())
        .singleElement()
        .satisfies(problem -> {
          assertThat(problem.cause()).contains("nodes=[" + nodeId + "]", ERROR);
          assertThat(problem.remedy()).isNotEmpty();
        });
  }

  @Test
  void namesNodeWithoutHeartbeatsOnce() {
    StatusReport report = createReport(/* sendsHeartbeats= */ false, createNode("a", ERROR));

    assertThat(report.isHealthy()).isFalse();
    assertThat(report.problems())
        .singleElement()
        .satisfies(problem -> assertThat(problem.cause()).contains("No heartbeat", "nodes=[a]"));
  }

  private static StatusReport createReport(boolean sendsHeartbeats, StatusReport.Node node) {
    var member = new Member("a", 1);
    var group = new Group(List.of(member));
    var layout = new Layout(1, 0, 1, 1, member, group, List.of(group), List.of());
    List<NodeStatus> nodes =
        List.of(
            new NodeStatus(member, sendsHeartbeats, true, 0, 1, new NodeHealth().createSnapshot()));
    var status =
        new ClusterStatus(
            layout, true, true, 1, 1, nodes, List.of(), List.of(), List.of(), List.of());
    return StatusReport.fromClusterStatus(status, List.of(node), /* tolerance= */ 0);
  }

  private static StatusReport.Node createNode(String nodeId, @Nullable String error) {
    return new StatusReport.Node(
        nodeId, List.of(), error == null, null, null, null, "127.0.0.1:1", "data", null, error);
  }
}

package io.sealstore.log.layout.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.Topology.Node;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DomainReporterTest {
  @ParameterizedTest
  @CsvSource({"SEQUENCER, sequencers", "GATEWAY, gateways", "READER, readers of shard=0"})
  void reportsGroupInOneDomain(Role role, String groupName) {
    List<Node> nodes =
        List.of(
            new Node("a", List.of(role), "zone-1", 0), new Node("b", List.of(role), "zone-1", 0));

    assertThat(DomainReporter.listProblems(new Topology("cluster", 1, 1, 1, nodes)))
        .singleElement()
        .asString()
        .contains("All " + groupName, "[zone-1]");
    assertThat(DomainReporter.listProblems(new Topology("cluster", 0, 1, 1, nodes))).isEmpty();
  }

  @Test
  void reportsOnlyReaderOfShardInClusterWithSites() {
    List<Node> nodes = List.of(new Node("reader", List.of(Role.READER), "east", 0, "east"));

    assertThat(DomainReporter.listProblems(new Topology("cluster", 1, 1, 1, nodes)))
        .singleElement()
        .asString()
        .contains("readers of shard=0", "[east]");
  }

  @Test
  void acceptsSharedDomainIfEachGroupSurvivesItsLoss() {
    List<Role> roles = List.of(Role.GATEWAY, Role.READER);
    List<Node> nodes =
        List.of(
            new Node("a", roles, "zone-1", 0),
            new Node("b", roles, "zone-2", 0),
            new Node("c", roles, "zone-1", 1),
            new Node("d", roles, "zone-2", 1));

    assertThat(DomainReporter.listProblems(new Topology("cluster", 1, 1, 2, nodes))).isEmpty();
  }
}

package io.sealstore.tools.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What a restart and a drain wait for. The nodes a, b and c are the members, and d is a spare with
 * a full disk.
 */
class RedundancyTest {
  private static final long EPOCH = 2;
  private static final Set<Role> ALL_ROLES = Set.of(Role.values());

  @Test
  void waitsForCutLinkUnlessOneOfItsNodesIsDrained() {
    ClusterStatus status = createStatus(List.of(), List.of(CutLink.of("b", "a")));

    assertThat(Redundancy.findDeficit(createConfig("a", "b", "c", "d"), status).orElseThrow())
        .contains("a<->b");
    assertThat(Redundancy.findDeficit(createConfig("b", "c", "d"), status)).isEmpty();
  }

  @Test
  void drainsIncompleteReplicaOnlyIfAllOthersAreComplete() {
    ClusterConfig remaining = createConfig("b", "c", "d");

    assertThat(
            Redundancy.findDrainDeficit(
                remaining, ALL_ROLES, createStatus(List.of("a"), List.of())))
        .isEmpty();
    assertThat(
            Redundancy.findDrainDeficit(
                remaining, ALL_ROLES, createStatus(List.of("b"), List.of())))
        .isPresent();
    assertThat(
            Redundancy.findDrainDeficit(
                remaining, ALL_ROLES, createStatus(List.of("a", "b"), List.of())))
        .isPresent();
  }

  @Test
  void waitsOnlyForDownNodeThatCanTakeOverDrainedRole() {
    ClusterStatus status = createStatus(List.of(), List.of());
    List<NodeStatus> nodeStatuses = new ArrayList<>(status.nodes());
    Health health = new NodeHealth().createSnapshot();
    nodeStatuses.add(new NodeStatus(new Member("e", 1), false, false, 0, EPOCH, health));
    status = withNodes(status, nodeStatuses);
    ClusterConfig config = createConfig("b", "c", "d");
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    nodes.add(
        new NodeConfig(
            "e", new Address("e", 7400), List.of(Role.GATEWAY), "data", null, null, null));
    ClusterConfig remaining = config.withNodes(nodes);

    assertThat(Redundancy.findDrainDeficit(remaining, Set.of(Role.STORAGE), status)).isEmpty();
    assertThat(Redundancy.findDrainDeficit(remaining, ALL_ROLES, status).orElseThrow())
        .contains("node=e is down", "drain it");
  }

  @Test
  void ignoresFullDiskOfSpareLayoutNode() {
    assertThat(
            Redundancy.findDeficit(
                createConfig("a", "b", "c", "d"), createStatus(List.of(), List.of())))
        .isEmpty();
  }

  @Test
  void namesSlowSpareThatDelaysDrain() {
    ClusterStatus status = createStatus(List.of(), List.of());
    var health = new NodeHealth();
    health.isStorageDiskSlow = () -> true;
    List<NodeStatus> slowNodes =
        status.nodes().stream().map(node -> node.withHealth(health.createSnapshot())).toList();
    ClusterStatus slowStatus = withNodes(status, slowNodes);

    assertThat(Drain.describeMembership("a", status)).isEqualTo("node=a is still a member");
    assertThat(Drain.describeMembership("a", slowStatus)).contains("spares=[d]", "slow");
  }

  private static ClusterStatus withNodes(ClusterStatus status, List<NodeStatus> nodes) {
    return new ClusterStatus(
        status.layout(), true, true, 1, 1, nodes, List.of(), List.of(), List.of(), List.of());
  }

  private static ClusterConfig createConfig(String... nodeIds) {
    return new ClusterConfig(
        "test",
        1,
        1,
        1,
        null,
        Stream.of(nodeIds)
            .map(id ->
                new NodeConfig(
                    id, new Address(id, 7400), List.of(Role.values()), "data", null, null, null))
            .toList());
  }

  private static ClusterStatus createStatus(List<String> laggingIds, List<CutLink> cutLinks) {
    List<NodeStatus> nodes =
        Stream.of("a", "b", "c", "d")
            .map(id -> createNodeStatus(id, laggingIds.contains(id)))
            .toList();
    var group = new Group(nodes.stream().limit(3).map(NodeStatus::member).toList());
    var layout =
        new Layout(EPOCH, 1, 1, 1, group.members().getFirst(), group, List.of(group), List.of());
    List<Problem> problems = List.of(new Problem("The disk of d is full.", "Free some space."));
    return new ClusterStatus(
        layout, true, laggingIds.isEmpty(), 1, 1, nodes, List.of(), List.of(), cutLinks, problems);
  }

  private static NodeStatus createNodeStatus(String nodeId, boolean isLagging) {
    var health = new NodeHealth();
    health.isReaderServing = true;
    health.checkpointBytes = 1;
    health.isLayoutDiskFull = nodeId.equals("d");
    health.storedEpoch = EPOCH;
    health.repairedEpoch = isLagging ? 0 : EPOCH;
    return new NodeStatus(new Member(nodeId, 1), true, true, 0, EPOCH, health.createSnapshot());
  }
}

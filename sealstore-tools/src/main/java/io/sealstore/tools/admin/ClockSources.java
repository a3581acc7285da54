package io.sealstore.tools.admin;

import static java.util.stream.Collectors.toMap;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The nodes whose wall clocks give a restore its time.
 *
 * @param memberIds the layout servers of the current layout, without the spares
 * @param sourceIds the members, with nodes of other failure domains added up to 2f+1, and at least
 *     to three
 */
record ClockSources(List<String> memberIds, List<String> sourceIds) {
  /** Other nodes stand in for missing layout servers, so that one wrong clock is a minority. */
  private static final int MIN_SOURCE_COUNT = 3;

  static ClockSources of(Layout layout, Topology topology) {
    List<String> memberIds = layout.layoutServers().members().stream().map(Member::nodeId).toList();
    List<String> nodeIds =
        Stream.of(
                memberIds,
                topology.getNodeIds(Role.LAYOUT),
                topology.nodes().stream().map(Topology.Node::id).toList())
            .flatMap(List::stream)
            .distinct()
            .toList();
    Map<String, String> domainsByNodeId =
        topology.nodes().stream().collect(toMap(Topology.Node::id, Topology.Node::failureDomain));
    // In a group that has shrunk, f wrong clocks could be the majority.
    int sourceCount = Math.max(MIN_SOURCE_COUNT, 2 * layout.tolerance() + 1);
    List<String> sourceIds = new ArrayList<>();
    Set<String> domains = new HashSet<>();
    for (String nodeId : nodeIds) {
      // The nodes of one failure domain may share a clock.
      boolean hasOwnClock = domains.add(domainsByNodeId.getOrDefault(nodeId, nodeId));
      if (memberIds.contains(nodeId) || (hasOwnClock && sourceIds.size() < sourceCount)) {
        sourceIds.add(nodeId);
      }
    }
    return new ClockSources(memberIds, List.copyOf(sourceIds));
  }

  /** Returns whether the nodes that stand in are a majority of the sources by themselves. */
  boolean hasStandInMajority() {
    return sourceIds.size() - memberIds.size() >= computeMajoritySize(sourceIds.size());
  }

  static int computeMajoritySize(int clockCount) {
    return clockCount / 2 + 1;
  }
}

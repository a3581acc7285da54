package io.sealstore.transaction.time;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes whose wall clocks define the cluster's time (rule 13).
 *
 * @param memberIds the layout servers of the current layout, without the spares
 * @param sourceIds the members, with other nodes added up to three
 * @param nodeIds the sources and all other nodes
 */
public record ClockSources(List<String> memberIds, List<String> sourceIds, List<String> nodeIds) {
  /** Other nodes stand in for missing layout servers, so that one wrong clock is a minority. */
  private static final int MIN_SOURCE_COUNT = 3;

  public static ClockSources of(Layout layout, Topology topology) {
    List<String> memberIds = layout.layoutServers().members().stream().map(Member::nodeId).toList();
    List<String> nodeIds =
        Stream.of(
                memberIds,
                topology.getNodeIds(Role.LAYOUT),
                topology.nodes().stream().map(Topology.Node::id).toList())
            .flatMap(List::stream)
            .distinct()
            .toList();
    int sourceCount = Math.min(Math.max(MIN_SOURCE_COUNT, memberIds.size()), nodeIds.size());
    return new ClockSources(memberIds, nodeIds.subList(0, sourceCount), nodeIds);
  }

  public static int computeMajoritySize(int clockCount) {
    return clockCount / 2 + 1;
  }
}

package io.sealstore.log.layout.status;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reports sequencers, gateways and readers whose redundancy is lost to shared failure domains. */
final class DomainReporter {
  private DomainReporter() {}

  static List<Problem> listProblems(Topology topology) {
    Map<String, List<Topology.Node>> nodesByGroup = new LinkedHashMap<>();
    nodesByGroup.put("sequencers", topology.getNodes(Role.SEQUENCER));
    nodesByGroup.put("gateways", topology.getPermanentNodes(Role.GATEWAY));
    topology.getNodes(Role.READER).stream()
        .collect(groupingBy(Topology.Node::shard, TreeMap::new, toList()))
        .forEach((shard, nodes) -> nodesByGroup.put("readers of shard=" + shard, nodes));
    List<Problem> problems = new ArrayList<>();
    nodesByGroup.forEach((group, nodes) -> {
      List<String> domains = nodes.stream().map(Topology.Node::failureDomain).distinct().toList();
      // A cluster with sites must survive the loss of one, also with a single node of this group.
      boolean hasSites = nodes.stream().anyMatch(node -> !node.site().isEmpty());
      int requiredCount =
          Math.min(hasSites ? Integer.MAX_VALUE : nodes.size(), topology.tolerance() + 1);
      if (domains.size() < requiredCount) {
        problems.add(
            new Problem(
                "All %s are in the failure domains=%s.".formatted(group, domains),
                "Add or move nodes so that they span %s failure domains, and run 'sealstore reload'."
                    .formatted(requiredCount)));
      }
    });
    return problems;
  }
}

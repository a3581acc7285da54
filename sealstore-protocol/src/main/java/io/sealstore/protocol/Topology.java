package io.sealstore.protocol;

import java.util.List;

/**
 * The configured nodes of a cluster, without their addresses. Which of them serve the log at a
 * given time is decided by the layout.
 *
 * @param tolerance the number of failures per group that the cluster survives
 */
public record Topology(
    String clusterId, int tolerance, int stripeCount, int shardCount, List<Node> nodes) {

  /**
   * One process.
   *
   * @param failureDomain nodes with the same value can fail together
   * @param shard the shard of the node's reader, if it has that role
   */
  public record Node(String id, List<Role> roles, String failureDomain, int shard) {
    public boolean hasRole(Role role) {
      return roles.contains(role);
    }
  }

  public Node getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("nodeId=" + nodeId + " is not configured"));
  }

  public List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.hasRole(role)).toList();
  }

  public List<String> getNodeIds(Role role) {
    return getNodes(role).stream().map(Node::id).toList();
  }
}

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
   * @param site nodes with the same value prefer each other; empty in a cluster without sites
   * @param isElastic whether it is a gateway whose absence is no fault
   */
  public record Node(
      String id,
      List<Role> roles,
      String failureDomain,
      int shard,
      String site,
      boolean isElastic) {
    /** Creates a node that is not elastic. */
    public Node(String id, List<Role> roles, String failureDomain, int shard, String site) {
      this(id, roles, failureDomain, shard, site, /* isElastic= */ false);
    }

    /** Creates a node of a cluster without sites. */
    public Node(String id, List<Role> roles, String failureDomain, int shard) {
      this(id, roles, failureDomain, shard, "");
    }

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

  /** Returns the nodes with {@code role} on which the cluster's redundancy can rely. */
  public List<Node> getPermanentNodes(Role role) {
    return getNodes(role).stream().filter(node -> !node.isElastic()).toList();
  }

  /**
   * Returns the part of its shard that the reader {@code nodeId} loads first. If all replicas
   * restart, they together hold the shard long before each one does. It is empty for another node.
   */
  public BucketRange getFirstLoadedBuckets(String nodeId) {
    List<Node> readers = getNodes(Role.READER);
    for (Node reader : readers) {
      if (reader.id().equals(nodeId)) {
        List<Node> replicas =
            readers.stream().filter(node -> node.shard() == reader.shard()).toList();
        return BucketRange.ofShard(reader.shard(), shardCount)
            .getPart(replicas.indexOf(reader), replicas.size());
      }
    }
    return BucketRange.NONE;
  }

  public List<String> getNodeIds(Role role) {
    return getNodes(role).stream().map(Node::id).toList();
  }

  /** Returns the nodes with {@code role} in {@code site}, which are all if there are no sites. */
  public List<String> getNodeIds(Role role, String site) {
    return getNodes(role).stream().filter(node -> node.site().equals(site)).map(Node::id).toList();
  }
}

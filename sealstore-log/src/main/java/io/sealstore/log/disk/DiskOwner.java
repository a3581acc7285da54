package io.sealstore.log.disk;

import io.sealstore.log.NodeContext;

/** The cluster and node that a file belongs to (rule 4). */
public record DiskOwner(String clusterId, String nodeId) {
  public static DiskOwner of(NodeContext context) {
    return new DiskOwner(
        context.getTopology().clusterId(), context.environment().getSelf().nodeId());
  }
}

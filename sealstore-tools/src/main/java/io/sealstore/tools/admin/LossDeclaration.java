package io.sealstore.tools.admin;

import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.message.AdminMessage.DeclareLostReply;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Lets a cluster recover without members that do not return (rule 4). */
public final class LossDeclaration {
  private final ClusterAdmin admin;

  public LossDeclaration(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Returns the epoch of the first layout that names none of {@code nodeIds}.
   *
   * @throws IllegalArgumentException if a node is unknown or runs, or a group would lose more
   *     members than the tolerance
   */
  public long declareLost(List<String> nodeIds, Duration timeout)
      throws IOException, InterruptedException {
    for (String nodeId : nodeIds) {
      var _ = admin.getConfig().getNode(nodeId);
      if (admin.fetchMetrics(nodeId).handle((_, failure) -> failure == null).join()) {
        throw new IllegalArgumentException("node=" + nodeId + " is running, so it is not lost");
      }
    }
    return admin.waitForStatus(timeout, status -> sendRequests(nodeIds, status)).layout().epoch();
  }

  /** A declaration holds for one epoch and one incarnation of a server, so each poll repeats it. */
  private Optional<String> sendRequests(List<String> nodeIds, ClusterStatus status) {
    if (!status.layout().isBootstrapped()) {
      return Optional.of("no layout server that answers knows a layout");
    }
    if (nodeIds.stream().noneMatch(nodeId -> Redundancy.isMember(status.layout(), nodeId))) {
      return Optional.empty();
    }
    for (DeclareLostReply reply :
        admin.collectLayoutReplies(
            id -> new DeclareLostRequest(id, status.layout().epoch(), nodeIds),
            DeclareLostReply.class)) {
      if (!reply.refusal().isEmpty()) {
        throw new IllegalArgumentException(reply.refusal());
      }
    }
    return Redundancy.findProblem(status).or(() -> Optional.of("the epoch has not changed"));
  }
}

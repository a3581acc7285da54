package io.sealstore.tools.admin;

import static java.util.stream.Collectors.toSet;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Moves the duties and the data of nodes to the others, so that they can be removed. */
public final class Drain {
  private static final String REMEDY = "repeat this command, or restart the nodes to undo it";

  private final ClusterAdmin admin;
  private final Duration timeout;
  private final Consumer<String> progress;

  /** {@code timeout} limits each wait. */
  public Drain(ClusterAdmin admin, Duration timeout, Consumer<String> progress) {
    this.admin = admin;
    this.timeout = timeout;
    this.progress = progress;
  }

  /** Returns when no layout names the nodes and the others have the full redundancy. */
  public void drainNodes(List<String> nodeIds) throws IOException, InterruptedException {
    ClusterConfig remaining = removeNodes(nodeIds);
    Set<Role> roles =
        nodeIds.stream()
            .flatMap(nodeId -> admin.getConfig().getNode(nodeId).roles().stream())
            .collect(toSet());
    // A spare that is down would leave a group smaller.
    admin.waitForStatus(timeout, status -> Redundancy.findDrainDeficit(remaining, roles, status));
    List<String> drainedIds = new ArrayList<>();
    for (String nodeId : nodeIds) {
      progress.accept("Draining " + nodeId);
      drainedIds.add(nodeId);
      admin.waitForChange(
          timeout,
          REMEDY,
          status ->
              requestDrain(drainedIds, status)
                  .or(() -> Redundancy.findDrainDeficit(remaining, roles, status)));
    }
    admin.waitForChange(
        timeout,
        REMEDY,
        status ->
            Redundancy.areBucketsServed(status, nodeId -> !nodeIds.contains(nodeId))
                ? Optional.empty()
                : Optional.of(
                    "the other readers do not hold all buckets; restart those whose shard has changed"));
  }

  private ClusterConfig removeNodes(List<String> nodeIds) {
    ClusterConfig config = admin.getConfig();
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    nodes.removeAll(nodeIds.stream().map(config::getNode).toList());
    try {
      return config.withNodes(nodes);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "add a replacement first: without nodes=" + nodeIds + ", " + e.getMessage(), e);
    }
  }

  /** A layout server forgets a drain when it restarts, so each poll repeats the requests. */
  private Optional<String> requestDrain(List<String> nodeIds, ClusterStatus status) {
    List<CompletableFuture<Optional<String>>> replies = new ArrayList<>();
    for (String serverId : admin.getConfig().toTopology().getNodeIds(Role.LAYOUT)) {
      for (String nodeId : nodeIds) {
        replies.add(admin.sendCommand(serverId, id -> new DrainRequest(id, nodeId, false)));
      }
    }
    List<String> failures = replies.stream().flatMap(reply -> reply.join().stream()).toList();
    return nodeIds.stream()
        .filter(status.layout()::hasNode)
        .findFirst()
        .map(nodeId -> describeMembership(nodeId, status) + "; failures=" + failures);
  }

  /** Names the spares that the controller rejects as the successor of a replica. */
  static String describeMembership(String nodeId, ClusterStatus status) {
    List<String> replicaIds =
        status.layout().stripes().stream().flatMap(stripe -> stripe.getNodeIds().stream()).toList();
    List<String> rejectedIds =
        status.nodes().stream()
            .filter(node ->
                node.isUp()
                    && (node.health().storage().isDiskSlow()
                        || node.health().storage().isDiskFull()))
            .map(node -> node.member().nodeId())
            .filter(id -> !replicaIds.contains(id))
            .toList();
    String description = "node=" + nodeId + " is still a member";
    return rejectedIds.isEmpty() || !replicaIds.contains(nodeId)
        ? description
        : "%s, and spares=%s cannot replace it, because their disks are slow or full; repair those, or add a spare"
            .formatted(description, rejectedIds);
  }
}

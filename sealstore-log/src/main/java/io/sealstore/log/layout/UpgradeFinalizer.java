package io.sealstore.log.layout;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.status.TrimLeases;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.FinalizeRequest;
import io.sealstore.protocol.message.LayoutMessage.Heartbeat;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import java.util.List;
import java.util.Optional;

/** Has the next layout raise the cluster version, if all nodes and backups support the new one. */
final class UpgradeFinalizer {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final TrimLeases leases;

  UpgradeFinalizer(
      Environment environment, ClusterView cluster, NodeMonitor monitor, TrimLeases leases) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.leases = leases;
    environment.addMessageHandler(FinalizeRequest.class, this::handleRequest);
    // A rollback withdraws a request that has not been proposed yet.
    environment.addMessageHandler(
        Heartbeat.class,
        (_, heartbeat) ->
            cluster.getAmendments().limitVersion(heartbeat.health().highestVersion()));
  }

  private void handleRequest(Peer sender, FinalizeRequest request) {
    Optional<String> refusal = findRefusal(request.version());
    if (refusal.isPresent()) {
      sender.send(new AdminFailure(request.requestId(), refusal.get()));
      return;
    }
    if (!request.isDryRun()) {
      cluster.getAmendments().raiseVersion(request.version());
    }
    sender.send(new AdminSuccess(request.requestId()));
  }

  private Optional<String> findRefusal(int version) {
    List<String> nodeIds = monitor.listExpectedNodeIds();
    List<String> downIds = nodeIds.stream().filter(id -> !monitor.isUp(id)).toList();
    if (!downIds.isEmpty()) {
      return Optional.of(
          "nodes=" + downIds + " are down; start them, or remove them from the cluster file");
    }
    List<String> oldIds =
        nodeIds.stream()
            .filter(id -> monitor.getNodeStatus(id).health().highestVersion() < version)
            .toList();
    if (!oldIds.isEmpty()) {
      return Optional.of(
          "nodes=%s do not support version=%s; install the new release and restart them"
              .formatted(oldIds, version));
    }
    return leases.hasHolderBelow(version)
        ? Optional.of(
            "a running backup or export does not support version=%s; restart it with the new release"
                .formatted(version))
        : Optional.empty();
  }
}

package io.sealstore.tools.admin;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.ReloadRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Makes the running nodes adopt a changed cluster file. It can be repeated safely. */
public final class Reload {
  /**
   * What an operator still has to do. The component names are the JSON keys.
   *
   * @param unreachableNodes read the file when they start; one that runs needs another reload
   * @param nodesToRestart readers that hold other buckets than the file gives them
   */
  public record Result(List<String> unreachableNodes, List<String> nodesToRestart) {}

  private final ClusterAdmin admin;
  private final ClusterConfig config;

  public Reload(ClusterAdmin admin) {
    this.admin = admin;
    this.config = admin.getConfig();
  }

  /** Changes no node unless the change is safe and every reachable node accepts its file. */
  public Result reloadNodes() throws IOException {
    ClusterStatus status =
        admin.fetchNewestStatus().orElseThrow(() -> new IOException("no layout server answers"));
    checkChange(config, status);
    Map<Boolean, List<String>> nodeIdsByUp =
        admin.fetchStatus().nodes().stream()
            .collect(
                Collectors.partitioningBy(
                    StatusReport.Node::up,
                    Collectors.mapping(StatusReport.Node::id, Collectors.toList())));
    List<String> upIds = nodeIdsByUp.getOrDefault(true, List.of());
    sendRequests(upIds.stream(), /* isDryRun= */ true);
    // The layout servers come last, because the others need the address of each member they name.
    Predicate<String> isLayoutNode = nodeId -> config.getNode(nodeId).hasRole(Role.LAYOUT);
    sendRequests(upIds.stream().filter(isLayoutNode.negate()), /* isDryRun= */ false);
    sendRequests(upIds.stream().filter(isLayoutNode), /* isDryRun= */ false);
    return new Result(nodeIdsByUp.getOrDefault(false, List.of()), listOutdatedReaders(status));
  }

  static void checkChange(ClusterConfig config, ClusterStatus status) {
    Layout layout = status.layout();
    if (config.stripes() < layout.stripes().size()
        && layout.clusterVersion() < Layout.STRIPE_REMOVAL_VERSION) {
      throw new IllegalArgumentException(
          "stripes="
              + config.stripes()
              + " is below the log's stripeCount="
              + layout.stripes().size()
              + ", which can decrease only after 'sealstore upgrade finalize'");
    }
    Predicate<String> isConfigured = config.toSocketAddresses()::containsKey;
    // The layout server may have restarted with the new file, and then has no status of a member.
    for (Member member : Membership.of(layout).getMembers()) {
      if (layout.isBootstrapped() && !isConfigured.test(member.nodeId())) {
        throw createOmissionFailure(
            member.nodeId(), "run 'sealstore drain' first, or 'sealstore status' if it is lost");
      }
    }
    for (NodeStatus node : status.nodes()) {
      String nodeId = node.member().nodeId();
      if (isConfigured.test(nodeId)) {
        continue;
      }
      // A former member can hold the last copies of entries that its successor has yet to repair.
      // A layout server of version 5 reports no role.
      boolean mayHoldEntries =
          node.hasStorageRole()
              || node.health().storage().isStorageReady()
              || node.silenceMillis() < 0;
      int requiredCount = node.isUp() ? 2 * layout.tolerance() + 1 : layout.getQuorumSize();
      if (mayHoldEntries && !Redundancy.hasCompleteReplicas(status, requiredCount)) {
        throw createOmissionFailure(
            nodeId,
            "keep its disk until each stripe has "
                + requiredCount
                + " repaired members; start it if they cannot repair without it");
      }
      if (node.isUp()
          && node.health().reader().isReaderServing()
          && !Redundancy.areBucketsServed(status, isConfigured)) {
        throw createOmissionFailure(nodeId, "run 'sealstore drain' first");
      }
    }
  }

  private static IllegalArgumentException createOmissionFailure(String nodeId, String remedy) {
    return new IllegalArgumentException(
        "the cluster still needs node=" + nodeId + "; put it back into the file and " + remedy);
  }

  private void sendRequests(Stream<String> nodeIds, boolean isDryRun) throws IOException {
    String digest = config.computeDigest();
    var replies =
        nodeIds
            .map(nodeId -> admin.sendCommand(nodeId, id -> new ReloadRequest(id, digest, isDryRun)))
            .toList();
    List<String> failures = replies.stream().flatMap(reply -> reply.join().stream()).toList();
    if (!failures.isEmpty()) {
      String details = String.join("\n", failures);
      throw isDryRun
          ? new IOException("no node has reloaded:\n" + details)
          : new IncompleteCommandException(
              "repeat the reload, which failed on some nodes:\n" + details, null);
    }
  }

  private List<String> listOutdatedReaders(ClusterStatus status) {
    return config.toTopology().getNodes(Role.READER).stream()
        .filter(reader ->
            Redundancy.findNode(status, reader.id())
                .filter(NodeStatus::isUp)
                .map(node -> node.health().reader().readerBuckets())
                .filter(buckets ->
                    !buckets.equals(BucketRange.ofShard(reader.shard(), config.shards())))
                .isPresent())
        .map(Topology.Node::id)
        .toList();
  }
}

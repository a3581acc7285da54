package io.sealstore.tools.admin;

import static java.util.stream.Collectors.toSet;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** The conditions under which an operation may take a node away. */
final class Redundancy {
  private Redundancy() {}

  /** Returns why the cluster is not yet what {@code config} describes, if it is not. */
  static Optional<String> findDeficit(ClusterConfig config, ClusterStatus status) {
    return findUnavailableNode(listExpectedNodes(config, status), status)
        .or(() -> findClusterDeficit(config, status))
        .or(() -> findCutLinks(config, status));
  }

  /**
   * Returns why nodes that {@code remaining} lacks may not be drained now. Their replicas need not
   * be complete, because they may never be. Only a node with one of {@code drainedRoles} can take
   * over from them, so no other has to run.
   */
  static Optional<String> findDrainDeficit(
      ClusterConfig remaining, Set<Role> drainedRoles, ClusterStatus status) {
    Layout layout = status.layout();
    if (layout.stripes().size() > remaining.stripes()) {
      return findProblem(status)
          .or(() ->
              Optional.of(
                  "the log still has stripeCount="
                      + layout.stripes().size()
                      + "; run 'sealstore reload'"));
    }
    Set<Member> completeMembers = getCompleteMembers(status);
    List<String> remainingIds = remaining.toTopology().getNodeIds(Role.STORAGE);
    List<String> incompleteIds =
        layout.stripes().stream()
            .flatMap(stripe ->
                stripe.selectNodeIds(member -> !completeMembers.contains(member)).stream())
            .toList();
    boolean lacksOnlyDrainedReplicas =
        status.isAvailable()
            && !incompleteIds.isEmpty()
            && incompleteIds.stream().noneMatch(remainingIds::contains)
            && hasCompleteReplicas(status, layout.getQuorumSize());
    List<Topology.Node> successors =
        listExpectedNodes(remaining, status).stream()
            .filter(node -> drainedRoles.stream().anyMatch(node::hasRole))
            .toList();
    return findUnavailableNode(successors, status)
        .map(reason -> reason + ". If it does not return, drain it in the same command")
        .or(() ->
            lacksOnlyDrainedReplicas ? Optional.empty() : findClusterDeficit(remaining, status))
        .or(() -> findCutLinks(remaining, status));
  }

  /** Beside a cut link, commits can depend on the node that an operation would take away. */
  private static Optional<String> findCutLinks(ClusterConfig config, ClusterStatus status) {
    Set<String> nodeIds = config.nodes().stream().map(NodeConfig::id).collect(toSet());
    List<CutLink> links =
        status.cutLinks().stream()
            .filter(link ->
                nodeIds.contains(link.firstNodeId()) && nodeIds.contains(link.secondNodeId()))
            .toList();
    return links.isEmpty()
        ? Optional.empty()
        : Optional.of(formatProblem(Problem.ofCutLinks(links)));
  }

  /** Returns the configured nodes, except the elastic gateways that do not run. */
  static List<Topology.Node> listExpectedNodes(ClusterConfig config, ClusterStatus status) {
    return config.toTopology().nodes().stream()
        .filter(node -> !node.isElastic() || findNode(status, node.id()).isPresent())
        .toList();
  }

  private static Optional<String> findUnavailableNode(
      List<Topology.Node> nodes, ClusterStatus status) {
    for (Topology.Node node : nodes) {
      Optional<NodeStatus> nodeStatus = findNode(status, node.id());
      if (nodeStatus.isEmpty()) {
        return Optional.of(
            "node=" + node.id() + " is unknown to the cluster; run 'sealstore reload'");
      }
      Health health = nodeStatus.get().health();
      if (!nodeStatus.get().isUp() || health.isStopping()) {
        return Optional.of("node=" + node.id() + " is down");
      }
      if (!nodeStatus.get().isReachable()) {
        return Optional.of("node=" + node.id() + " accepts no connections at its address");
      }
      if (node.hasRole(Role.READER) && !health.reader().isLoaded()) {
        return Optional.of(
            "reader="
                + node.id()
                + (health.isSequencerSilent()
                    ? " gets no answer from the sequencer"
                    : " is catching up"));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findClusterDeficit(ClusterConfig config, ClusterStatus status) {
    Optional<Problem> mismatch = Problem.findToleranceMismatch(config.tolerance(), status.layout());
    if (mismatch.isPresent()) {
      return mismatch.map(Redundancy::formatProblem);
    }
    // Other problems must not block a restart, which is a part of their remedy for full readers.
    boolean isRedundant =
        status.isAvailable()
            && status.isFullyReplicated()
            && status.layout().stripes().size() >= config.stripes();
    return isRedundant ? Optional.empty() : findProblem(status);
  }

  static Optional<String> findProblem(ClusterStatus status) {
    return status.problems().stream().findFirst().map(Redundancy::formatProblem);
  }

  static String formatProblem(Problem problem) {
    return problem.cause() + " " + problem.remedy();
  }

  /** Returns what a fully redundant cluster would still lose while {@code nodeId} is stopped. */
  static Optional<String> findStopRefusal(
      ClusterConfig config, ClusterStatus status, String nodeId) {
    NodeConfig node = config.getNode(nodeId);
    for (Role role : List.of(Role.SEQUENCER, Role.GATEWAY)) {
      if (listExpectedNodes(config, status).stream()
          .noneMatch(other -> other.hasRole(role) && !other.id().equals(nodeId))) {
        return Optional.of("no other node has role=" + role);
      }
    }
    if (config.tolerance() == 0 && node.hasRole(Role.STORAGE)) {
      return Optional.of("its data has no other replica with tolerance=0");
    }
    return areBucketsServed(status, otherId -> !otherId.equals(nodeId))
        ? Optional.empty()
        : Optional.of("no other reader holds all of its buckets");
  }

  /** Returns whether the serving readers that pass {@code isCounted} hold every bucket. */
  static boolean areBucketsServed(ClusterStatus status, Predicate<String> isCounted) {
    return BucketRange.ALL.isCoveredBy(listServedRanges(status, isCounted));
  }

  /**
   * Returns one of {@code nodeIds} whose restart gives it buckets that no reader serves. A reader
   * that crashes while the shard count changes leaves such buckets. Nothing else may be lacking.
   */
  static Optional<String> findReaderForUnservedBuckets(
      ClusterConfig config, ClusterStatus status, List<String> nodeIds) {
    if (findUnavailableNode(listExpectedNodes(config, status), status).isPresent()
        || !status.isFullyReplicated()) {
      return Optional.empty();
    }
    List<BucketRange> servedRanges = listServedRanges(status, _ -> true);
    return config.toTopology().getNodes(Role.READER).stream()
        .filter(reader -> nodeIds.contains(reader.id()))
        .filter(reader ->
            !BucketRange.ofShard(reader.shard(), config.shards()).isCoveredBy(servedRanges))
        .map(Topology.Node::id)
        .findFirst();
  }

  private static List<BucketRange> listServedRanges(
      ClusterStatus status, Predicate<String> isCounted) {
    return status.nodes().stream()
        .filter(node -> node.isUp() && node.health().reader().isReaderServing())
        .filter(node -> isCounted.test(node.member().nodeId()))
        .map(node -> node.health().reader().readerBuckets())
        .toList();
  }

  /** Returns whether each stripe has {@code count} running members that lack nothing. */
  static boolean hasCompleteReplicas(ClusterStatus status, int count) {
    Set<Member> completeMembers = getCompleteMembers(status);
    return status.layout().stripes().stream()
        .allMatch(
            stripe -> stripe.members().stream().filter(completeMembers::contains).count() >= count);
  }

  private static Set<Member> getCompleteMembers(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node ->
            node.isUp() && node.health().storage().repairedEpoch() >= status.layout().epoch())
        .map(NodeStatus::member)
        .collect(toSet());
  }

  static Optional<NodeStatus> findNode(ClusterStatus status, String nodeId) {
    return status.nodes().stream()
        .filter(node -> node.member().nodeId().equals(nodeId))
        .findFirst();
  }
}

package io.sealstore.log.layout.status;

import io.sealstore.log.NodeContext;
import io.sealstore.log.NodeHealth;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.log.layout.detection.LagDetector;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Lists the reasons why f members of some group could not fail now without harm. */
final class RedundancyReporter {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final LagDetector lags;
  private final Planner planner;
  private final QuorumReporter quorums;
  private final NodeContext context;

  RedundancyReporter(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      LagDetector lags,
      Planner planner,
      QuorumReporter quorums) {
    this.context = context;
    this.cluster = cluster;
    this.monitor = monitor;
    this.lags = lags;
    this.planner = planner;
    this.quorums = quorums;
  }

  /** {@code isRefused} tells whether lost disks keep the epoch from changing. */
  List<Problem> listProblems(boolean isRefused) {
    Layout layout = cluster.getLayout();
    List<Problem> problems = new ArrayList<>();
    if (planner.hasLayoutQuorum()) {
      findGroupProblem("The layout group", Role.LAYOUT, layout.layoutServers(), isRefused)
          .ifPresent(problems::add);
    } else {
      problems.add(
          quorums.describeMissingQuorum("The layout group", Role.LAYOUT, layout.layoutServers()));
    }
    quorums.findMissingSpares().ifPresent(problems::add);
    for (int index = 0; index < layout.stripes().size(); index++) {
      Group stripe = layout.stripes().get(index);
      addMissingEntry(index, stripe, problems);
      addMissingFiles(index, stripe, problems);
      addUnreadableFiles(index, stripe, problems);
      findGroupProblem("Stripe " + index, Role.STORAGE, stripe, isRefused).ifPresent(problems::add);
    }
    Problem.findToleranceMismatch(cluster.getTopology().tolerance(), layout)
        .ifPresent(problems::add);
    addSharedDomains(problems);
    addDifferentFiles(problems);
    return problems;
  }

  /** Members repair each other up to the first offset that all of them lack. */
  private void addMissingEntry(int stripeIndex, Group stripe, List<Problem> problems) {
    List<Long> offsets =
        stripe.getNodeIds().stream()
            .map(nodeId -> monitor.getHealth(nodeId).storage().missingOffset())
            .distinct()
            .toList();
    if (offsets.size() == 1 && offsets.getFirst() > 0) {
      problems.add(
          new Problem(
              "No member of stripe %s holds the released offset=%s."
                  .formatted(stripeIndex, offsets.getFirst()),
              "It is copied from a former member that is up and holds it. If there is none: "
                  + RecoveryQuorum.LOST_DISKS_REMEDY));
    }
  }

  private void addMissingFiles(int stripeIndex, Group stripe, List<Problem> problems) {
    if (stripe.getNodeIds().stream()
        .allMatch(nodeId -> monitor.getHealth(nodeId).storage().unrepairableFileCount() > 0)) {
      problems.add(
          new Problem(
              "Every member of stripe %s lacks a stored file, and finds no intact copy."
                  .formatted(stripeIndex),
              "It is copied from a former member that is up and holds it. If there is none: "
                  + RecoveryQuorum.LOST_DISKS_REMEDY));
    }
  }

  /** Without a reader that has replayed the log, the members do not know what they lack. */
  private void addUnreadableFiles(int stripeIndex, Group stripe, List<Problem> problems) {
    List<String> names =
        cluster.getTopology().getNodeIds(Role.READER).stream()
            .filter(monitor::isUp)
            .flatMap(nodeId -> monitor.getHealth(nodeId).reader().missingFiles().stream())
            .filter(file ->
                Layout.getStripeIndex(file.stripeIndex(), cluster.getLayout().stripes().size())
                    == stripeIndex)
            .map(Directory::formatStoredFileName)
            .distinct()
            .toList();
    if (!names.isEmpty() && stripe.getNodeIds().stream().allMatch(monitor::isUp)) {
      problems.add(
          new Problem(
              "No member of stripe %s returns the checkpoint files=%s to the readers."
                  .formatted(stripeIndex, names),
              "Check the links from the readers to these members, and start former members. If no disk holds the files: "
                  + RecoveryQuorum.LOST_DISKS_REMEDY));
    }
  }

  private Optional<Problem> findGroupProblem(
      String groupName, Role role, Group group, boolean isRefused) {
    Layout layout = cluster.getLayout();
    int fullSize = 2 * layout.tolerance() + 1;
    List<String> liveIds =
        group.selectNodeIds(member ->
            monitor.isUp(member) && monitor.getHealth(member.nodeId()).canWriteState(role));
    if (liveIds.size() < fullSize) {
      return Optional.of(
          new Problem(
              "%s has %s of %s live members: nodes=%s."
                  .formatted(groupName, liveIds.size(), fullSize, liveIds),
              describeMemberRemedy(role, group, fullSize, isRefused)));
    }
    List<String> fullIds =
        group.selectNodeIds(member ->
            role == Role.STORAGE && monitor.getHealth(member.nodeId()).storage().isDiskFull());
    if (!fullIds.isEmpty()) {
      return Optional.of(
          new Problem(
              groupName + " stores no commits on nodes=" + fullIds + ", whose disks are full.",
              "Free or add space on these disks, or start a spare storage node with a larger one."));
    }
    List<String> unrepairedIds =
        group.selectNodeIds(member -> {
          Health health = lags.getVerifiedHealth(member.nodeId());
          return (role == Role.LAYOUT
                  ? health.layout().storedEpoch()
                  : health.storage().repairedEpoch())
              < layout.epoch();
        });
    return unrepairedIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                groupName + " is being repaired or verified on nodes=" + unrepairedIds + ".",
                "Unless another problem names them, wait until they have read their disks and copied what they lack. They need a reader to tell them the live files."));
  }

  private String describeMemberRemedy(Role role, Group group, int fullSize, boolean isRefused) {
    if (isRefused) {
      return "No node can join until the first problem is resolved.";
    }
    if (!planner.canSeal()) {
      return "No node can join until every group has a recovery quorum.";
    }
    if (planner.lacksSpaceForCopies()) {
      return "No node can join until the full disks have more space.";
    }
    List<String> runningIds =
        group.selectNodeIds(member ->
            monitor.isUp(member.nodeId())
                && monitor.getHealth(member.nodeId()).canWriteState(role));
    return runningIds.size() == fullSize
        ? "Wait until the restarted nodes=%s have rejoined."
            .formatted(group.selectNodeIds(monitor::hasRestarted))
        : quorums.describeVacancyRemedy(role)
            + " A spare that runs in another failure domain joins by itself.";
  }

  private void addSharedDomains(List<Problem> problems) {
    List<String> nodeIds = cluster.listMembersInSharedDomains();
    if (!nodeIds.isEmpty()) {
      problems.add(
          new Problem(
              "The nodes=" + nodeIds + " share a failure domain with a member of their group.",
              "Start a spare node with the same role in a failure domain that the group lacks. It replaces one of them."));
    }
  }

  /**
   * Nodes may reach each other through different addresses, as with proxies. But a reload succeeds
   * only with equal ones, so after it a node with other addresses has missed it.
   */
  private void addDifferentFiles(List<Problem> problems) {
    NodeHealth own = context.health();
    List<String> nodeIds =
        cluster.getTopology().nodes().stream()
            .map(Topology.Node::id)
            .filter(monitor::isUp)
            .filter(nodeId -> {
              Health health = monitor.getHealth(nodeId);
              return health.topologyHash() != own.topologyHash
                  || (own.hasReloaded && health.addressHash() != own.addressHash);
            })
            .toList();
    if (!nodeIds.isEmpty()) {
      problems.add(
          new Problem(
              "The nodes=%s run with another cluster file than node=%s."
                  .formatted(nodeIds, context.environment().getSelf().nodeId()),
              "Copy the current file to every host, and run 'sealstore reload'."));
    }
  }
}

package io.sealstore.log.layout.status;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Describes the groups that keep the epoch from changing, and what ends the wait. */
final class QuorumReporter {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final Planner planner;

  QuorumReporter(ClusterView cluster, NodeMonitor monitor, Planner planner) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.planner = planner;
  }

  /** Returns the members that are down in groups without a recovery quorum, and awaited spares. */
  List<String> listAwaitedNodeIds() {
    return Stream.concat(
            streamGroupsWithoutQuorum().flatMap(group -> listDownIds(group).stream()),
            listAwaitedSpareIds().stream())
        .distinct()
        .toList();
  }

  Optional<Problem> findMissingSpares() {
    List<String> spareIds = listAwaitedSpareIds();
    return spareIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "The layout servers have restarted, and wait for the spare layout nodes=%s, which may know a later epoch."
                    .formatted(spareIds),
                describeStart(spareIds) + describeLossDeclaration()));
  }

  private List<String> listAwaitedSpareIds() {
    return cluster.listAwaitedSpareIds(monitor::findRunningMember);
  }

  Problem describeMissingQuorum(String groupName, Role role, Group group) {
    List<String> downIds = listDownIds(group);
    return new Problem(
        "%s has no recovery quorum: downNodes=%s, restartedNodes=%s. It needs %s members that have not restarted, or all members."
            .formatted(
                groupName,
                downIds,
                group.selectNodeIds(monitor::hasRestarted),
                cluster.getLayout().getQuorumSize()),
        findRoleRemedy(role, group).orElseGet(() -> describeQuorumRemedy(downIds)));
  }

  /** A member that runs without the role of its group is up, but never answers for the group. */
  private Optional<String> findRoleRemedy(Role role, Group group) {
    List<String> idsWithRole = cluster.getTopology().getNodeIds(role);
    List<String> nodeIds =
        group.selectNodeIds(
            member -> monitor.isUp(member.nodeId()) && !idsWithRole.contains(member.nodeId()));
    return nodeIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Give nodes=%s role=%s again in the cluster file, and stop and start all nodes. Drain a member before it loses that role."
                .formatted(nodeIds, role.name().toLowerCase(Locale.ROOT)));
  }

  private String describeQuorumRemedy(List<String> downIds) {
    return downIds.stream().allMatch(cluster::isDeclaredLost)
        ? "Wait until the restarted nodes have read their disks. If a disk hangs or stays full, or a node's log names an unreadable file, stop its node and run 'sealstore status' again."
        : describeStart(downIds) + describeLossDeclaration();
  }

  /** Returns what the operator must do before the next epoch can start, if anything. */
  Optional<String> findEpochChangeRemedy() {
    if (!planner.canSeal()) {
      return Optional.of("The epoch changes once every group has a recovery quorum.");
    }
    return findMissingSpares()
        .map(_ -> "The epoch changes once enough spare layout nodes run.")
        .or(() ->
            findVacancyRemedy().map(remedy -> "Too few nodes run for the next epoch. " + remedy));
  }

  /** Returns how a group of {@code role} gets another member. */
  String describeVacancyRemedy(Role role) {
    List<String> downIds =
        cluster.getTopology().getNodeIds(role).stream()
            .filter(nodeId -> !monitor.isUp(nodeId))
            .toList();
    return (downIds.isEmpty() ? "Add " : "Start one of nodes=" + downIds + ", or add ")
        + "a node with role="
        + role.name().toLowerCase(Locale.ROOT)
        + " in another failure domain to the cluster file, run 'sealstore reload' and start it.";
  }

  private Optional<String> findVacancyRemedy() {
    return Stream.of(Role.LAYOUT, Role.STORAGE)
        .filter(role -> !planner.canFillGroups(role))
        .map(this::describeVacancyRemedy)
        .reduce((first, second) -> first + " " + second);
  }

  private String describeStart(List<String> nodeIds) {
    List<String> unknownIds = nodeIds.stream().filter(id -> cluster.findNode(id) == null).toList();
    return unknownIds.isEmpty()
        ? "Start nodes=" + nodeIds + "."
        : "Put nodes=%s back into the cluster file, run 'sealstore reload', and start nodes=%s."
            .formatted(unknownIds, nodeIds);
  }

  /** Names the members that all groups wait for, unless their loss would exceed the tolerance. */
  private String describeLossDeclaration() {
    int tolerance = cluster.getLayout().tolerance();
    Predicate<Member> hasFailed =
        member ->
            !monitor.isUp(member.nodeId()) || monitor.getHealth(member.nodeId()).isDiskStalled();
    if (streamGroupsWithoutQuorum()
        .anyMatch(group -> group.selectNodeIds(hasFailed).size() > tolerance)) {
      return "";
    }
    return " If they will not return, run 'sealstore declare-lost --config FILE %s'. %s%s"
        .formatted(
            String.join(" ", listAwaitedNodeIds()),
            DeclareLostRequest.ASSUMPTION,
            findVacancyRemedy()
                .map(remedy ->
                    " That command also needs a replacement, since a group has at least F+1 members. "
                        + remedy)
                .orElse(""));
  }

  private Stream<Group> streamGroupsWithoutQuorum() {
    Layout layout = cluster.getLayout();
    return Stream.concat(
        Stream.of(layout.layoutServers()).filter(_ -> !planner.hasLayoutQuorum()),
        layout.stripes().stream().filter(stripe -> !planner.hasStripeQuorum(stripe)));
  }

  private List<String> listDownIds(Group group) {
    return group.selectNodeIds(member -> !monitor.isUp(member.nodeId()));
  }
}

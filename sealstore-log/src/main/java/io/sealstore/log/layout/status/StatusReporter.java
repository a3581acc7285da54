package io.sealstore.log.layout.status;

import static java.util.stream.Collectors.joining;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.RecoveryQuorum;
import io.sealstore.log.layout.detection.LinkMonitor;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.detection.ProgressMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.log.layout.reconfiguration.EpochLog;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.DeclareLostRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Builds the {@link ClusterStatus}, with the cause and the remedy of each problem. */
public final class StatusReporter {
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final ProgressMonitor progress;
  private final LinkMonitor links;
  private final Planner planner;
  private final EpochLog epochLog;
  private final Supplier<Optional<Problem>> refusalSupplier;

  public StatusReporter(
      ClusterView cluster,
      NodeMonitor monitor,
      ProgressMonitor progress,
      LinkMonitor links,
      Planner planner,
      EpochLog epochLog,
      Supplier<Optional<Problem>> refusalSupplier) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.progress = progress;
    this.links = links;
    this.planner = planner;
    this.epochLog = epochLog;
    this.refusalSupplier = refusalSupplier;
  }

  public ClusterStatus createStatus() {
    Layout layout = cluster.getLayout();
    List<Problem> problems = new ArrayList<>();
    refusalSupplier.get().ifPresent(problems::add);
    boolean isFullyReplicated = false;
    boolean isAvailable = false;
    if (layout.isBootstrapped()) {
      addLogOutages(layout, problems);
      addServingOutages(problems);
      addIncompleteRestore(problems);
      if (problems.isEmpty() && progress.isOutage()) {
        problems.add(describeInterruption(layout, "no gateway completes requests"));
      }
      isAvailable = problems.isEmpty();
      int outageCount = problems.size();
      addReplicationProblems(layout, problems);
      isFullyReplicated = problems.size() == outageCount;
      addUnavailableGateways(problems);
      addCutLinks(isAvailable, problems);
      addMissingStripes(layout, problems);
      addFullReaders(problems);
    } else {
      problems.add(
          new Problem(
              "The cluster is not bootstrapped.",
              "Bootstrap a new cluster with 'sealstore bootstrap'. For an existing one, start its layout servers with their original disks."));
    }
    addFullLayoutServers(problems);
    List<NodeStatus> nodes =
        cluster.getTopology().nodes().stream()
            .map(node -> monitor.getNodeStatus(node.id()))
            .toList();
    long trimOffset =
        nodes.stream()
            .mapToLong(node -> node.health().trimOffset())
            .reduce(layout.trimOffset(), Math::max);
    return new ClusterStatus(
        layout,
        isAvailable,
        isFullyReplicated,
        progress.getWatermark(),
        trimOffset,
        nodes,
        epochLog.getChanges(),
        problems);
  }

  private void addLogOutages(Layout layout, List<Problem> problems) {
    int previousCount = problems.size();
    for (int index = 0; index < layout.stripes().size(); index++) {
      Group stripe = layout.stripes().get(index);
      if (!planner.hasStripeQuorum(stripe)) {
        problems.add(describeMissingQuorum("Stripe " + index, stripe));
      } else if (!planner.hasDiskSpace(stripe)) {
        problems.add(
            new Problem(
                "In stripe "
                    + index
                    + ", the disks of nodes="
                    + selectNodeIds(
                        stripe, member -> monitor.getHealth(member.nodeId()).isDiskFull())
                    + " are full.",
                "Commits other than deletes are refused until the automatic checkpoint has trimmed the log. If the disks stay full, the data no longer fits or another program uses the space. Then delete records, or add disk space or spare storage nodes with larger disks."));
      }
    }
    List<String> sequencerIds = cluster.getTopology().getNodeIds(Role.SEQUENCER);
    if (sequencerIds.stream().noneMatch(monitor::isUp)) {
      problems.add(new Problem("No sequencer is up.", "Start one of nodes=" + sequencerIds + "."));
    }
    if (problems.size() == previousCount) {
      findInterruption(layout)
          .ifPresent(reason -> problems.add(describeInterruption(layout, reason)));
    }
  }

  /** Unlike a controller, the status does not wait until f+1 layout servers suspect a node. */
  private Optional<String> findInterruption(Layout layout) {
    boolean isEveryRoleUp =
        monitor.isUp(layout.sequencer())
            && layout.stripes().stream()
                .allMatch(stripe ->
                    selectNodeIds(stripe, monitor::isUp).size() >= layout.getQuorumSize());
    return planner
        .findOutage()
        .or(() ->
            isEveryRoleUp ? Optional.empty() : Optional.of("members are down or have restarted"));
  }

  private Problem describeInterruption(Layout layout, String reason) {
    return new Problem(
        "No commit succeeds in epoch=" + layout.epoch() + ": " + reason + ".",
        planner.hasLayoutQuorum()
            ? "Wait for the automatic epoch change. If none follows, check the network and the disks of the members."
            : "Start the layout servers that are down, so that the epoch can change.");
  }

  private void addServingOutages(List<Problem> problems) {
    Topology topology = cluster.getTopology();
    Map<Integer, List<String>> readerIdsByShard = new TreeMap<>();
    List<BucketRange> servedRanges =
        topology.getNodeIds(Role.READER).stream()
            .filter(monitor::isUp)
            .map(monitor::getHealth)
            .filter(Health::isReaderServing)
            .map(Health::readerBuckets)
            .toList();
    for (Topology.Node reader : topology.getNodes(Role.READER)) {
      readerIdsByShard.computeIfAbsent(reader.shard(), _ -> new ArrayList<>()).add(reader.id());
    }
    readerIdsByShard.forEach((shard, readerIds) -> {
      if (!BucketRange.ofShard(shard, topology.shardCount()).isCoveredBy(servedRanges)) {
        problems.add(
            new Problem(
                "No reader of shard=" + shard + " is serving.",
                readerIds.stream().anyMatch(monitor::isUp)
                    ? "Wait until one of nodes="
                        + readerIds
                        + " has restored its state and caught up."
                    : "Start one of nodes=" + readerIds + "."));
      }
    });
    List<String> gatewayIds = topology.getNodeIds(Role.GATEWAY);
    if (!gatewayIds.isEmpty() && gatewayIds.stream().noneMatch(monitor::isUp)) {
      problems.add(new Problem("No gateway is up.", "Start one of nodes=" + gatewayIds + "."));
    }
  }

  private void addUnavailableGateways(List<Problem> problems) {
    List<String> gatewayIds = progress.listUnavailableGatewayIds();
    if (!gatewayIds.isEmpty()) {
      problems.add(
          new Problem(
              "Gateway nodes=" + gatewayIds + " complete no requests, so their clients use others.",
              "Check their links to the sequencer, the storage nodes and the readers."));
    }
  }

  private void addCutLinks(boolean isAvailable, List<Problem> problems) {
    Set<String> cutLinks = links.listCutLinks(/* includesSilentNodes= */ !isAvailable);
    if (!cutLinks.isEmpty()) {
      problems.add(
          new Problem(
              "Messages get no answer on links=" + cutLinks + ".",
              "If both nodes of a link run, repair the network between them."));
    }
  }

  private void addFullReaders(List<Problem> problems) {
    List<String> fullIds = selectLiveNodeIds(Role.READER, Health::isMemoryFull);
    if (!fullIds.isEmpty()) {
      problems.add(
          new Problem(
              "The records of reader nodes="
                  + fullIds
                  + " exceed their memory limit, so puts into their shards are refused.",
              "Add shards, give these nodes more memory, or delete records or idempotency keys in transactions without puts. If replay_counter_bytes exceeds reader_counter_limit_bytes, give the readers more heap or bring counters to 0."));
    }
  }

  private void addFullLayoutServers(List<Problem> problems) {
    List<String> fullIds = selectLiveNodeIds(Role.LAYOUT, Health::isLayoutDiskFull);
    if (!fullIds.isEmpty()) {
      problems.add(
          new Problem(
              "The disks of layout server nodes=" + fullIds + " are full, so they do not vote.",
              "Free some space in their data directories. They continue without a restart."));
    }
  }

  private List<String> selectLiveNodeIds(Role role, Predicate<Health> isSelected) {
    return cluster.getTopology().getNodeIds(role).stream()
        .filter(nodeId -> monitor.isUp(nodeId) && isSelected.test(monitor.getHealth(nodeId)))
        .toList();
  }

  private void addIncompleteRestore(List<Problem> problems) {
    if (!selectLiveNodeIds(Role.READER, Health::hasIncompleteRestore).isEmpty()) {
      problems.add(
          new Problem(
              "The cluster holds an incomplete restore, and refuses reads.",
              "Wait for 'sealstore restore'. If none is running, restore into a new, empty cluster."));
    }
  }

  private void addReplicationProblems(Layout layout, List<Problem> problems) {
    if (planner.hasLayoutQuorum()) {
      addGroupProblem("The layout group", layout.layoutServers(), Health::storedEpoch, problems);
    } else {
      problems.add(describeMissingQuorum("The layout group", layout.layoutServers()));
    }
    for (int index = 0; index < layout.stripes().size(); index++) {
      addMissingEntry(index, layout.stripes().get(index), problems);
      addGroupProblem(
          "Stripe " + index, layout.stripes().get(index), Health::repairedEpoch, problems);
    }
  }

  /** Members repair each other up to the first offset that all of them lack. */
  private void addMissingEntry(int stripeIndex, Group stripe, List<Problem> problems) {
    List<Long> offsets =
        stripe.getNodeIds().stream()
            .map(nodeId -> monitor.getHealth(nodeId).missingOffset())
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

  private void addMissingStripes(Layout layout, List<Problem> problems) {
    int stripeCount = cluster.getTopology().stripeCount();
    if (layout.stripes().size() < stripeCount) {
      problems.add(
          new Problem(
              "The log has %s of the configured stripeCount=%s stripes."
                  .formatted(layout.stripes().size(), stripeCount),
              "Start %s spare storage nodes in distinct failure domains for each missing stripe."
                  .formatted(2 * layout.tolerance() + 1)));
    }
  }

  private void addGroupProblem(
      String groupName,
      Group group,
      ToLongFunction<Health> getRepairedEpoch,
      List<Problem> problems) {
    Layout layout = cluster.getLayout();
    int fullSize = 2 * layout.tolerance() + 1;
    List<String> liveIds = selectNodeIds(group, monitor::isUp);
    List<String> unrepairedIds =
        selectNodeIds(
            group,
            member ->
                getRepairedEpoch.applyAsLong(monitor.getHealth(member.nodeId())) < layout.epoch());
    if (liveIds.size() < fullSize) {
      problems.add(
          new Problem(
              "%s has %s of %s live members: nodes=%s."
                  .formatted(groupName, liveIds.size(), fullSize, liveIds),
              canChangeEpoch()
                  ? "Start the nodes that are down, or add a node in another failure domain to the cluster file, run 'sealstore reload' and start it."
                  : "Start the nodes that are down. A new node cannot join while a group has no quorum."));
    } else if (!unrepairedIds.isEmpty()) {
      problems.add(
          new Problem(
              groupName + " is being repaired or verified on nodes=" + unrepairedIds + ".",
              "Wait until they have read their disks and copied what they lack."));
    }
  }

  private boolean canChangeEpoch() {
    return planner.hasLayoutQuorum()
        && cluster.getLayout().stripes().stream().allMatch(planner::hasStripeQuorum);
  }

  private Problem describeMissingQuorum(String groupName, Group group) {
    List<String> downIds = selectNodeIds(group, member -> !monitor.isUp(member.nodeId()));
    List<String> restartedIds = selectNodeIds(group, monitor::hasRestarted);
    return new Problem(
        "%s has no recovery quorum: downNodes=%s, restartedNodes=%s. It needs %s members that have not restarted, or all members."
            .formatted(groupName, downIds, restartedIds, cluster.getLayout().getQuorumSize()),
        downIds.isEmpty()
            ? "Wait until the restarted nodes have read their disks."
            : "Start nodes=" + downIds + "." + describeLossDeclaration());
  }

  /** Names the members that all groups wait for, unless their loss would exceed the tolerance. */
  private String describeLossDeclaration() {
    Layout layout = cluster.getLayout();
    List<List<String>> downIdsByGroup =
        Stream.concat(
                Stream.of(layout.layoutServers()).filter(_ -> !planner.hasLayoutQuorum()),
                layout.stripes().stream().filter(stripe -> !planner.hasStripeQuorum(stripe)))
            .map(group -> selectNodeIds(group, member -> !monitor.isUp(member.nodeId())))
            .toList();
    if (downIdsByGroup.stream().anyMatch(nodeIds -> nodeIds.size() > layout.tolerance())) {
      return "";
    }
    return " If they will not return, run 'sealstore declare-lost --config FILE %s'. %s"
        .formatted(
            downIdsByGroup.stream().flatMap(List::stream).distinct().collect(joining(" ")),
            DeclareLostRequest.ASSUMPTION);
  }

  private static List<String> selectNodeIds(Group group, Predicate<Member> isSelected) {
    return group.members().stream().filter(isSelected).map(Member::nodeId).toList();
  }
}

package io.sealstore.log.layout.status;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.LagDetector;
import io.sealstore.log.layout.detection.LinkMonitor;
import io.sealstore.log.layout.detection.NodeClassifier;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.log.layout.detection.ProgressMonitor;
import io.sealstore.log.layout.placement.Planner;
import io.sealstore.log.layout.placement.StripeRemoval;
import io.sealstore.log.layout.reconfiguration.EpochLog;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.CutLink;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Succession;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Builds the {@link ClusterStatus}, with the cause and the remedy of each problem. */
public final class StatusReporter {
  private static final String ADDRESS_REMEDY =
      "Check their address in the cluster file, their firewall and their limit of open files.";

  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final ProgressMonitor progress;
  private final LinkMonitor links;
  private final LagDetector lags;
  private final NodeContext context;
  private final NodeClassifier classifier;
  private final EpochLog epochLog;
  private final TrimLeases leases;
  private final Supplier<Optional<Problem>> refusalSupplier;

  public StatusReporter(
      NodeContext context,
      ClusterView cluster,
      NodeMonitor monitor,
      ProgressMonitor progress,
      LinkMonitor links,
      LagDetector lags,
      NodeClassifier classifier,
      EpochLog epochLog,
      TrimLeases leases,
      Supplier<Optional<Problem>> refusalSupplier) {
    this.cluster = cluster;
    this.monitor = monitor;
    this.progress = progress;
    this.links = links;
    this.context = context;
    this.classifier = classifier;
    this.lags = lags;
    this.epochLog = epochLog;
    this.leases = leases;
    this.refusalSupplier = refusalSupplier;
  }

  public ClusterStatus createStatus() {
    var planner = new Planner(classifier.classifyNodes());
    var quorums = new QuorumReporter(cluster, monitor, planner);
    var redundancy = new RedundancyReporter(context, cluster, monitor, lags, planner, quorums);
    Layout layout = cluster.getLayout();
    List<Problem> problems = new ArrayList<>();
    refusalSupplier.get().ifPresent(problems::add);
    boolean isRefused = !problems.isEmpty();
    boolean isFullyReplicated = false;
    boolean isAvailable = false;
    if (layout.isBootstrapped()) {
      Problem.findExclusion(layout.history()).ifPresent(problems::add);
      addLogOutages(planner, quorums, problems);
      addServingOutages(problems);
      addIncompleteRestore(problems);
      if (!cluster.getRoleLease().isValid()) {
        problems.add(Problem.ofUnconfirmedRole(layout.getReplication().listStandbys()));
      }
      isAvailable = problems.isEmpty();
      if (isAvailable && progress.isOutage()) {
        problems.add(describeStall(quorums, layout));
        isAvailable = progress.isAwaitingOnlySlowDisks();
      }
      List<Problem> redundancyProblems = redundancy.listProblems(isRefused);
      isFullyReplicated = redundancyProblems.isEmpty();
      addImpairedNodes(problems);
      addCutLinks(isAvailable, problems);
      problems.addAll(redundancyProblems);
      problems.addAll(DomainReporter.listProblems(cluster.getTopology()));
      problems.addAll(createClockReport().listProblems());
      addUnavailableGateways(problems);
      addStripeCountMismatch(planner, problems);
      addFullReaders(problems);
      leases.findAbsentStandby().ifPresent(problems::add);
      Succession succession = layout.getReplication().succession();
      if (succession.hasPreviousStandby()) {
        problems.add(Problem.ofUnfinishedReplacement(succession.previousStandby()));
      }
      cluster
          .getAmendments()
          .findRequestedRole(layout)
          .ifPresent(role -> problems.add(Problem.ofUndecidedRole(role, layout.epoch())));
    } else {
      problems.add(
          new Problem(
              "The cluster is not bootstrapped.",
              "Bootstrap a new cluster with 'sealstore bootstrap'. For an existing one, start its layout servers with their original disks."));
    }
    addFullLayoutServers(problems);
    List<NodeStatus> nodes =
        monitor.listExpectedNodeIds().stream()
            .map(nodeId -> monitor.getNodeStatus(nodeId).withHealth(lags.getVerifiedHealth(nodeId)))
            .toList();
    long trimOffset =
        nodes.stream()
            .mapToLong(node -> node.health().storage().trimOffset())
            .reduce(layout.trimOffset(), Math::max);
    return new ClusterStatus(
        layout.withHistory(layout.history().withoutKeys()),
        isAvailable,
        isFullyReplicated,
        progress.getWatermark(),
        trimOffset,
        nodes,
        epochLog.getChanges(),
        quorums.listAwaitedNodeIds(),
        links.listCutLinks(),
        problems);
  }

  private void addLogOutages(Planner planner, QuorumReporter quorums, List<Problem> problems) {
    Layout layout = cluster.getLayout();
    for (int index = 0; index < layout.stripes().size(); index++) {
      Group stripe = layout.stripes().get(index);
      List<String> fullIds =
          stripe.selectNodeIds(member ->
              monitor.isUp(member.nodeId())
                  && monitor.getHealth(member.nodeId()).storage().isDiskFull());
      if (!planner.hasStripeQuorum(stripe)) {
        problems.add(quorums.describeMissingQuorum("Stripe " + index, Role.STORAGE, stripe));
      } else if (!fullIds.isEmpty() && !planner.getState().hasDiskSpace(stripe)) {
        problems.add(
            new Problem(
                "In stripe " + index + ", the disks of nodes=" + fullIds + " are full.",
                planner.lacksSpaceForCopies()
                    ? "They are too full even for deletes or an epoch change, so a failover can stop reads too. Free or add space on them, or add spare storage nodes."
                    : "Commits other than deletes are refused until the automatic checkpoint has trimmed the log. If the disks stay full, the data no longer fits or another program uses the space. Then delete records, or add disk space or spare storage nodes with larger disks."));
      }
    }
    List<String> sequencerIds = cluster.getTopology().getNodeIds(Role.SEQUENCER);
    if (sequencerIds.stream().noneMatch(monitor::isUp)) {
      problems.add(new Problem("No sequencer is up.", "Start one of nodes=" + sequencerIds + "."));
    }
    if (problems.isEmpty()) {
      findInterruption(planner, layout)
          .ifPresent(reason -> problems.add(describeInterruption(quorums, layout, reason)));
    }
  }

  /** Unlike a controller, the status does not wait until f+1 layout servers suspect a node. */
  private Optional<String> findInterruption(Planner planner, Layout layout) {
    boolean isEveryRoleUp =
        monitor.isUp(layout.sequencer())
            && layout.stripes().stream()
                .allMatch(
                    stripe -> stripe.selectNodeIds(monitor::isUp).size() >= layout.getQuorumSize());
    boolean isEveryStripeFollowing =
        layout.stripes().stream()
            .allMatch(stripe ->
                stripe.selectNodeIds(member -> !lags.isReplicaLagging(member.nodeId())).size()
                    >= layout.getQuorumSize());
    if (planner.findOutage().isPresent()) {
      return planner.findOutage();
    }
    if (!isEveryRoleUp) {
      return Optional.of("members are down or have restarted");
    }
    return isEveryStripeFollowing
        ? Optional.empty()
        : Optional.of("too few replicas hear the sequencer");
  }

  private Problem describeStall(QuorumReporter quorums, Layout layout) {
    if (!progress.isAwaitingDisks()) {
      return describeInterruption(quorums, layout, "no gateway completes requests");
    }
    List<String> busyIds =
        selectLiveNodeIds(
            Role.STORAGE, health -> health.isDiskBusy() || health.storage().isDiskSlow());
    return new Problem(
        "Commits wait for the disks of "
            + (busyIds.isEmpty() ? "the replicas" : "nodes=" + busyIds)
            + ".",
        "Repair these disks, and start the storage nodes that are down, or a spare one.");
  }

  private Problem describeInterruption(QuorumReporter quorums, Layout layout, String reason) {
    return new Problem(
        "No commit succeeds in epoch=" + layout.epoch() + ": " + reason + ".",
        quorums
            .findEpochChangeRemedy()
            .orElse(
                "Wait for the automatic epoch change. If none follows, check the network and the disks of the members."));
  }

  private void addServingOutages(List<Problem> problems) {
    Topology topology = cluster.getTopology();
    Map<Integer, List<String>> readerIdsByShard = new TreeMap<>();
    List<BucketRange> servedRanges =
        topology.getNodeIds(Role.READER).stream()
            .filter(monitor::isUp)
            .map(lags::getVerifiedHealth)
            .filter(report -> report.reader().isReaderServing())
            .map(report -> report.reader().readerBuckets())
            .toList();
    for (Topology.Node reader : topology.getNodes(Role.READER)) {
      readerIdsByShard.computeIfAbsent(reader.shard(), _ -> new ArrayList<>()).add(reader.id());
    }
    readerIdsByShard.forEach((shard, readerIds) -> {
      if (!BucketRange.ofShard(shard, topology.shardCount()).isCoveredBy(servedRanges)) {
        problems.add(
            new Problem(
                "No reader of shard=" + shard + " is serving.",
                selectReaderRemedy(readerIds, BucketRange.ofShard(shard, topology.shardCount()))));
      }
    });
    List<String> gatewayIds = topology.getNodeIds(Role.GATEWAY);
    if (!gatewayIds.isEmpty() && gatewayIds.stream().noneMatch(monitor::isUp)) {
      problems.add(new Problem("No gateway is up.", "Start one of nodes=" + gatewayIds + "."));
    } else if (!gatewayIds.isEmpty()
        && gatewayIds.stream().filter(monitor::isUp).noneMatch(monitor::isReachable)) {
      problems.add(new Problem("No gateway accepts connections.", ADDRESS_REMEDY));
    }
  }

  private String selectReaderRemedy(List<String> readerIds, BucketRange buckets) {
    List<String> runningIds = readerIds.stream().filter(monitor::isUp).toList();
    if (runningIds.isEmpty()) {
      return "Start one of nodes=" + readerIds + ".";
    }
    boolean haveFormerBuckets =
        runningIds.stream()
            .map(monitor::getHealth)
            .allMatch(health ->
                health.reader().isReaderServing()
                    && !health.reader().readerBuckets().equals(buckets));
    return haveFormerBuckets
        ? "Its readers still hold their former buckets. Run 'sealstore restart %s'."
            .formatted(String.join(" ", runningIds))
        : "Unless another problem names them, wait until one of nodes=%s has restored its state and caught up."
            .formatted(readerIds);
  }

  private void addImpairedNodes(List<Problem> problems) {
    List<String> nodeIds = cluster.getTopology().nodes().stream().map(Topology.Node::id).toList();
    List<String> stalledIds =
        nodeIds.stream()
            .filter(id -> monitor.isUp(id) && monitor.getHealth(id).isDiskStalled())
            // Their writes wait for space.
            .filter(id -> !monitor.getHealth(id).layout().isLayoutDiskFull())
            .toList();
    if (!stalledIds.isEmpty()) {
      problems.add(
          new Problem(
              "The disks of nodes=" + stalledIds + " hang, so they count as failed members.",
              "Repair the disks, and the nodes continue without a restart. Otherwise stop and replace them."));
    }
    List<String> slowIds = selectLiveNodeIds(Role.STORAGE, report -> report.storage().isDiskSlow());
    if (!slowIds.isEmpty()) {
      problems.add(
          new Problem(
              "The disks of nodes=" + slowIds + " keep taking over 1 s for a write.",
              "Repair the disks, or start a spare storage node, which replaces such a member."));
    }
    List<String> unreachableIds = nodeIds.stream().filter(id -> !monitor.isReachable(id)).toList();
    if (!unreachableIds.isEmpty()) {
      problems.add(
          new Problem(
              "The nodes=" + unreachableIds + " send heartbeats, but accept no connections.",
              ADDRESS_REMEDY));
    }
    List<String> laggingIds = nodeIds.stream().filter(lags::isLagging).toList();
    if (!laggingIds.isEmpty()) {
      problems.add(
          new Problem(
              "The nodes=" + laggingIds + " run, but do not follow the log.",
              "Repair the network between them and the sequencer, node=%s. If it works, restart them."
                  .formatted(cluster.getLayout().sequencer().nodeId())));
    }
  }

  ClockReport createClockReport() {
    List<NodeStatus> nodes =
        cluster.getTopology().nodes().stream()
            .map(node -> monitor.getNodeStatus(node.id()))
            .toList();
    return new ClockReport(cluster.getTopology(), cluster.getLayout(), nodes);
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

  /** A single failed test may be due to load, so it is named only as the cause of a stall. */
  private void addCutLinks(boolean isAvailable, List<Problem> problems) {
    List<CutLink> cutLinks = new ArrayList<>(links.listCutLinks());
    if (!isAvailable || !progress.listUnavailableGatewayIds().isEmpty()) {
      cutLinks.addAll(links.listSuspectedLinks(/* includesSilentNodes= */ !isAvailable));
    }
    if (!cutLinks.isEmpty()) {
      problems.add(Problem.ofCutLinks(cutLinks));
    }
  }

  private void addFullReaders(List<Problem> problems) {
    List<String> fullIds = selectLiveNodeIds(Role.READER, report -> report.reader().isMemoryFull());
    if (!fullIds.isEmpty()) {
      problems.add(
          new Problem(
              "The records of reader nodes="
                  + fullIds
                  + " exceed their memory limit and cannot be evicted, so puts into their shards are refused.",
              "Add shards, give these nodes more memory, or delete records or idempotency keys in transactions without puts. If replay_counter_bytes exceeds reader_counter_limit_bytes, give the readers more heap or bring counters to 0."));
    }
  }

  private void addFullLayoutServers(List<Problem> problems) {
    List<String> fullIds =
        selectLiveNodeIds(Role.LAYOUT, report -> report.layout().isLayoutDiskFull());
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
    if (!selectLiveNodeIds(Role.READER, report -> report.reader().hasIncompleteRestore())
        .isEmpty()) {
      problems.add(
          new Problem(
              "The cluster holds an incomplete restore, and refuses reads.",
              "Wait for 'sealstore restore'. If none is running, restore again, into a new cluster"
                  + " if version 0.1.0 began the restore."));
    }
  }

  private void addStripeCountMismatch(Planner planner, List<Problem> problems) {
    Layout layout = cluster.getLayout();
    int stripeCount = cluster.getTopology().stripeCount();
    if (layout.stripes().size() < stripeCount) {
      problems.add(
          new Problem(
              "The log has %s of the configured stripeCount=%s stripes."
                  .formatted(layout.stripes().size(), stripeCount),
              "Start %s spare storage nodes in distinct failure domains for each missing stripe."
                  .formatted(2 * layout.tolerance() + 1)));
    } else if (layout.stripes().size() > stripeCount) {
      problems.add(
          new Problem(
              "The log still has %s stripes, more than the configured stripeCount=%s."
                  .formatted(layout.stripes().size(), stripeCount),
              new StripeRemoval(planner.getState())
                  .findRemedy()
                  .orElse("Wait for the automatic epoch change.")));
    }
  }
}

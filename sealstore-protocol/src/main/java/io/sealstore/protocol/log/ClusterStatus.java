package io.sealstore.protocol.log;

import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The state of the cluster as one layout server sees it.
 *
 * @param isAvailable whether transactions can commit and every shard can be read
 * @param isFullyReplicated whether every group has 2f+1 live named members, all of them repaired
 * @param watermark the lowest unreleased offset
 * @param trimOffset lower offsets are trimmed
 * @param nodes every configured node, in the order of the configuration
 * @param epochChanges the most recent ones that this layout server knows, oldest first
 * @param awaitedNodeIds the members that are down in groups without a recovery quorum
 * @param cutLinks the links between running nodes that have answered no test for seconds
 * @param problems why the cluster is not available or not fully replicated, most severe first
 */
public record ClusterStatus(
    Layout layout,
    boolean isAvailable,
    boolean isFullyReplicated,
    long watermark,
    long trimOffset,
    List<NodeStatus> nodes,
    List<EpochChange> epochChanges,
    List<String> awaitedNodeIds,
    List<CutLink> cutLinks,
    List<Problem> problems) {
  /** Orders the reports of several layout servers, with the most recent and complete one last. */
  private static final Comparator<ClusterStatus> BY_RECENCY =
      Comparator.<ClusterStatus>comparingLong(status -> status.layout().epoch())
          .thenComparingLong(status -> status.nodes().stream().filter(NodeStatus::isUp).count())
          .thenComparing(ClusterStatus::isAvailable)
          // Only a restarted server knows for which spares it waits.
          .thenComparingInt(status -> status.awaitedNodeIds().size())
          .thenComparingLong(ClusterStatus::watermark);

  /**
   * Returns the most recent report of the current log: one that is available, or else that of most
   * reports. A former log usually has the higher epoch.
   */
  public static Optional<ClusterStatus> selectNewest(Stream<ClusterStatus> reports) {
    Comparator<List<ClusterStatus>> byCredibility =
        Comparator.<List<ClusterStatus>, Boolean>comparing(
                group -> group.get(0).layout().isBootstrapped())
            .thenComparing(group -> group.stream().anyMatch(ClusterStatus::isAvailable))
            .thenComparingInt(List::size);
    return reports
        .collect(Collectors.groupingBy(report -> report.layout().logId()))
        .values()
        .stream()
        .max(byCredibility)
        .flatMap(group -> group.stream().max(BY_RECENCY));
  }

  /**
   * Returns {@link #problems}, followed by the nodes that do no work although the cluster can do
   * without them. The cluster is healthy if there is none.
   */
  public List<Problem> listAllProblems() {
    List<Problem> allProblems = new ArrayList<>(problems);
    findMirror().ifPresent(mirror -> allProblems.addAll(mirror.problems()));
    List<String> downIds = selectNodeIds(node -> !node.isUp());
    if (!downIds.isEmpty()) {
      allProblems.add(
          new Problem(
              "No heartbeat arrives from nodes=" + downIds + ".",
              "Start them. If they run, check their logs and their network."));
    }
    List<String> readerIds =
        selectNodeIds(node ->
            node.isUp()
                && !node.health().reader().readerBuckets().equals(BucketRange.NONE)
                && !node.health().reader().isReaderServing());
    if (!readerIds.isEmpty()) {
      allProblems.add(
          new Problem(
              "The reader nodes=" + readerIds + " are not serving.",
              "Unless another problem names them, wait until they have restored their state and caught up."));
    }
    return allProblems;
  }

  /** Returns what the sequencer of a standby has reported in this epoch. */
  public Optional<MirrorHealth> findMirror() {
    return nodes.stream()
        .filter(node ->
            node.isUp()
                && node.epoch() == layout.epoch()
                && node.member().equals(layout.sequencer()))
        .map(node -> node.health().sequencer().mirror())
        .filter(mirror -> layout.getReplication().mode() == Replication.Mode.STANDBY)
        .findFirst();
  }

  private List<String> selectNodeIds(Predicate<NodeStatus> isSelected) {
    return nodes.stream().filter(isSelected).map(node -> node.member().nodeId()).toList();
  }

  /**
   * The last heartbeat of one node.
   *
   * @param member the incarnation is 0 if the node has sent no heartbeat
   * @param isReachable false if the node is up, but does not answer at its address
   * @param silenceMillis the age of the heartbeat, or -1 if there is none
   * @param epoch the newest epoch that the node knows
   * @param health without the node's claims to be current that the layout server has refuted
   */
  public record NodeStatus(
      Member member,
      boolean isUp,
      boolean isReachable,
      long silenceMillis,
      long epoch,
      Health health,
      @Since(value = 6, isIgnorable = true) boolean hasStorageRole) {
    /** Creates the status of a node whose roles are unknown. */
    public NodeStatus(
        Member member,
        boolean isUp,
        boolean isReachable,
        long silenceMillis,
        long epoch,
        Health health) {
      this(member, isUp, isReachable, silenceMillis, epoch, health, /* hasStorageRole= */ false);
    }

    public NodeStatus withHealth(Health newHealth) {
      return new NodeStatus(
          member, isUp, isReachable, silenceMillis, epoch, newHealth, hasStorageRole);
    }
  }

  /** Two nodes between which messages get no answer. */
  public record CutLink(String firstNodeId, String secondNodeId) {
    /** Returns the same link for either order of the arguments. */
    public static CutLink of(String nodeId, String otherId) {
      return nodeId.compareTo(otherId) < 0
          ? new CutLink(nodeId, otherId)
          : new CutLink(otherId, nodeId);
    }

    @Override
    public String toString() {
      return firstNodeId + "<->" + secondNodeId;
    }
  }

  /** The start of {@code epoch}, {@code ageMillis} ago. */
  public record EpochChange(long epoch, long ageMillis, String reason) {}

  /** A fault and what an operator can do about it, as sentences. */
  public record Problem(String cause, String remedy) {
    /** Returns the problem of a cluster file whose {@code tolerance} is not that of the log. */
    public static Optional<Problem> findToleranceMismatch(int tolerance, Layout layout) {
      return !layout.isBootstrapped() || tolerance == layout.tolerance()
          ? Optional.empty()
          : Optional.of(
              new Problem(
                  "The cluster file has tolerance=%s, but the log has tolerance=%s, which cannot change."
                      .formatted(tolerance, layout.tolerance()),
                  "Set tolerance = %s, and stop and start each node that runs with another value. For another tolerance, restore a backup into a new cluster."
                      .formatted(layout.tolerance())));
    }

    /** Returns why {@code history} makes the gateways refuse all clients, if it does. */
    public static Optional<Problem> findExclusion(LogHistory history) {
      if (history.replication().equals(Replication.UNPAIRED_STANDBY)) {
        return Optional.of(
            new Problem(
                "The cluster was bootstrapped as a standby, and has no primary yet.",
                "Run 'sealstore standby start'."));
      }
      if (history.replication().mode() == Replication.Mode.DEPOSED) {
        return Optional.of(
            new Problem(
                "The cluster is deposed, and refuses all transactions: clusterId=%s has become the primary by force."
                    .formatted(history.replication().peer().clusterId()),
                "Save its lost commits with 'sealstore standby export-lost'. Then create it anew with 'bootstrap --for-standby', and run 'sealstore standby start'."));
      }
      if (history.hasLoss()) {
        return Optional.of(
            new Problem(
                "Acknowledged commits are lost, so the cluster refuses all transactions: a client or backup has witnessed position=%s, which the log lacks. More disks than the tolerance were rolled back, declared lost or have ignored an fsync."
                    .formatted(Position.getSnapshotAt(history.lostWitness().offset())),
                "Stop all nodes and start the layout and storage nodes with their original disks, or restore a backup into a new cluster, or continue without those commits with 'sealstore accept-loss'."));
      }
      return history.awaitsRestore()
          ? Optional.of(
              new Problem(
                  "The cluster was bootstrapped for a restore, and refuses all transactions.",
                  "Run 'sealstore restore'."))
          : Optional.empty();
    }

    /** Returns the problem of a request for {@code role} in an {@code epoch} that has not ended. */
    public static Problem ofUndecidedRole(Replication role, long epoch) {
      return new Problem(
          "A request for mode=%s in term=%s is undecided until epoch=%s has ended."
              .formatted(role.mode(), role.term(), epoch),
          "Repair what prevents an epoch change, and then check the mode. After 'standby promote --force', keep the other cluster stopped until then.");
    }

    /** Returns the problem of a primary that still needs the confirmations of {@code previous}. */
    public static Problem ofUnfinishedReplacement(RemoteCluster previous) {
      return new Problem(
          "The replacement of the standby clusterId=%s is unfinished, so a restart of all layout servers needs that cluster too."
              .formatted(previous.clusterId()),
          "Wait for 'sealstore standby start', or run it again.");
    }

    /** Returns the problem of a primary that one of {@code standbys} may have replaced. */
    public static Problem ofUnconfirmedRole(List<RemoteCluster> standbys) {
      return new Problem(
          "The layout servers have restarted or paused, and the cluster refuses all transactions until its standby, clusterId=%s, confirms that it was not promoted."
              .formatted(
                  String.join(" and ", standbys.stream().map(RemoteCluster::clusterId).toList())),
          "Start the standby, or repair the link to it. Only if it was not promoted and cannot answer, run 'sealstore standby stop'.");
    }

    public static Problem ofCutLinks(List<CutLink> links) {
      return new Problem(
          "Messages get no answer on links="
              + links.stream().map(CutLink::toString).distinct().sorted().toList()
              + ".",
          "If both nodes of a link run, repair the network between them.");
    }

    /** Returns the only problem that is known without a status. */
    public static Problem ofSilentLayoutServers(List<String> nodeIds, String detail) {
      return new Problem(
          "No layout server answers: " + detail + ".",
          "Start nodes="
              + nodeIds
              + " with 'sealstore server' or 'sealstore local start', and check that this cluster file is theirs.");
    }
  }
}

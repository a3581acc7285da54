package io.sealstore.tools.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.sealstore.Position;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.MirrorHealth;
import io.sealstore.protocol.log.Replication;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code sealstore status}. The component names are its JSON keys, and positions are
 * {@link Position#value}s.
 *
 * @param epoch 0 if no layout server that knows a layout has answered
 * @param clusterVersion likewise
 * @param namedFeeds null if no reader has reported them
 */
public record StatusReport(
    long epoch,
    int clusterVersion,
    @Nullable Pairing replication,
    boolean available,
    boolean fullyReplicated,
    @Nullable String sequencer,
    long releasedPosition,
    long trimPosition,
    List<Node> nodes,
    List<Problem> problems,
    List<EpochChange> epochChanges,
    @Nullable FeedReport namedFeeds) {

  /** Returns whether there is no problem. A node that has not answered is one. */
  @JsonProperty
  public boolean isHealthy() {
    return problems.isEmpty();
  }

  /** Returns the address of the status page on a node that is up, if one serves HTTP. */
  @JsonProperty
  public @Nullable String getStatusPageUrl() {
    return nodes.stream()
        .filter(node -> node.up() && node.httpUrl() != null)
        .map(node -> node.httpUrl() + "/")
        .findFirst()
        .orElse(null);
  }

  /**
   * The part of the cluster in a pair.
   *
   * @param mode {@code primary}, {@code standby} or {@code deposed}
   * @param peer the cluster id of the other cluster, if there is one
   * @param lagMillis how far a standby is behind, if its sequencer has reported that
   * @param primaryPosition the last position of which a standby has heard
   */
  public record Pairing(
      String mode,
      long term,
      @Nullable String peer,
      @Nullable Long lagMillis,
      @Nullable Long primaryPosition) {
    static Pairing of(ClusterStatus status) {
      Replication replication = status.layout().getReplication();
      Optional<MirrorHealth> mirror =
          status.findMirror().filter(health -> health.primaryWatermark() > 0);
      return new Pairing(
          replication.mode().name().toLowerCase(Locale.ROOT),
          replication.term(),
          replication.hasPeer() ? replication.peer().clusterId() : null,
          mirror.map(MirrorHealth::lagMillis).orElse(null),
          mirror.map(health -> Position.getSnapshotAt(health.primaryWatermark() - 1)).orElse(null));
    }
  }

  /**
   * One configured node.
   *
   * @param up whether it answered this command
   * @param highestVersion the highest cluster version that it supports
   * @param error why it did not
   */
  public record Node(
      String id,
      List<String> roles,
      boolean up,
      @Nullable Long pid,
      @Nullable String version,
      @Nullable Long highestVersion,
      String address,
      String dataDirectory,
      @Nullable String httpUrl,
      @Nullable String error) {}

  static StatusReport fromClusterStatus(ClusterStatus status, List<Node> nodes, int tolerance) {
    Layout layout = status.layout();
    Optional<Problem> mismatch = Problem.findToleranceMismatch(tolerance, layout);
    List<Problem> problems = new ArrayList<>(status.listAllProblems());
    mismatch.ifPresent(problems::add);
    findSilentNodes(status, nodes).ifPresent(problems::add);
    return new StatusReport(
        layout.epoch(),
        layout.isBootstrapped() ? layout.clusterVersion() : 0,
        Pairing.of(status),
        status.isAvailable(),
        status.isFullyReplicated() && mismatch.isEmpty(),
        layout.isBootstrapped() ? layout.sequencer().nodeId() : null,
        Position.getSnapshotAt(Math.max(0, status.watermark() - 1)),
        Position.pack(status.trimOffset(), 0),
        nodes,
        problems.stream().distinct().toList(),
        status.epochChanges(),
        /* namedFeeds= */ null);
  }

  StatusReport withFeeds(FeedReport feeds) {
    return new StatusReport(
        epoch,
        clusterVersion,
        replication,
        available,
        fullyReplicated,
        sequencer,
        releasedPosition,
        trimPosition,
        nodes,
        Stream.concat(problems.stream(), feeds.listProblems().stream()).toList(),
        epochChanges,
        feeds);
  }

  /** Omits the nodes that {@code status} itself reports as down. */
  private static Optional<Problem> findSilentNodes(ClusterStatus status, List<Node> nodes) {
    List<Node> silentNodes =
        nodes.stream()
            .filter(node -> !node.up())
            .filter(
                node -> Redundancy.findNode(status, node.id()).map(NodeStatus::isUp).orElse(true))
            .toList();
    return silentNodes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Problem(
                "The nodes=%s do not answer this command: %s."
                    .formatted(
                        silentNodes.stream().map(Node::id).toList(),
                        silentNodes.stream().map(Node::error).toList()),
                "Start them if they have just stopped or are new. If they run, check their load, their address in this cluster file, and the network and credentials between this machine and them."));
  }

  static StatusReport createWithoutLayout(List<Node> nodes) {
    List<Node> layoutNodes =
        nodes.stream().filter(node -> node.roles().contains("layout")).toList();
    var problem =
        Problem.ofSilentLayoutServers(
            layoutNodes.stream().map(Node::id).toList(),
            layoutNodes.stream().map(Node::error).toList().toString());
    return new StatusReport(
        0, 0, null, false, false, null, 0, 0, nodes, List.of(problem), List.of(), null);
  }
}

package io.sealstore.tools.admin;

import io.sealstore.Position;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@code sealstore status}. The component names are its JSON keys, and positions are
 * {@link Position#value}s.
 *
 * @param epoch 0 if no layout server that knows a layout has answered
 */
public record StatusReport(
    long epoch,
    boolean available,
    boolean fullyReplicated,
    @Nullable String sequencer,
    long releasedPosition,
    long trimPosition,
    List<Node> nodes,
    List<Problem> problems,
    List<EpochChange> epochChanges) {

  /**
   * One configured node.
   *
   * @param up whether it answered this command
   * @param error why it did not
   */
  public record Node(
      String id,
      List<String> roles,
      boolean up,
      @Nullable Long pid,
      String address,
      String dataDirectory,
      @Nullable String httpUrl,
      @Nullable String error) {}

  static StatusReport fromClusterStatus(ClusterStatus status, List<Node> nodes) {
    Layout layout = status.layout();
    return new StatusReport(
        layout.epoch(),
        status.isAvailable(),
        status.isFullyReplicated(),
        layout.isBootstrapped() ? layout.sequencer().nodeId() : null,
        Position.getSnapshotAt(Math.max(0, status.watermark() - 1)),
        Position.pack(status.trimOffset(), 0),
        nodes,
        status.problems(),
        status.epochChanges());
  }

  static StatusReport createWithoutLayout(List<Node> nodes) {
    List<Node> layoutNodes =
        nodes.stream().filter(node -> node.roles().contains("layout")).toList();
    var problem =
        new Problem(
            "No layout server answers: " + layoutNodes.stream().map(Node::error).toList() + ".",
            "Start the nodes %s with 'sealstore server' or 'sealstore local start', and check that this cluster file is theirs."
                .formatted(layoutNodes.stream().map(Node::id).toList()));
    return new StatusReport(0, false, false, null, 0, 0, nodes, List.of(problem), List.of());
  }
}

package io.sealstore.protocol.log;

import java.util.Comparator;
import java.util.List;

/**
 * The state of the cluster as one layout server sees it.
 *
 * @param isAvailable whether transactions can commit and every shard can be read
 * @param isFullyReplicated whether every group has 2f+1 live named members, all of them repaired
 * @param watermark the lowest unreleased offset
 * @param trimOffset lower offsets are trimmed
 * @param nodes every configured node, in the order of the configuration
 * @param epochChanges the most recent ones that this layout server has seen, oldest first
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
    List<Problem> problems) {
  /** Orders the reports of several layout servers, with the most recent one last. */
  public static final Comparator<ClusterStatus> BY_RECENCY =
      Comparator.<ClusterStatus>comparingLong(status -> status.layout().epoch())
          .thenComparing(ClusterStatus::isAvailable)
          .thenComparingLong(ClusterStatus::watermark);

  /**
   * The last heartbeat of one node.
   *
   * @param member the incarnation is 0 if the node has sent no heartbeat
   * @param silenceMillis the age of the heartbeat, or -1 if there is none
   * @param epoch the newest epoch that the node knows
   */
  public record NodeStatus(
      Member member, boolean isUp, long silenceMillis, long epoch, Health health) {}

  /** The start of {@code epoch}, {@code ageMillis} ago. */
  public record EpochChange(long epoch, long ageMillis, String reason) {}

  /** A fault and what an operator can do about it, as sentences. */
  public record Problem(String cause, String remedy) {}
}

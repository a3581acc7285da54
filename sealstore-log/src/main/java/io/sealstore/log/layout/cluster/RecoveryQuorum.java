package io.sealstore.log.layout.cluster;

import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rule 4, for stripes and layout servers alike. Each {@code findReplier} maps a node id to the
 * incarnation that replied, or to null.
 */
public final class RecoveryQuorum {
  public static final String LOST_DISKS_REMEDY =
      "Restart the nodes with their original disks, or restore a backup into an empty cluster.";

  private final Map<String, Long> lostEpochsByNode = new HashMap<>();

  /** Lets {@code nodeIds} count as members with empty disks, until {@code layout} is replaced. */
  public void declareLost(Layout layout, Collection<String> nodeIds) {
    nodeIds.forEach(nodeId -> lostEpochsByNode.put(nodeId, layout.epoch()));
  }

  public void withdrawDeclarations(Predicate<String> isWithdrawn) {
    lostEpochsByNode.keySet().removeIf(isWithdrawn);
  }

  public boolean isDeclaredLost(Layout layout, String nodeId) {
    Long lostEpoch = lostEpochsByNode.get(nodeId);
    return lostEpoch != null && lostEpoch == layout.epoch();
  }

  /**
   * Returns whether f+1 named incarnations have replied, or all members that are not declared lost.
   * However a node stopped, its next incarnation may have an old copy of the disk.
   */
  public boolean isReached(
      Layout layout, Group group, Function<String, @Nullable Member> findReplier) {
    return hasNamedQuorum(layout, group, findReplier)
        || group.getNodeIds().stream()
            .allMatch(
                nodeId -> findReplier.apply(nodeId) != null || isDeclaredLost(layout, nodeId));
  }

  /**
   * A seal must only meet the f+1 replicas of every write and barrier. So a stripe that has shrunk
   * needs fewer named incarnations: all but f. Two quorums of layout servers must meet each other.
   */
  public boolean isReachedForSeal(
      Layout layout, Group stripe, Function<String, @Nullable Member> findReplier) {
    return hasNamedSealQuorum(layout, stripe, findReplier)
        || isReached(layout, stripe, findReplier);
  }

  /** Returns whether the seal depends on no disk that may be an old copy. */
  public static boolean hasNamedSealQuorum(
      Layout layout, Group stripe, Function<String, @Nullable Member> findReplier) {
    return countNamedRepliers(stripe, findReplier) >= stripe.members().size() - layout.tolerance();
  }

  static boolean hasNamedQuorum(
      Layout layout, Group group, Function<String, @Nullable Member> findReplier) {
    return countNamedRepliers(group, findReplier) > layout.tolerance();
  }

  private static int countNamedRepliers(
      Group group, Function<String, @Nullable Member> findReplier) {
    return group.selectNodeIds(member -> member.equals(findReplier.apply(member.nodeId()))).size();
  }

  /**
   * Returns why {@code group} must not be recovered, if more than f disks lack the start record.
   */
  public Optional<Problem> findRefusal(
      String groupName,
      Layout layout,
      Group group,
      Function<String, @Nullable Member> findReplier,
      Predicate<Member> lacksStartRecord) {
    List<String> nodeIds =
        group.members().stream()
            .filter(member ->
                findReplier.apply(member.nodeId()) == null
                    ? isDeclaredLost(layout, member.nodeId())
                    : lacksStartRecord.test(member))
            .map(Member::nodeId)
            .toList();
    if (nodeIds.size() <= layout.tolerance()) {
      return Optional.empty();
    }
    return Optional.of(
        new Problem(
            "In %s, the disks of nodes=%s lack the start record of epoch=%s. That exceeds tolerance=%s, so committed data may be missing."
                .formatted(groupName, nodeIds, layout.epoch(), layout.tolerance()),
            LOST_DISKS_REMEDY));
  }
}

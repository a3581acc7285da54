package io.sealstore.log.layout;

import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Rule 4, for stripes and layout servers alike. */
final class RecoveryQuorum {
  static final String LOST_DISKS_REMEDY =
      "Restart the nodes with their original disks, or restore a backup into an empty cluster.";

  private RecoveryQuorum() {}

  /**
   * Returns whether f+1 named incarnations of {@code group} have replied, or all of its nodes.
   *
   * @param findReplier maps a node id to the incarnation that replied, or to null
   */
  static boolean isReached(
      Group group, int tolerance, Function<String, @Nullable Member> findReplier) {
    int replyCount = 0;
    int namedCount = 0;
    for (Member member : group.members()) {
      Member replier = findReplier.apply(member.nodeId());
      replyCount += replier != null ? 1 : 0;
      namedCount += member.equals(replier) ? 1 : 0;
    }
    return namedCount > tolerance || replyCount == group.members().size();
  }

  /**
   * Returns why {@code group} must not be recovered, if more than f disks lack the start record.
   */
  static Optional<Problem> findRefusal(
      String groupName, Group group, Layout layout, Predicate<Member> lacksStartRecord) {
    List<String> nodeIds =
        group.members().stream().filter(lacksStartRecord).map(Member::nodeId).toList();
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
